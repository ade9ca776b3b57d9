# A follower answered `timeout` for ever about an expired bundle

A model tester posted an expired bundle to a follower. It said `timeout`, which means to retry, within 30 ms and still 100 s later.

The desk judged bundles by the horizon, which only an operator has. A follower has the periods that operators have closed, and those are closed to both formats. It now judges both by them, and waits for them before it answers.

**Cost.** Such an answer now takes as long as for format 1, which is until the operators close that period, and 6 s at most.

The test is `TestAFollowerCallsABundleExpiredOnceTheOperatorsHaveClosedItsExpiry`. The outside check is `follower-times-out-expired-bundles`.
