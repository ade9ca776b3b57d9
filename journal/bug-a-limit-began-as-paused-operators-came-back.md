# A limit began just as two paused operators came back

**Found** by a model tester, on five real operators. It came with [the window](one-window.md), outlived [its first fix](bug-the-window-did-worse-than-the-governor.md), and was never released.

**How it showed.** Two of five were paused for 1.6 s under 10,000 calls a second. In four pauses of five, a limit began about 0.2 s after the first came back, and stayed for about 4 s. In all 2,432 calls were held back. The operators of 0.7.0 set no budget in such pauses.

**Cause.** The window stayed 2.2 s only while more than f were silent. Once one was heard, f were out, so it shrank to 1.5 s. The oldest call had waited longer than that, and blocks come only a round later. The first fix's test took one look, in the middle of the stall.

**Fix.** The silence explains the wait of all that was listed before it ended, so the window stays wide until that is final. Run beside the old program, the new one set no budget in any of the five pauses. It held back 160 calls.

**It costs** up to 0.7 s more of admitted load, once, if an operator comes back slow and the quorum needs it. The bound of 3 s of the pace still applies.

**Test.** `TestAWindowStaysWideUntilWhatWaitedForSilentOperatorsIsFinal` fails without the fix.
