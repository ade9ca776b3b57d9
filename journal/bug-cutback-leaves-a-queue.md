# Doors refused a Stream that heeded advice, 5 s into a surge

**Found by** playing a story of the simulator at other seeds. It passed at 3 of 10.

**Cause.** Traces showed three, and each led to a second onset.

1. Once doors had been late, the governor corrected little for a queue, because each move of the level splits the operators. The cutback used the same rate. So a queue of a second stood throughout, and any ripple filled the window.
2. A Stream with a hole offers nothing for a while. The estimate of the demand fell, and the cutback ended just before the Stream sent everything again.
3. That standing queue was excused as a slow disk's, whenever one second's rate dipped by a tenth. Real operators did this too.

**Fix.** A cutback splits nobody, so it now aims to work the queue off in 1.5 s, down to half the rate. The estimate of the demand does not fall while a queue stands. A delay is excused only once the mean rate has fallen by enough to have drained such a queue.

| Design | Seeds that pass |
|---|---|
| Before | 3 of 10 |
| An excuse needs a fall of a fifth. That failed the model's test of a short delay. | 5 of 10 |
| An excuse needs any fall of the mean, and the demand is held | 5 of 10 |
| That, and the cutback works the queue off | 14 of 16 |
| **That, and the fall must match the queue** | 15 of 16 |

The last failing seed had no refusal. It ordered 593 bundles, where the story demands 600.

Late doors had a threshold of their own, 90% busy, for no longer waiting for a cutback. It was there only to keep this story passing. With the usual 80% the story also passes at 15 seeds of 16, and the other has one refusal.

**Cost.** Streams hold back more in a surge's first seconds.

**Test.** `TestNoDoorRefusesAStreamOnceItsSurgeHasSettled`, which was expected to fail.

## A queue that came back

A model developer traced the draws that ordered under 600. In the worst, a queue of 0.7 s was excused 6.6 s into the surge, and then grew to 1.4 s while the feed's rate fell by a third. The governor had compared the queue at two instants 3 s apart. In between it had drained to 0.3 s and come back, which no disk's delay does.

A delay is now excused only if it stayed level throughout. Sixteen seeds of `TestStreamsInASurgeCutBackSoThatNoDoorRefusesThem` ordered 582 to 691 bundles before, and 642 to 691 after. A disk whose delay swings by over 150 ms and 30% may be excused later. A queue that load holds level can still be excused.
