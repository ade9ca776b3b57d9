# Are the tests changed since 376bba9b as strict as before?

A model that had written none of the changes read each one, up to 32f7d4f7. A verdict rests on reading unless it names a run.
Tests that only gained cases or followed a new name are left out. An expected failure records an old demand, and does not meet it.

| Test, judge or check | Change | Verdict | Does the reason hold? |
|---|---|---|---|
| The simulator's judge of waits | The 10 s after an outage do not run while faults leave a stale disk no quorum of others. | **Looser** | Yes. More than f are then faulty, and the excuse ends after 30 s. But it also counts operators in mild faults, which could answer. No test shows that the judge fires once the quorum is back. |
| Its count of receivers | A format 1 report counts after its expiry too. | Stricter | Yes. In a run with the fix turned off, it failed. |
| `TestField06NothingGrowsInALongRun` | Bodies may grow by 10,000 bytes, not 100. | Looser, rightly | Yes, though it followed a failure. Every other kind has a slack of 100 items, and this one counted bytes. |
| `TestWhatIsRelayedAfterItsExpiryIsOrdered` | A plain test, with the same condition. | Stricter | Yes. It passes because nobody relays the call. That the call gets no position is a new expected failure. |
| Frames listed backwards, and a surge when work is dear | These expected failures seek their bugs in up to 16 seeds, not one. | As strict | Yes. Leases moved the draws. No limit changed. |
| `TestAProcessThatWakesVotesInNoViewThatAStandInCanHaveUsed` | A plain test, in which three peers of four have vouched for the stand-in. Other scripts grant leases with each answer. | Stricter, but **narrower** | Yes. The old demand still fails if 2f peers lie or missed the stand-in, and that has its own expected failure. |
| Two expected failures for cancels in an overload | Plain tests, whose cancels are marked urgent. | Stricter, but **narrower** | Yes for new clients. A released client's cancel still fails the old steps, and no test shows that. |
| Two expected failures for a follower's clock | Plain tests. The old case of a slow clock stays an expected failure under a new name. | As strict | Yes. A fast clock still needs a receipt, but a reserved door now takes the call. |
| `TestACallerIsToldAtOnceOfLinesThatHaveDiedSilently` | A plain test. | Stricter | Yes. |
| `TestAStallAfterTheCallRaisesNoFalseAlarm`, and TypeScript's test of late probes | The first stalls operators only after they confirm. The second went with its rule. | **Looser** | Yes, as a trade. A client cannot tell a stall before the confirmation from a dead line, so it may raise a false alarm. |
| The crowd's overdue client, and TypeScript's stage | The first demands a probe after the call. The second leaves probes out of the frames that it counts. | As strict | Yes. |
| `TestEmptyAndReplayedPagesWriteNothing` | Its page has a span. | As strict | Yes. The archive no longer computes one. |
| `TestAStartSetsItsClockOverSlowPaths` | New, and then changed. A right clock need not be kept if answers take over 500 ms to return. | Looser, rightly | Yes. It then looks like a fast clock, which could never step back. |
| `TestLiarsThatWithheldVotesThroughAHaltLeadOnlyBrieflyAfterIt` | Its excuse is gone. | Stricter | Yes. A halt of hours is a new expected failure, of one function only. |
| `TestJunkCostsFewChecksInAChainWithNoRation` | A plain test under edition 7 replaces this expected failure. | Stricter in edition 7 | Yes. Edition 6 keeps the bug. |
| A new disk's proofs of never, an unreadable file of one sector, and sectors that fail together | Three expected failures are plain tests. | Stricter | Yes. The owner file, and sectors of several files, are new expected failures. |
| `TestLookupsOfPrunedIDsDelayNoOtherProofOfTheirAddress` | Split into a plain test for a fresh ID, and an expected failure for an old one. | Stricter | Yes. |
