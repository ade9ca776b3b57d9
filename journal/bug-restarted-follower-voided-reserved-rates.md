# A restarted follower made its own followers forget the reserved rates

A model tester found it, before any release. A follower restarted while the operators were paused. Once all were ready again, a maker behind a second follower got `no_pass` for 70% of its calls, for 8 s.

**Cause.** A follower that had not yet learnt the rates gave an empty list at `GET /v1/reserved`. The next one believed that until it asked again, 10 s later.

**Fix.** Such a follower answers `not_found`, so its last word stands. That costs nothing.

**Test.** `TestAFollowerGivesNoReservedRatesBeforeItHasLearntThem`.
