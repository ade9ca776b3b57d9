# `committee submit` timed out though the change had taken effect

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | With one operator paused, `--timeout 8s` said that the change had not taken effect, about 4 s after it had. |
| Cause | The client waited 5 s for every operator to take the change, before the command looked for the handover. |
| Fix | Once more than f have taken it, the rest get half a second. |
| Test | `TestOneHungOperatorDoesNotHoldUpAChange`. The tester's run was not repeated. |
| Cost | A slower operator gets the change from its peers. |
| Tried and failed | Nothing. |
