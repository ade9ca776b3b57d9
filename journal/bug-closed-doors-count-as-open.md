# Three kinds of door counted as open while they took no cancels

| | A door that is stopping | A reserved door | A door of 0.6.0 that cannot hear |
|---|---|---|---|
| Found by | A model tester of the record | The same | [An earlier one](bug-a-hung-door-lets-marks-out.md) |
| How it showed | All public doors got SIGTERM with an HTTP call under way. Takers won 12 of 12 races. | All public doors were killed for 8 s. Takers won 12 of 12. | Takers won 54 of 156, and only the changelog warned of it. |
| Cause | It sent its streams away, but kept its lease for the 5 s of its drain. | The desk counted leases, whomever a door served. | It never says that its lease has lapsed. |
| Fix | It marks its batches as lapsed from when it closes its listener. Cores of 0.7.0 heed that too. | Reserved doors count only beside a public one. One that has the operator's own URL counts as public, or a closed network would hold takers for ever. | Each write of a door already says what it last heard. The core counts the lease as lapsed once that is 800 ms old. |
| Test | `TestADoorThatWaitsForItsLastCallTellsTheDeskThatItIsStopping` | `TestPrivateDoorsCountOnlyBesideAPublicOne`, `TestAReservedDoorIsPrivateUnlessItHasTheOperatorsURL` | `TestACoreSeesForItselfThatADoorCannotHearIt` |
| Cost | None | A closed network whose doors all have other URLs than its cards must give one of them that URL. | None |

Takers then won 0 of 12 in each of the first two cases. No real door of 0.6.0 was run.

To refuse doors of 0.6.0 was no option, since they speak the same version of the link as those of 0.7.0, and greet alike. A stopping door of 0.7.0 keeps the first fault until it is upgraded.
