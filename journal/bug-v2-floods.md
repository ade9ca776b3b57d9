# A flood cost honest traders their place

| | |
|---|---|
| Found by | Outside tests, by a model. |
| How it showed | A flood of fresh keys made a maker lose 97%. One account with 4 KiB payloads took an honest client's p99 past 2 s. |
| Cause | Shedding went by each account's count of transactions, so new keys and bytes were free. |
| Fix | In the rebuilt admission each account keeps its usual rate, and bytes count. The maker now loses none. With five operators on two cores the large payloads cost the honest client nothing, at a p99 of 380 to 577 ms. **Still open** with five on one core, which carries less than one account may send: p99 was 1.2 to 3.8 s, and up to 18% were refused. |
| Later | The guess that one core carries less than an account may send was wrong. The core went to reading and hashing the 15 parts in 16 that were then refused. A stream now pays for those bytes, and is read more slowly. With five operators on one core the honest client lost nothing, at a p99 of 613 and 717 ms, and 1,088 ms while other work shared that core. Many connections can still waste 4 MB/s each. A network that really carries under 5 MB/s stays open. |
| Test | `TestUsualRatesSurviveAFloodOfFreshKeys`, `TestBytesCount`, `TestAStreamPaysForTheLargePayloadsThatItsAccountMayNotSend`. What is open: `TestOneAccountsLargePayloadsHoldNobodyUpOnStarvedMachines`, on the model. |
| Cost | Not measured. |
| Tried and failed | Operators that share a core each read as 20% busy, so the governor never takes them for full. Forcing that reading lost nothing in three runs, but left p99 at 1.1 to 2.7 s, so it was not kept. No reaction can be quick enough: on the model, a flood that is cut off wholly after 100 ms, which is before operators can agree on anything, still makes others wait 1.2 s, and after 300 ms 2.4 s. What is left is to refuse an account its 5 MB/s until the network has proved that it carries them. That would refuse every first burst on a network with room to spare, so it was not built. |
