# A restarted book told old fills as new

**Found by** a model tester (`restarted-book-tells-old-fills-as-new`).

**How it showed.** A stream without `from` that was opened just after a kill got all 40 old fills again.

**Cause.** It began at the snapshot's count. A copy that replays from an empty folder did the same. And a clean stop during the replay marked the folder as clean, although streams may have told more than the log had.

**Fix.** Such a stream begins where the copy reaches the time at which `Run` began, by the operators' clock. Nothing later can have been told before. The folder is clean only after that.

**Cost.** Its first message waits for that. A mark on disk of what was told would have cost a sync before each message.

**Test.** `TestAStreamOfNewEventsHasNoneThatARestartRepeats` and `TestAFolderIsNotCleanUntilItHasCaughtUp`.
