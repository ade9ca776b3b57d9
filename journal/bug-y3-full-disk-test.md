# The test of full disks never ran in CI

| | |
|---|---|
| Found by | A model's review of the tests. |
| How it showed | `TestOperatorsReturnFromFullDisks` always skipped. |
| Cause | It needs a small file system, and nothing gave it one. |
| Fix | `.ci/run` mounts a tmpfs in a mount namespace of its own, and runs the test on it. |
| Test | The same. |
| Cost | About 7 s of CI. |
| Tried and failed | Nothing. |
