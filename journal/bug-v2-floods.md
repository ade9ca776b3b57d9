# A flood cost honest traders their place

| | |
|---|---|
| Found by | Outside tests, by a model. |
| How it showed | A flood of fresh keys made a maker lose 97%. One account with 4 KiB payloads took an honest client's p99 past 2 s. |
| Cause | Shedding went by each account's count of transactions, so new keys and bytes were free. |
| Fix | In the rebuilt admission each account keeps its usual rate, and bytes count. The maker now loses none. With five operators on two cores the large payloads cost the honest client nothing, at a p99 of 380 to 577 ms. **Still open** with five on one core, which carries less than one account may send: p99 was 1.2 to 3.8 s, and up to 18% were refused. |
| Test | `TestUsualRatesSurviveAFloodOfFreshKeys`, `TestBytesCount`. What is open: `TestOneAccountsLargePayloadsHoldNobodyUpOnStarvedMachines`, on the model. |
| Cost | Not measured. |
| Tried and failed | Operators that share a core each read as 20% busy, so the governor never takes them for full. Forcing that reading lost nothing in three runs, but left p99 at 1.1 to 2.7 s, so it was not kept. |
