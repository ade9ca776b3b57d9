# Idle requests filled a separate door

A model tester kept a request for a future section open from each of 600 addresses. A healthy door then failed 82 of 93 health checks, and most lookups.

A door has 512 places for calls at its core. A newcomer could oust a slow reader, but not a call that only waited for the core.

Now the call that has waited longest for its answer to begin makes room, unless its address holds fewer places than the newcomer's. It gets the refusal `limit`, where an ousted call used to lose its connection. Health checks have 64 places of their own.

Counting a wait as slow only after a second, as for readers, was tried first. The ousted came back, no call was ever a second old, and half of the lookups still failed. Refusing far positions at once would have mended one path of the several that wait.

**Cost.** While over 512 calls wait at one door, the slowest are refused, where the newest were.

The test is `TestCallsThatWaitAtTheCoreKeepNoOtherOut`. The outside check is `waiting-sections-fill-a-door`.
