# A second reading of the last changes to 0.7.0

A model that wrote none of them read the product's changes from 3181c103 to 108e5d12, and every test that they changed. It found no fork, loss, halt or wrong answer.

## What it found

| Find | Outcome |
|---|---|
| `Table.Open` promises an owner room that nobody else can use up, but a shelf that strangers had filled refused that owner's new keys. The executor opens no owner, so it was not affected. | Mended in 0e021571. |
| In the first form of [trailing by the votes](five-die-in-the-step.md), an operator that was 150 ms late and not needed trailed for good. Blocks were final before it could commit them, so its last vote only aged. | Its author had just mended that, in e54cb80a. `TestAnOperatorThatIsALittleLateAndNotNeededDoesNotTrail` now guards it. |
| The first replacement of the test of [a swamped operator](testing-the-governor.md#the-conflict) counted only frames that were sent after its faults. With 20 s of faults, 65 of the 406 frames that the first reopening admitted took over 5 s. | The test was rewritten, and the reopening is a known issue. At 108e5d12 only two frames are late. |

## What held

| Change | Tried | Argued |
|---|---|---|
| The order indexes only ripe entries | 3,000 worlds matched the reference, with stages and drops in a part of them. The old and new code gave the same outputs, settled times and snapshots in 691 crowded worlds, with 848,000 outputs. In two, the gauge of the oldest key was lower after a drop, since the old code overlooked split entries there. | A blocker of a ready entry has f+1 stamps at or below the watermark. Every write lowers its tile's wake. |
| Edition 8's grace | The ledger's model and the protocol's page have the same rule. The audit runs the ledger's code, and the witness has no grace. | Promise 4 rests on `viable`, which did not change. No choice of blocks kills a call before the watermark is 1 s past its expiry. Marks wait for the horizon, which still never passes the watermark, so no taker is released sooner than on a healthy network. |
| A joiner keeps what it voted for | 36 simulated blackouts of 8.5 to 30 s after a checkpoint, among five or nine, with f withholding. About half had a second blackout. All recovered, and 18 had joins. Four more draws were cut off for time. | It keeps only what was voted for after its checkpoint, and an idle round gives way to a newer one. Memory was not measured. |
| Trailing by the votes | A leader that hid its proposals from one operator did not make it trail, in the first form. | Among 21, six honest operators must really be ahead. |
| The limit on grants | Only read. | The count is a function of the feed, and the limit is in the state's hash. A refused revocation is safe, since its grant is refused too. Strangers can still fill it, as the known issues say. |
| Relaying what holds the horizon beside absent lanes | Only read. | Within f faults one of its listers is honest. With f liars and one restart, spam can pass the free part. |

200 fresh seeds passed at 91094109, from 131300000. The rolling upgrade from 0.6.0 held at 84485c6d and at 108e5d12.

Five real operators played 2,000 calls a second on three cores, at dfc7d707. One lied, all were down for 11 s and again for 10 s, and then three paused. Other work shared those cores in both runs, so **neither says anything about time.** The first, whose generator was 7 s late, broke promise 4 for 141 calls after the pause, and no control was run. The second kept every promise. The audit matched both feeds.

## The changed tests

Only the last was loosened beyond what its old form got wrong.

| Test | Verdict |
|---|---|
| The judge's excuse for stale disks | It applies only when the stale and the down together are more than a quorum can spare. |
| The judge's excuse for a dead repeat | It needs a final horizon past the call, in a frame that is mostly in time. Such a report counts for nothing. |
| Repeated posts | Stricter: the refusal must come within a count of posts. |
| A call that expires in a blackout | One case now expects a position, since the grace is longer there. A new case keeps the proof of never. |
| `FuzzCheckpoint` | It no longer orders a block of an unknown committee. Consensus and the audit both refuse one first. |
| An issuer is replaced through kills | It allows the one documented error, and the feed must still equal the receipts. |
| `TestCeremonyGivesANetworkWithTLS` | The old loop was wrong. A refused call ends only after its expiry, so the same bytes could never get a receipt. It still needs a receipt over TLS in the same time. |
| `BenchmarkTrail` | A reader that is cut off at 15 s still fails it. The slow first play is still reported. |
| The swamped operator | As strict as the conflict allows. It passes because the doors stay shut, and 757 frames are late if they never shut. The argument covers only designs that go by the feed's lag, on one seed. |
| The copy of `taker-escapes-the-books-delay` | It demands the same trade. A taker that is never released fails its set-up. |
| TypeScript clients come back to a door | **Its load is lighter on a full thread,** and the same otherwise. Its assertions stand, with one more. The old form showed that such a thread had not left a hung door after 28 s, which no page said. That is now a known issue, with no test. It was read, and not run. |

These fixes' tests failed when the fix was taken out or spoilt: 788ce291, 8a282f3e, b882f5a4, 890ea7ec, a78a386a, both halves of the grace, the edge and the count of ripeness, trailing by the votes, and the rations.

## Left

- A peer's requests for digests fill no link, so by reading they can raise a witness's boost to its cap. That was so before their budget grew fourfold. It was not tried.
- Nothing here ran with `-race`, or with a full or damaged disk on real processes. The limit on grants was not tried with real kills.
- The governor's new rules were read only for safety.
