# Repeats in a frame pinned gigabytes

| | |
|---|---|
| Found by | A model tester of stress. |
| How it showed | 1,000 legal frames, each with 200 copies of one transaction, left every operator holding 800 MiB for 4 MB of feed. |
| Cause | The feed's cache counted each body, and kept alive the whole frame that it lay in. |
| Fix | The cache copies the bodies, so it holds what it counts, whatever else their frames had. The write-up's other case, unfinished frames that kept large buffers, had gone with the old sockets. |
| Test | `TestTheRecentFeedKeepsNoFrameAlive` |
| Cost | One more copy of each body, and up to 256 MiB that the cache used to share with the pool. The time was not measured. The same run now leaves 68 MiB. |
| Tried and failed | Leaving repeats out at the desk was ruled out by reading: a copy that was refused and then admitted would still pin its first frame. |
