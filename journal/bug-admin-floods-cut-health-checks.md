# A flood at the admin port cut health checks, and profiles had no limit

A model tester sent 8,000 scrapes to an operator, and 20 of 149 health checks were cut. 4,000 requests for the heap's profile took an operator of 256 MiB to 228, and its health check timed out. The first came with [the limit on callers](bug-admin-callers-stopped-a-node.md).

The port closed its oldest connection for each new one, even if its request had come and only waited for a processor. Closing it did not stop a profile that was being made, so those had no limit.

Now the port ends only the oldest caller's input, once that has had 5 ms to speak. The server drops an idle caller at once, and answers a request that has come. The newcomer waits for the place, which is free within 250 ms. Eight profiles run at once, and further ones get a 503. Without that second step the first made things worse, since every request for a profile was then served.

Under five kinds of flood, all 714 health checks passed, the slowest in 0.43 s. The operator stayed under 160 MiB.

**Cost.** A flood still cuts off a caller that connects and then says nothing for 5 ms, and it ends a timed profile early. Outside Linux, ending a caller's input also drops what has not been read.

The tests are `TestARequestThatHasComeIsAnsweredThoughItsCallerMustGo` and `TestProfilesPastTheLimitAreRefused`.
