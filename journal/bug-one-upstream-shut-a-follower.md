# One lying upstream node could make a follower refuse every call

A model tester found it in [the fix of a follower's passes](bug-follower-lost-passes.md), before any release. A network had no issuers, and a follower had two upstream nodes. One named an issuer that it had made up, with the smallest free part, and 0 of 6,000 calls were ordered. Release 0.7.0 ordered all. With five upstream nodes, the liar alone set the issuers during a stall.

**Cause.** Half of the nodes that were ready at that moment sufficed, and only those that named an issuer had a say in the free part. In a stall only a liar says that it is ready.

**Fix.**

- A node counts from when it has first been ready on its connection.
- If half name no issuer, the free part has no bound. The follower then carries passes, and leaves refusals to the operators. Its own followers learn that free part too.

To keep the last list in a tie was weighed. But the liar may be the first to connect.

**Cost.** If one of two upstream nodes falsely names no issuer, the follower passes on its clients' spam, as in 0.7.0.

**Tests.** `TestOneOfTwoUpstreamsCannotMakeAFollowerAskForPasses` and `TestANodeThatHasBeenReadyStaysInformed`.
