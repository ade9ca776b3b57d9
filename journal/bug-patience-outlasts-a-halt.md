# A liar that led after a halt stalled receipts for 16 s

| | |
|---|---|
| Found by | A model developer, tracing a model tester's [slow restart](bug-liar-stretches-a-start.md). |
| How it showed | f liars kept their lanes going and withheld their votes, while an honest operator was away. When it came back, a liar that led kept its seat for 16 s, and so did each one after it. |
| Cause | A quorum of lanes was heard, so the halt passed for slow leaders, and patience doubled up to five times. Only a final block could undo that, and a lying leader makes none. |
| Fix | Each failure in a halt notes who is away: silent, behind on the lanes, or not saying that it is in this view. When one of those returns, the failures that the lanes' delay does not explain are forgotten. |
| Tried and failed | Ending the halt at any final block. The returning operator's commit made one old block final, and liars can do the same with commits that they kept back. A halt now ends only with a final block of the present view. |
| Rejected | Not counting failures while anyone is away: a slow network with one dead operator would never gain patience. |
| Cost | Liars can come and go to reset the patience that slow votes need. So only three returns of each operator count in one halt. |
| Test | `TestLiarsThatLeadAfterAHaltGetNoneOfItsPatience`, `TestALiarThatComesAndGoesCannotKeepPatienceDown` |
| Left | The patience stays if the honest operator is on its fourth return in one halt, or seemed well throughout but could not vote. Both take more than f faults at once. |

## The halts of 79 and 110 s

They left no logs and have not recurred, so this is inference. At that commit a liar's answer kept a start from voting for n+1 views, while patience doubled every f+1. At the full 16 s a leader lasts 19 s, so four and six of them make those times. Both halves of that are now cured.
