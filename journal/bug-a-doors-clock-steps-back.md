# A door's clock stepped back

| | |
|---|---|
| Found by | Model testers of the record, in two runs. |
| How it showed | The clock in a new door's Heads fell by 11 and by 18 ms, while it was not ready. |
| Cause | A door runs the clock on from its core's last state, and states take different times to come. Those two runs were not traced, and a core that sets its clock at the start would look the same. |
| Fix | The clock stands still until the new state's has caught up. A step of 1 s or more is the node's own, and is passed on. |
| Test | `TestAStateThatComesLateSetsNoClockBack` |
| Cost | None that shows. |
