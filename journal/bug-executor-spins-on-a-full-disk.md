# An executor on a full disk spun in silence

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | It panicked when its disk filled. Started again, it used a core, said nothing and ignored SIGTERM. |
| Cause | Pebble retries a failed flush for ever, and opening waits for one. go-ethereum's adapter drops those errors, and takes no options. |
| Fix | An adapter of our own, with the same files. Any failure in the background, fatal error or panic of a write ends every call with its cause. Pebble's goroutine is parked, so the folder is as after a kill. A signal leaves any work 3 s. |
| Not chosen | A check for room at the start would miss a quota, a failing disk, and one that fills later. |
| Tests | `TestAFullDiskEndsEveryCallWithItsCause` and `TestASignalEndsAnExecutorThatHangs` |
