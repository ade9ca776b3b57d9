# A door that was cut off kept its clients

| | |
|---|---|
| Found by | A model tester of doors. |
| How it showed | Clients stayed for 5 s at a door that had lost its core in silence, if it was their first choice or shared its URL. A POST there outlasted its `timeout_ms`, and a health check hung for 10 s. |
| Cause | The door greeted new streams as ready, and counted the other doors by their distinct URLs. The two calls had no deadline. |
| Fix | A door that hears nothing from a core with other doors holds new streams back, and refuses them after 2 s. It counts doors, not URLs. The calls have deadlines. |
| Test | `TestADoorThatIsCutOffTakesNoStreamAndAnswersNoProbeThoughItSharesItsURL` |
| Cost | New streams wait out any stall of the core that is over 250 ms. |
| Tried and failed | Nothing. |
