# A crowd at the admin port stopped an operator

A model tester sent 3,000 scrapes at once to an operator that could open 1,024 files. It could not open a file of its folder, and stopped. With files enough, 8,000 scrapes took an operator of 256 MiB to 322.

The admin port of operators, doors and followers took any number of connections, and gathered metrics for each.

It now keeps 32 connections, and closes the oldest to make room, so idle callers keep no health check waiting. Past eight scrapes at once, it answers 503. Under the same crowd, an operator with 512 files used 75 of them and 135 MiB, and stayed ready.

**Cost.** A profile that is being taken is cut off if 32 later connections are open at once. In a flood of thousands a second, so is an occasional health check: 2 of 39 were. [A later fix](bug-admin-floods-cut-health-checks.md) spares those checks.

The tests are `TestTheOldestCallersMakeRoomForAHealthCheck` and `TestScrapesPastTheLimitAreRefused`.
