# A door link's test failed one run in ten

| | |
|---|---|
| Found by | A model tester, running the README's `go test ./...` in a fresh clone. |
| How it showed | `TestADoorThatKeepsToItsCreditOutlastsASlowCore` said "the link has ended" in 2 of 20 runs on a quiet machine, and in 29 of 36 with twelve copies on two cores. |
| Cause | The test's stand-in for a door. Its pulses gave the time as one hour, and this test's batches gave zero. Whenever the idle link asked for a pulse between two batches, the core rightly ended it. All 29 failures logged "the door's stopwatch ran backwards". A real door reads its stopwatch and hands over under one lock, for pulses and batches alike. |
| Fix | The stand-in stamps every batch in one place. The test's sizes and demands are unchanged, and it now prints why a link ended. |
| Test | The same test, which now always pulses before its first batch. It passed 60 of 60 with twelve copies on two cores. |
| Wrong guess | That a slow core overfilled the door's backlog, and so dropped all its clients. No link ended for that. |
