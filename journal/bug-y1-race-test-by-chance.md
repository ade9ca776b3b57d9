# The order book's race failed by chance

| | |
|---|---|
| Found by | A model that [ran the tests on starved cores](chance-failures.md). |
| How it showed | `TestACancelBeatsALaterTakerThatFiveOperatorsLieFor` failed 2 runs in 90 on two shared cores, with `busy`. |
| Cause | The test took for granted that none of 21 operators sheds a trade. On starved cores they rightly do. |
| Fix | In the rework: it starts a new network only if the operators' own counters show a refusal. The first race that takes place decides, by the same assertions. |
| Test | The test itself. It passed 30 runs of 30 on two cores then, and 10 of 10 since, which is too few to rule out 2 in 90. |
| Cost | It still runs in real time, so a machine that starves it for five minutes fails it. |
| Tried and failed | A longer tick alone let a broken order pass. |
