# A client was stranded at the addresses of a past epoch

| | |
|---|---|
| Found by | A model tester of answers, and later one of clients. |
| How it showed | The operators moved away and back. From the first genesis, a new Go client, a new follower and `committee fetch` then failed for good. |
| Cause | The links moved after each single handover, so the next was asked for at an address that had closed. |
| Fix | A client takes all that it wants from one door before its links move. If it still ends up where nobody answers, it asks for handovers at the addresses that the seats have left, and for nothing else there. A failed dial at the new address starts that, so a client that is idle, or only connects or looks up, gets out too. Both clients do this: one node that gave only the first handover stranded the TypeScript client for good, and so did a read while it was learning a long chain. Go's `Dial` counted a dial that a move had cut as a failure at the new address. It now tries that address, and the former ones, before it gives up. |
| Test | `TestANewClientIsNotStrandedAtTheAddressesOfAPastEpoch`, `TestDialFollowsOperatorsThatMoveMeanwhile`, and `committee.test.js` on real processes. |
| Cost | A failed search for handovers can take 5 s longer, in a client that has seen a move. While more than f operators are gone, such a client makes a call to each former address at most every 5 s. |
| Tried and failed | Nothing. |
