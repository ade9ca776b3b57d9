# The lab timed a frame by the wrong connection

| | |
|---|---|
| Found by | A run of the tests on busy cores. |
| How it showed | `TestRunPlaysEveryClientFaultAndAPowerLoss` failed once: a frame was recorded as handed over 5 ms before it was sent. |
| Cause | By reading: the lab took the connection dialled last for the stream. A client that has lost its operators now also calls them for handovers, so that was sometimes the call's. |
| Fix | It takes the connection written to last. |
| Test | The same, which shows it only by chance. |
| Cost | None. |
| Tried and failed | Nothing. |
