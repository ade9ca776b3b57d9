# Are the tests changed since b7f22e93 as strict as before?

A model that had written none of the changes read each one, up to f9e485ff. A verdict rests on reading unless it names a run.
Tests that only gained cases or followed a new name are left out. The changes for `EndOnRefusal` are back, and [their verdicts](changed-tests-5.md) stand.

| Test, judge or check | Change | Verdict | Does the reason hold? |
|---|---|---|---|
| `TestAStalledDiskIsGivenNoMoreUntilItHasSynced` | Deleted in ed8ff84d, and restored unchanged in ae27a70b. | As strict again | No reason was given. It was the only test of its fix. It ran, and passes. |
| `TestClientsAndAFollowerLeaveAFailedDoorInOrder/paused` and its TypeScript twin | Traders ignore advice, so they have no window. A new test gives Go's window alone a stall of 1.5 s in virtual time. | **Looser** | **Only partly.** Receipts and order are still demanded, but not of a default client. The new test assumes how long leaving takes, which the window used to bound. TypeScript got no replacement. The failure's cause is inferred, not traced. The TypeScript test has since been restored. |
| `TestTheExitStatusShowsThatAnAuditSkippedChecks` | This expected failure is deleted. A table demands that `--skip-signatures` pass, and that every other skip fail. | Looser for that flag, else stricter | Yes, as the witness needs status 0. But that case was decided, not fixed. |
| `TestASearchMeetsFewEntriesThoughLanesDisagreeBySeconds` | Edition 7 may meet 300 entries an output. Edition 6 keeps 60. | Looser | Yes, as the cost of the capped floor. Its author measured 87 and 245. |
| `TestJunkThatIsLoggedAheadIsAtMostTwiceWhatLanesList` | Allows twice the listed bytes. As an expected failure it allowed them once. | Looser | Partly. Junk fell from seven times, but the limit moved to meet the fix. |
| `TestAnOpenValveGivesLiarsNoMoreThanIsPublished` | Exact bounds for 1 to 5 liars replace an expected failure. One liar overturns at most 6.4 ms; the old case had 50. | Stricter | Yes. Bystanders can still be reordered, and a new expected failure shows a way past the bound. |
| The order's digests, its highest floor, a third of its random worlds | They run uncapped. The slow relays run both ways. | As strict | Yes. No digest or seed changed. |
| `TestAGrowingDelayDoesNotSlowTheClock`, two expected failures of the follower's clock | Replaced by tests in `internal/recency` and `judge_test.go`. | Stricter | Yes. A delay that grows by 1% now shows. Recovery from a freeze needs a receipt, and an expected failure shows that. |
| `TestHonestHistoryPassesFromEveryStart` | Demands exactly the first certified checkpoint, not any within 8 blocks. | Stricter on the start, looser on its distance | Yes. An audit no longer starts uncertified. |
| `auditTo` in `test/released_test.go` | The audit must fail exactly when an early release dropped a transaction. | Slightly looser | Yes, but for such data the status no longer tells one failure from another. |
| `TestALeaverThatKeepsMoreThanTheRestIsRefused`, the node's bucket test | Two allowed cases are refused. Two deleted status fields are not compared. | Stricter | Yes. |
| Expected failures for a refused format 1 call, a lone relay's proof, an expired call in a frame, a join's memory, two full disks and the scrub's rate | Plain tests, with more demands. | Stricter | Yes. The disk without holes now answers `ErrUnsupported`. The scrub outruns the writes only on a fast disk. |
| Expected failures for a bad sector, a copied key and a served order's cancel | Each is split into a plain test and a narrower expected failure. | As strict | Yes. But no test now has a log file of one bad sector: the expected failure uses `synced`. |
| `TestItGoesOnPastAPositionThatUpstreamLacksWithoutHavingPrunedIt` | Any new position counts, where it compared the next block's calls. The feed grows while it waits. It must now serve what follows two gaps, and be ready. | Looser, then stricter | Yes for slow cores. It no longer compares what is served. |
| `TestAnOperatorWakesAfterAStandInUsedItsKey` | Either of two warnings counts, after the waking. | Slightly looser | Yes. The operator must still carry the quorum. |
| `mustFail` in `test/rules_test.go` | Asks again while an operator is behind. | Slightly looser | Yes. A success or another cause still fails. |
| `TestMain` in `test/`, TypeScript's bulk tests | One network for each four cores; new operators after an overload. | As strict | Yes. They lose only load that no test asked for. |
| The door's rig | Its clock begins at a fixed time. | As strict | Yes, as the lots were unseeded. Each test now sees one draw. |
| Python's trap of a wrong clock | Forces one signature, and awaits the other call's error. | As strict | Yes. Signing now waits after a jump. |
| `TestStreamsInASurgeCutBackSoThatNoDoorRefusesThem` | Seed 5 is added as an expected failure. | As strict | Yes. Seed 1 stays, but [most seeds tried fail](overload-that-is-left.md). |
| The simulator's calm, the follower's advice | Proofs of never are due in 3 s; the status must show the advice. | Stricter | Yes. |
| `.ci/run`, `test/run` | The same steps and packages, in two lines of work. Real networks get 40 minutes a package, not 10. | As strict | Yes. But simulations can now overlap the clients' real-time tests. |
| `TestDoorsOutlastTheirCores`, the stand-ins of `lab/solo` | They wait until every door serves, and until the subject has started. | As strict | Yes. Progress needs only a quorum, and stand-ins never change view. |
| Two vectors of never | Proofs by keys that were later retired are valid again. | Looser | Yes: a saved proof must outlive its keys. An expected failure shows the forgery, and all three clients must refuse such statements from a node. |
| Copy of the check `streams-under-faults` | In `ledgerbook`, a proof may name the call's bundle, not only the call. | Looser, rightly | Yes. The proof must still verify, and the call's ID must derive from it. |
| Copy of the check `ts-follow-held-by-one-liar` | The set-up signs each page with a new key. | As strict | Yes, and it held in its author's run. [Such a copy passes without the fix too](changed-tests.md). |
| Copy of the check `ts-shared-signal-expires-batch` | A call refused as `busy` is sent again after 0.5 to 1.5 s. | Looser | Not shown. **It failed** on starved cores, with 39,520 of 60,000 calls unreceipted, so it still judges nothing. |
