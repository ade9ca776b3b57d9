# The outside checks

Model testers wrote 110 checks against release 87afc58, one for each bug that they or an earlier review found. Each starts the unchanged programs as separate processes, on four cores.

## On the rework, before any of their bugs was fixed (42c9e56)

| Result | Checks |
|---|---|
| Held: 43 | `audit-passes-unchecked-range`, `backlog-expires-unsent`, `clock-jump-kills-lane`, `data-folder-deleted`, `dead-lane`, `expired-certificate`, `faulty-operator-takes-leaders-seat`, `follower-cause`, `follower-mends-one-page-a-second`, `forwarded-burst-strands-lane`, `fresh-key-flood`, `handover`, `hangup`, `hung-sync-swallows-unseen`, `idle-lockout`, `large-relisted-segment-halts`, `leaderless-halt`, `longest-tick-refuses`, `missing-file-taken-for-pruned`, `missing-oldest-file-called-pruned`, `nearest-operator-cuts-audit-short`, `nonce-once`, `one-operator-raises-patience`, `openapi`, `own-order`, `password-in-url`, `proxy-variable`, `relaying-swaps-own-order`, `renewed-certificate`, `retaining-follower-never-mends-damage`, `saved-reports-end-at-first-gap`, `slow-leader-kept-after-congestion`, `slow-names-keep-link-down`, `slow-syncs-shed-for-good`, `slow-uplink-swallows-transactions`, `stalled-log`, `standard-faults`, `stored-data`, `ts-browser-slowed-by-dead-operator`, `ts-lookup-never-settles`, `ts-relay-watch-lapses`, `unfinished-frames-keep-large-buffers`, `watch-unanswered-after-catch-up` |
| Showed the bug: 61 | `backfill-deletes-newest-history`, `backfill-overruns-retention`, `byte-flood`, `client-clock`, `clock-set-back-drops-silently`, `config-key-twice-by-case`, `cut-off-operator-drops-admitted`, `follow-stuck-on-slow-line`, `follower-chain-stale`, `follower-clock-refuses-all`, `follower-denies-after-pause`, `follower-denies-behind-cut-off-operator`, `follower-from-denies-receipts`, `follower-from-now-denies-receipts`, `follower-from-skips-archive`, `follower-pair-bounces-transactions`, `follower-pair-stale`, `follower-quits-before-far-operators-answer`, `follower-restart-fetches-skipped-history`, `follower-watch-never-expires`, `four-empty-disks-repeat-a-position`, `half-closed-post-times-out`, `in-step-while-cut-off`, `localnet-after-sleep`, `lost-positions-turn-pruned`, `lost-turns-into-pruned`, `moved-operator-never-calls`, `nearest-operator-holds-audit`, `one-cut-link-deposes-leader`, `one-operator-holds-follower-behind`, `operator-takes-other-networks-folder`, `passing-read-error-drops-history`, `passing-read-error-halts`, `passing-read-error-loads-whole-log`, `payload-argument-rewritten`, `post-without-wait-says-expired`, `printed-key-shows-secret`, `pruned-history-turns-lost`, `ready-before-retained-history`, `receipt-verdicts-differ`, `repeats-in-a-frame-pin-memory`, `resend-refused-while-one-fetches`, `resend-says-expired`, `resigned-copy-loses-its-place`, `restarted-lane-drops-backlog`, `stalled-post-is-final`, `start-needs-six-gib`, `status-takes-one-operator-for-another`, `survivor-drops-admitted`, `suspended-majority-halts`, `ts-bulk-resend-says-expired`, `ts-follow-starves-on-slow-line`, `ts-shared-signal-expires-batch`, `unread-memory`, `upper-case-https-served-plain`, `verify-empty-transaction`, `verify-passes-forged-signature`, `watch-of-final-ids-closes-stream`, `watch-unanswered-after-restart`, `woken-operator-answers-stale`, `zero-padded-numbers` |
| Failed in set-up, which is no pass: 6 | `config-through-link-moves-data`, `receipt-names-later-block`, `reports-survive`, `retention-deletes-newest-after-new-disk`, `retention-off-never-refetches`, `ts-follow-held-by-one-liar` |

Five of the failed set-ups met the guard against a mistyped data folder. In four of them it refused a folder whose data had been moved aside on purpose.

## After the fixes (fbfc8a0)

All 110 ran unchanged, on shared cores, and 104 held. These did not.

| Check | Result |
|---|---|
| `receipt-names-later-block` | Showed the bug. It was fixed afterwards, and then held. |
| `forwarded-burst-strands-lane` | Showed [a new bug](bug-admitted-call-given-up.md). It was fixed afterwards, and then held. |
| `operator-takes-other-networks-folder` | Failed in set-up, since it waits for four of five at a first start. [An adapted copy](changed-tests.md) held. |
| `byte-flood`, `cut-off-operator-drops-admitted`, `resigned-copy-loses-its-place` | Show bugs that are open. |

Two that held prove little. `clock-jump-kills-lane` [no longer reaches the clock](bug-n14-sleep-and-jumps.md) that operators read, and `ts-follow-held-by-one-liar` also passes without its fix.

## After counting by ID and ordered streams (82aefb5 to 13cc30b)

109 ran unchanged, on shared cores, and 105 held, `standard-faults` [on ten fresh seeds](independent-check-6.md). These did not.

| Check | Result |
|---|---|
| `byte-flood` | Shows a bug that is open. |
| `cut-off-operator-drops-admitted` | Failed in set-up, since it needs the 202s that are no longer given. A copy held that wants each POST ordered, or told to try again within 5 s. A model that did not write the copy read it, and found it as strict. |
| `ts-bulk-resend-says-expired` | Failed in set-up: nine new operators were not ready in 30 s. Other programs drew ports from its range, but the logs are gone, so that cause is a guess. It held in a second run, and 30 such starts each took under 1 s. |
| `ts-lookup-never-settles` | Failed in set-up on saturated cores, with an exception that was not kept. Its script catches no refusal. Six runs of a copy that prints the exception all settled, and one on a single core ran out of time. |

`operator-takes-other-networks-folder` ran only as its adapted copy, which held. A stricter copy of `ts-follow-held-by-one-liar` holds, and fails without its fix.

## After the fifth edition (b67cf00)

All 110 ran unchanged, at load averages of 130 to 280 on 32 cores, and 104 held. These did not.

| Check | Result |
|---|---|
| `byte-flood` | Shows a bug that is open. |
| `cut-off-operator-drops-admitted`, `operator-takes-other-networks-folder` | Failed in set-up, as before. Their adapted copies were not run. |
| `leaderless-halt` | Broke `bounded-time` and `answered`, while the checker itself stalled for up to 288 ms. It held in one more run, on cores of its own. |
| `handover`, `standard-faults` (seed 948983458) | Broke `bounded-time` and `progress`, while the checker stalled for up to 632 and 321 ms. `handover` held in one more run, on less busy cores. |

## After bundles (2b60848)

132 of the 133 ran unchanged, six at a time on 18 shared cores, at load averages of 100 and more. `overload-collapses-goodput` was left out, and 123 held.

| Check | Cause |
|---|---|
| `survivor-drops-admitted`, `restarted-lane-drops-backlog` | `tidewater submit` sent a bundle, and their reader skips a page that holds one. The first lacked exactly 1,235 transactions after each outage. I suspected the new fetching, until that proved to be one page. |
| `follower-quits-before-far-operators-answer`, `retaining-follower-never-mends-damage`, `resend-says-expired` | Their set-up ended with `ErrFull`. It sends while `Pending` is under 1,000, and sleeps in its callback for each failure. Calls that the client held back counted against `MaxPending` but not in `Pending`, so it could spin. They now count in both. c31c116 counted in the same way. |
| `fresh-key-flood` | The maker lost 1.7%, where 1% is allowed. It lost nothing in two more runs, nor did c31c116 beside them. Not traced. |
| `ts-follow-held-by-one-liar` | Failed in set-up, which catches no refusal. It sends from one account as fast as receipts come, and so can pass that account's limit. A copy whose only change is to sign with eight keys in turn held once, and met `busy` once, as c31c116 did. Nobody else has read the copy. |
| `restarted-door-stays-empty`, `refilled-disk-is-a-third-larger` | Show bugs that are open. |

**`submit` sends format 1 again.** The upgrade steps warn that a bundle stops a released reader, so the two checks could have been adapted.
But a new network takes bundles from its start, and so a command that scripts already use stopped readers where nobody had chosen a `Stream`. One call has no order to keep, and format 1 has proofs of never too.
The price is that a refused call is not sent again until its expiry, as a bundle is. A second path and a request for a certificate went, and `--no-wait` now applies to every call.

## After those two fixes (on c76ad4d)

131 ran again, without `small-machine-crashes-start`, beside CI and at load averages of 100 to 215. 122 held, the five above among them. `standard-faults` and `leaderless-halt` first met a taken port, and ran again.
Besides the two open bugs and `ts-follow-held-by-one-liar`, these did not hold. Each had held at 2b60848.

| Check | Result |
|---|---|
| `byte-flood`, `slow-leader-kept-after-congestion` | Failed again, and so did c31c116 at the same time on the same cores. |
| `unread-memory` | The honest client lost 5 to 12% in 3 of 7 runs at the two commits, as `behind` where that was looked at. c31c116 did in 3 of 6, which were three side by side. |
| `handover` | Broke `answered` twice, and c31c116 did beside the second: what one operator had read just before it was paused was never ordered. That run also had 6.5 s with no receipt, against 4.7 s. |
| `restart-swaps-own-order` | 208 calls were placed behind a later one, and the client marked the receipts. Later runs showed [a cause that c31c116 has too](own-order-through-a-restart.md#a-seventh-cause), which is fixed. |
| `leaderless-halt` | Broke `answered` for 61 transactions. Those shown were received by one restarting operator, and refused by most others. Not traced, and not compared with c31c116. |

## After the cutback (7f2ad47)

All 133 ran unchanged, three at a time on 12 shared cores, at load averages of 40 to 165. 130 held at the first pass. These did not.

| Check | First pass | Later runs |
|---|---|---|
| `byte-flood` | The honest client lost 13 of 1,000, with a p99 of 1.7 s. | **An open bug.** On cores of its own it failed 6 of 6, losing 0 to 20 with a p99 of 1.1 to 1.9 s. Beside it, 2ef7bf0 failed 5 of 6, losing up to 70. |
| `ts-follow-held-by-one-liar` | Failed in set-up. | So did two more runs. A copy that prints the exception shows `rate_limited`, at 2ef7bf0 too: the set-up passes its one account's limit. A copy with eight keys held once. Nobody else has read it. |
| `ts-bulk-resend-says-expired` | Failed in set-up, with an exception that was not kept. | It held on cores of its own, and four times in a copy that would print the exception. Its set-up catches no refusal, so busy cores are the likely cause. |

## Six that failed on overloaded cores (just before 15820f6e)

They ran again unchanged, one at a time, on four lightly shared cores.

| Check | Runs | Cause of the failure |
|---|---|---|
| `unread-memory` | Held 3 of 3 at 15820f6e, and 3 of 3 at 8ed4451d. | Beside spinning processes it showed [a bug](bug-strangers-keep-traders-from-the-desk.md), which is fixed for all but starved processors. |
| `byte-flood` | Held 1 of 3 at 15820f6e. Nothing was lost, and p99 was 2,170, 939 and 1,265 ms. | [An open bug](bug-a-flood-earns-a-usual-rate.md). Waits pass 1 s in the flood's first two seconds, and in later spells. In alternating runs 8ed4451d lost 0, 1 and 0 calls, at a p99 of 0.9 to 1.6 s. 5e0f9c8c lost 6, 85 and 21, at 1.8 to 2.7 s. |
| `handover` | Held 3 of 3, with the fix to the door. The longest silence was 2.6 s. | The failed run left no record, and its checker had stalled for 462 ms. Beside 12 spinning processes the checker stalled as long, and `bounded-time`, `progress` and `recovery` broke, with 26 s of silence. Beside 24, receipts never resumed. Its relays starve too, so this does not measure the operators alone. The one breach of `answered` did not recur, and is not traced. |
| `rejoining-overruns-memory` | Held 3 of 3 at 15820f6e, with 341 to 378 MiB of 512. | The set-up needs 200,000 calls a second, and the overloaded cores gave 136,000. |
| `long-listing-calls-receipts-pruned` | Held in its one whole run, at fdf18a00. A second was stopped, since the check takes 22 GB of disk. | The set-up needs 360 objects in 320 s, and got 233 on the overloaded cores. |
| `ts-follow-held-by-one-liar` | Failed in set-up, 3 of 3. | Its one account gets `rate_limited`, as before. A copy whose set-up signs each page with a new key held 3 of 3. [Such a copy also passes without the fix](changed-tests.md). |
