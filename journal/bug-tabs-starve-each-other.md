# Three tabs of one page starved each other

A model tester found it. Each tab followed three accounts at one follower. Up to 5 of 9 lookups failed as `unreachable`, and calls came up to 5.6 s late.

**Cause.** A page let three requests wait at a host. But Chromium's six connections to a host are for all tabs.

**Fix.** Each of the three places is a Web Lock, which an origin's tabs share. The other readers poll, as before, at up to 250 ms more delay.

**Left.** A page served over plain HTTP has no locks, and keeps its own count. So do tabs of different origins.

**Test.** "in Chromium, all tabs share the places at which requests wait", in `platform.test.js`.
