# One slow lane let every forker back

| | |
|---|---|
| Found by | A model's reading of the code, after five equivocating operators had cut a burst to a few percent. |
| How it showed | In the lane package's world, a forked lane was let off as soon as one honest lane was 1.25 s behind the median. A lane that is out gets no ack, so none counted as current, and all came back at once. |
| Cause | The standing knew only current and not current. But within f faults there are n-f lanes without those that have forked or lied, so a slow one is no reason to take them. |
| Fix | A lane is current, trailing or stopped. Those that are known to be faulty come back only in place of stopped ones: silent for 0.5 s, or over 3.25 s behind the median. Lanes that a client may have got put out come back as before, and first. |
| Test | `TestAForkerIsLetOffForALaneThatHasStoppedButNotForASlowOne`, `TestASlowLaneLetsOffOnlyThoseThatMayBeHonest` |
| Not built | Letting them off one at a time. A liar that is let off and withholds would then keep out an honest offender, for as long as each trial lasts. |
| Cost | Past f faults, as with f dead and a fork by accident, the watermark stands for 0.5 s and not 0.25 s. With f forkers it follows the slowest honest lane, as with f dead. |
| Not shown | That this began the collapse. No lie was played at full size. |
