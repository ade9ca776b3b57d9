# A collapse outlasted its load

| | |
|---|---|
| Found by | A model, in a run at 400,000 tx/s on 21 machines. |
| How it showed | After 30 s the output fell to about 60,000 tx/s, and stayed there when the offer dropped to 150,000. |
| Cause | [Four loops](congestion-collapse.md#the-loops), in each of which a remedy for a late frame loaded the links that had made it late. |
| Fix | All four were changed together before 87afc58, and the next runs held. **Which change cured it is still not known**, nor whether it can recur at a higher offer. The run needs 21 machines, and was not repeated on today's code. |
| Test | None shows the collapse. `TestField08OverloadIsShedAlikeAndRecovers` shows recovery in a model of admission, and `TestABurstThatTheLinksNeedSecondsForHoldsUpNoLane` on full links in the simulator. |
| Cost | Not measured apart. |
| Tried and failed | Nothing since. |
