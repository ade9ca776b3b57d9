# A follower ignored its limit on memory

| | |
|---|---|
| Found by | A model developer, following a note of a follower at 1,083 MiB with `retain` at 256 MiB. `retain` bounds only the disk, and that run left no record, so its figure is not explained. |
| How it showed | Under `ulimit -d` of 512 MiB, 600 streams that never read ended a follower with "out of memory", in both runs. An operator stayed at 180 MiB. |
| Cause | Only operators and doors looked at the limits of their process and container. A follower gave the collector no limit, and sized its queues and tables for 4 GiB. |
| Fix | It takes the same reading. That limits the collector, and below 4 GiB it scales the door, the desk, the recent pages, the index of accounts and the way upstream. The same case peaked at 132 to 156 MiB in three runs. No real container was tried. |
| Test | `TestAFollowerFitsItselfToItsLimits`, `TestTheWayUpstreamFitsASmallMemory` |
| Cost | A small follower holds fewer streams, forwards less at once, and searches its disk for more of an account's calls. |
| Under load | With the same limit, a follower stayed ready at 100,000 calls a second, and peaked at 144 MiB. The support page's audit of 3.3 million positions then took it to 235 MiB. That was one run. An audit has no bound on its memory besides the collector's. |
