# A follower dropped its clients' passes, in three ways

A model tester found all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One of two upstream nodes started while cut off. The follower then named no issuers, and 400 of 24,000 calls were ordered. | The client took a majority of the connected nodes. Silence counted as an empty list. | Only ready nodes count, and half of them are enough. With none, the last list stands. `pass check` and the gateway use the same call. | `TestAnUpstreamThatIsNotReadyTurnsNoPassesOff` |
| Just after a start, 2,000 of 10,000 calls were ordered. | Passes were carried only by the code that charges them, which does not run in a second's notice. | A forwarded call takes its passes along whether or not this node enforces them. | `TestAForwardedCallTakesItsPassAlongDuringTheNotice` |
| A maker at a fifth of its reserved rate got 2,200 of 8,000 calls through. | A follower had no reserved rates. | Nodes give theirs at `GET /v1/reserved`. A follower applies those that at least half of its upstream nodes give. | `TestAFollowerLearnsTheReservedRates` |

A follower also hands a pass to its client with every unit, where it did so once in 10 s. That client's table can evict one.

A new frame for the rates was rejected, since a client of 0.7.0 would have to be spared it. So was a field in `/v1/issuers`, which every refused stranger is sent to.

**Cost.** Reserved rates are now public. Among issuers, a follower asks each upstream node every 10 s, for about 75 bytes an account. It learns none from nodes of 0.7.0. It also [let one lying upstream node shut a follower](bug-one-upstream-shut-a-follower.md).
