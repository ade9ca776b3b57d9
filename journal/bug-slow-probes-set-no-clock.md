# An operator never set its clock while round trips took over a second

| | |
|---|---|
| Found by | A model, as a lead. A model developer reproduced it in the simulator. |
| How it showed | After a start, or a pause of over 3 s, the operator signed no frontier. If the quorum needed it, nothing became final. |
| Cause | The clock dropped every answer that took over 1 s, since its error could pass 0.5 s. |
| Fix | A clock that is out of step, and has too few quick answers, uses those of up to 3 s. Each confirms the operator's own time if it cannot refute it. Otherwise it is read as at most 0.5 s ahead, since a clock can step forward and never back. A start first waits 2 s for quicker answers. |
| Rejected | Raising the limit for all probes. A queue in one direction would then steer a good clock away, and one late answer could step it forward for good. |
| Test | `TestAStartSetsItsClockOverSlowPaths`, `TestSlowPathsTellAPauseFromAJump`, `TestAnOperatorRestartsThoughItsRoundTripsTakeOverASecond` |
| Cost | With a wrong wall clock too, the time can be out by about a round trip until the paths are quick again. |
| Left | Round trips of over 3 s still set no clock. |
