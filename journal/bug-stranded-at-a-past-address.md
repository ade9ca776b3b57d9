# A Go client was stranded at the addresses of a past epoch

| | |
|---|---|
| Found by | A model tester of answers. |
| How it showed | The operators moved away and back. From the first genesis, a new Go client, a new follower and `committee fetch` then failed for good. |
| Cause | The links moved after each single handover, so the next was asked for at an address that had closed. |
| Fix | A client takes all that it wants from one door before its links move. If it still ends up where nobody answers, it asks for handovers at the addresses that the seats have left, and for nothing else there. The TypeScript client passed the tester's run and is unchanged. By reading, a node that gives it only the first handover could still strand it. |
| Test | `TestANewClientIsNotStrandedAtTheAddressesOfAPastEpoch` |
| Cost | A failed search for handovers can take 5 s longer, in a client that has seen a move. |
| Tried and failed | Nothing. |
