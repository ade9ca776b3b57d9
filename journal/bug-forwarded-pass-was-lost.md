# A holder's forwarded calls expired after a cut link or a restart

Two model testers found it. A holder posted to one operator, which forwards. After a cut of 1.3 s, or a restart of the other four, most of its calls expired for up to 10 s: 1,100 of 8,000 were ordered.

**Cause.** The operator broadcast a pass at most once in 10 s. It did not know whether any peer had got it, and a peer could not ask.

**Fix.** The timer is gone.

- A pass goes ahead of the first call that needs it on each connection to a peer. The Book counts rounds: a link that opens begins a new one, and each pass notes the round in which it was last told. So a link that opens costs nothing until a pass is used, and no other peer is told again.
- An operator that finds no pass for what a lane lists asks that lane's operator, in the optional message 142. That covers a pass that was evicted, one that came before its issuer was in force, and segments that were sealed during a cut. The sweep then lists the call.

Telling a peer all passes in use when it connects was weighed. That is up to a million, at 60 µs each to verify.

**Cost.** Each peer is asked about at most 1,000 accounts a second for its lane, and answers for 1,500. An operator of 0.7.0 ignores questions and asks none. If it drops a pass while its link stays open, it now lacks it until the pass is renewed, or the link opens again. It still relays what f+1 lanes list.

**Tests.** `TestAForwardedPassIsToldOnceOnEachLink`, `TestAnOperatorAsksALaneForThePassThatItLacks`, `TestQuestionsAndAnswersAreBounded` and `TestAForwardedPassReachesPeersThatHaveRestarted`. The first replaces a test that demanded the timer.
