# A test stepped the operators' clock, and not their feed

**Found by** `.ci/run`, twice in a row on one commit. `TestWhatHasExpiredByTheOperatorsClockIsRefused` got `behind` in place of `expired`. Alone it failed 1 run of 200.

**Cause.** The test moves the stand-in operators' clock on by 25 s. Their next block comes up to 10 ms later. A Head made in between says that its node is ready, and that its feed is 25 s old. The follower believes that, and rightly answers `behind` until the next Heads come. Real operators with such lag would not be ready.

**A wrong guess.** The follower's own clock had just changed, but this follower has no `--via` and does not use it. Its log gave the cause: "too few upstream nodes are ready", for 0.5 s.

**Fix.** The stand-in steps its final time with its clock. The test's steps and demand are the same. With 30 or 40 copies at once, each watched for 2 s, at least 7 of 400 failed before, and none of 1,500 after. With blocks 900 ms apart, which widens the gap, 28 of 30 failed before and none of 30 after.

**Seen on the way.** The test takes 20 s, and took 1 s in 5e0f9c8c. A refused call now waits for its proof of never, and a client behind relays asks for that by its own clock, which here is 25 s slow. The manual asks for 1 s.
