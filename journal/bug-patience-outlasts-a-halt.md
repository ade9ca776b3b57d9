# A liar that led after a halt stalled receipts for 16 s

| | |
|---|---|
| Found by | A model developer, tracing a model tester's [slow restart](bug-liar-stretches-a-start.md). |
| How it showed | f liars kept their lanes going and withheld their votes, while an honest operator was away. When it came back, a liar that led kept its seat for 16 s, and so did each one after it. |
| Cause | A quorum of lanes was heard, so the halt passed for slow leaders, and patience doubled up to five times. Only a final block could undo that, and a lying leader makes none. |
| Fix | Each failure in a halt notes who is away: silent, or not saying that it is in this view. When one of those returns, patience falls to what the lanes' delay explains. |
| Tried and failed | Ending the halt at any final block. The returning operator's commit made one old block final, and liars can do the same with commits that they kept back. A halt now ends only with a final block of the present view. |
| Rejected | Not counting failures while anyone is away: a slow network with one dead operator would never gain patience. |
| Cost | Liars can come and go to reset the patience that slow votes need. So only three returns of each operator count in one halt. |
| Test | `TestLiarsThatLeadAfterAHaltGetNoneOfItsPatience`, `TestALiarThatComesAndGoesCannotKeepPatienceDown` |
| Left | The patience stays if the honest operator is on its fourth return in one halt, or seemed well throughout but could not vote. Both take more than f faults at once. |

## Lanes that rest

The first fix passed its tests, and one run on real processes in which no liar happened to lead. The next run waited 6.3 s. In a halt, real lanes rest for a sixteenth of its length, and the tests' stand-ins did not. That rest passed for a slow network, which justified the patience. It also froze the watermark against which a leader's lag is measured, so a liar kept its seat until the lanes next sealed.

The delay now leaves out the rest of a halt or of an idle network, and that rest counts against a leader that has had no block certified. `TestLiarsThatWithheldVotesThroughAHaltLeadOnlyBrieflyAfterIt` shows both. The cost is that an honest leader can be replaced after a long outage, while a voter catches up.

## Commits that wait for a checkpoint

If liars let blocks be certified all through a halt of minutes, operators then commit only checkpoints, and the next waited for the lanes to end their rest. After a halt of 200 s, receipts took over 5 s in 5 seeds of 16.

A resting lane now seals once for each leader that gets a block certified in that state, as soon as that would give it a checkpoint. All 16 seeds of the same test pass. Waking at each block or each renewal would let liars fill the lanes. For that reason lanes also stop waking after 256 checkpoints without a certificate, so a halt of hours can still end late. `TestLanesWakeForACheckpointOncePerLeaderAndNotForEver` checks both limits.

## The halts of 79 and 110 s

They left no logs and have not recurred, so this is inference. At that commit a liar's answer kept a start from voting for n+1 views, while patience doubled every f+1. At the full 16 s a leader lasts 19 s, so four and six of them make those times. Both halves of that are now cured.
