# Suspected levers for one operator or one client

A model reviewer of the code raised these. Each was read again in today's code. None needed a new change, and the costs were not measured again.

| Suspicion | Today | Test |
|---|---|---|
| Frames cut differently for each operator have their bodies fetched from every peer | Fixed in the rework: waste is metered | `TestBodiesThatAreHeldAreSoonNoLongerAskedFor` |
| A liar makes itself the nearest holder of bodies | Fixed: holders rank by measured delay | `TestANearLiarLosesItsPlaceAndRegainsIt` |
| f liars and one restart shut every door | Fixed | `TestLiarsAndAsManySlowOperatorsNeitherStartNorStopShedding` |
| One fork costs a lane its place in cuts for good | Fixed: for 256 segments | `TestAForkedLaneIsOwedAgainOnceBlocksHaveLeftTheForkBehind` |
| The store's queue has no bound | Fixed | `TestAStuckStoreStageHoldsUpSealing` |
| Refused frames have no bound in bytes | Fixed | `TestLingeringIsBoundedInBytes` |
| Copies in one frame are each listed | Fixed: a frame that is mostly repeats is listed one by one | None of its own |
| A liar stalls voters every 2 s | Down to [once a minute](standing.md) | `TestAHoldIsBriefUnlessTheLaneKeepsStallingVoters` |
| A liar breaks up every frame | Its lane is left out | `TestALaneThatOverloadsTheOrderIsLeftOutUntilItIsNeeded` |
| A client fills honest lanes during a stall | Operators refuse, and no lane is barred | `TestTrustedClientsCannotGetAnHonestLaneBarred` |
| A client floods one operator alone | **Confirmed, and open.** That lane is left out for up to a minute after the flood, and its operator refuses clients. No promise breaks | `TestAClientCanGetAnHonestLanePutOutThroughTheDoors` (expected to fail), `TestAnHonestLaneThatAClientGetsPutOutCostsNoPromise` |

## Why the last stayed open

It has since been [closed](charging-for-entries.md), by having peers wait until the operator can refuse.

A lane that a client has sent its frames back to front is, byte for byte, the lane of a liar that reverses them. Peers cannot spare one and leave out the other, and such a lane [triples the order's work](broken-frames.md).
Nor can its operator refuse in time: it learns that the others got different frames a round trip later, and the whole allowance of 16,666 breaks is 42 ms of a burst.

A first term of 1 s in place of 15 was tried. The expected-to-fail test then passed on its 16 seeds, but only because it sends one burst: further ones still lengthen the term to a minute.
And a liar was let back at once, which `TestALaneThatOverloadsTheOrderIsLeftOutUntilItIsNeeded` forbids. It was not kept. The cure is an order whose cost does not depend on framing.
