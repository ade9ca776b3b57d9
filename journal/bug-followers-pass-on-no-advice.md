# Followers passed on no advice

**Found by** a model tester, who read the code.

**How it showed.** Streams behind a follower never cut back in an overload. They were refused instead, and each refusal made a hole in a chain.

**Cause.** A follower's desk announced only its own level, and a follower sheds nothing.

**Fix.** It announces what f+1 operators, or all of its upstream nodes, ask of its own client (`Client.Advice`).

**Cost.** Advice comes up to about half a second later for each follower on the way. The effect on an overload was not measured.

**Test.** `TestAFollowerPassesOnAdviceAndItsEnd`.
