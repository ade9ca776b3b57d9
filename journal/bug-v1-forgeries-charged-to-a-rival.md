# A stranger could get a rival refused

| | |
|---|---|
| Found by | A model that reviewed the code, and outside tests. |
| How it showed | Forgeries counted against the account that they named. |
| Cause | Admission ran before most signatures were checked. |
| Fix | The rebuilt door checks every signature before admission, and charges forgeries and repeats to their connection. |
| Test | `TestUncheckedForgeriesCostOnlyTheirStream`, `TestRepeatsAreNeverChargedHoweverMuchComesBetween`, `TestTrapOutrunningATraderDoesNotGetItHeldUp` |
| Cost | Every operator checks every signature. |
| Tried and failed | Nothing. |
