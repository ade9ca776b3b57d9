# An operator never set its clock while round trips took over a second

| | |
|---|---|
| Found by | A model, as a lead. A model developer reproduced it in the simulator. |
| How it showed | After a start, or a pause of over 3 s, the operator signed no frontier. If the quorum needed it, nothing became final. |
| Cause | The clock dropped every answer that took over 1 s, since its error could pass 0.5 s. |
| Fix | A clock that is out of step, and has too few quick answers, uses those of up to 3 s. Each is read as at most 0.5 s past the time that it proves, since a clock can step forward and never back. A start first waits 2 s for quicker answers. |
| Rejected | Raising the limit for all probes. A queue in one direction would then steer a good clock away, and one late answer could step it forward for good. |
| Tried and failed | Keeping any wall clock that the answers could not refute. A model tester restarted an operator that was 1.5 s fast. Once its paths healed it was out of step, and receipts stopped for 52 s. `TestAFastWallClockThatStartsOverSlowPathsStaysInStepWhenTheyHeal` shows that. |
| Test | `TestAStartSetsItsClockOverSlowPaths`, `TestSlowPathsTellAPauseFromAJump`, `TestAnOperatorRestartsThoughItsRoundTripsTakeOverASecond` |
| Cost | The time can start up to 0.85 s ahead. If answers take longer than that on their way back, even a right clock is set behind, by that delay less 0.5 s. On quick paths it steps forward if it is over 1 s behind, and other errors shrink by 10 ms a second. |
| Left | Round trips of over 3 s still set no clock. |
