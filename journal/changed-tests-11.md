# Are the tests changed since 15820f6e as strict as before?

A model that had written none of the changes read each one, up to ace543e9. A verdict rests on reading unless it names a run.
Tests that only gained cases or share a new helper are left out. An expected failure records an old demand, and does not meet it.

| Test, judge or check | Change | Verdict | Does the reason hold? |
|---|---|---|---|
| `TestWhatHasExpiredByTheOperatorsClockIsRefused` | The stand-in's feed steps with its clock. | As strict | Yes. A ready operator cannot have 25 s of lag. It passed 80 runs, 20 at once. |
| `TestTrustedClientsCannotGetAnHonestLaneBarred` | Its calls expired after 1 s, not at time 0. | As strict | Yes. The change was later undone with its fix. |
| `TestHeadersCannotWaitBehindAnotherRequest` | The second request is a GET, and the first must get its 200. | Stricter | Yes. The handler now refuses, and its answer to a HEAD has no text. Another test still demands a HEAD's 431. |
| `FuzzHeadsCountAlikeHoweverTheyAreCut` | It also compares the bytes kept. | Stricter | Yes. |
| The simulator's judge of waits | A stale disk's excuse ends at its first vote. | Stricter | Yes, and a test now shows that the judge fires. It still counts operators in mild faults as missing from the quorum. |
| `TestWhatThreeLanesListAfterItsExpiryInASurgeIsOrdered` | A plain test, with the same seed. | Stricter | Yes. One seed can pass by moved draws, so the lane's rule has its own test. It is an expected failure again, since [that rule was undone](bug-relayed-after-its-expiry.md#the-same-mistake-at-the-door). |
| `TestALateUpgradeChangesNoBlockAndLosesNoCredit` | It follows the error's own advice, now `rationOnlyFrom`. A replay must agree, and a file that drops the advice is refused. | Stricter | Yes. `rationFrom` no longer does that job. |
| `TestAStartGetsPastAnUnreadableOwnerFile` | A plain test. The node must be ready and serve its receipt. | Stricter | Yes. The old demand for advice moved to the case where the copy fails too. |
| `TestSectorsOfSeveralFilesCostOneWait` | A plain test, with the same steps. | Stricter | Yes. A file past 256 MiB is a new expected failure. |
| `TestAContainerSeesAnUnmountedVolumeThoughItsKeysAreOnAThirdDisk` | This expected failure has a second case. | As strict | Yes. But either case satisfies it, so a fix of just one would go unnoticed. |
| Copy of the check `ts-follow-held-by-one-liar` | The set-up signs each page with a new key. | As strict | Yes. But [such a copy passes without the fix too](changed-tests.md). |

## Can the new tests fail by chance?

The new and changed tests that use clocks, sockets or goroutines ran 8 to 300 times each, on two loaded cores. The simulator's are seeded, and ran twice. None failed.

The new lines of `TestWallets` had one race. They took the answer to a later request as proof that `eth_unsubscribe` had been answered, but the gateway answers in parallel. If that answer comes after `destroy`, ethers leaves a rejection unhandled. About 1,400 loops of those lines never failed. With the answer held back for 30 ms, 4 of 9 did, and none of 10 that first awaited every request. The test now does that.
