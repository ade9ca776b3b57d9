# A link to a peer stayed down

| | |
|---|---|
| Found by | Two model testers, of the operator's tools and of field failures. |
| How it showed | A moved operator had no peers for good, if its old address had forwarded for a while. With names that took 5 s to resolve, a link that was reset never came back. |
| Cause | The end that waits to be called never dialled once it had been. The 3 s allowed for a dial covered the lookup. |
| Fix | Either end dials after 3 s without a link. A lookup has 30 s of its own, for doors too. |
| Test | `TestAMovedOperatorCallsThoseWithItsOldAddress`, `TestASlowLookupDoesNotUseUpAnAttempt` |
| Cost | An operator now dials every dead peer, not only those with higher numbers. |
| Tried and failed | Nothing. |
