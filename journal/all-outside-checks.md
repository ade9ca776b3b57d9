# All outside checks on 0.7.0, and CI's time

A model ran 207 of the 209 outside checks, 26 of them as [adapted copies](adapted-checks.md). It made those copies again from that entry, and nobody else has read them. It left out `survivor-drops-admitted` and `one-dead-one-slow-stalls-burst`, whose bugs were being worked on, and those of `heavy/`.

No check showed a loss or a wrong answer. But 12 never held, so they prove nothing.

| Result | Checks |
|---|---|
| Held in every run | 170 |
| Did not hold at first, and held in the last run | 25 |
| Never held | 12 |

**Method.** Each had four cores and 1,000 ports, and up to two shared their cores, beside other work. For most of the time the host took 20 to 40% of the machine's time, in stalls of up to a second. So a check that held means something, and a failure of timing means little. Later runs were meant for quiet minutes, and often missed them. No limit was changed.

The first runs were on 3181c103 (A, 43 checks), 0427ceee (B, 118), 973e373b (C, 32) and 84485c6d (D, 14). E is dfc7d707. So **nearly all ran before the last changes**. The tables give every run: its commit, the share of time that the host took, and its result. "No verdict" means that the set-up failed. The control is the same check on 50382587, from before admission and the pool were replaced, and it did not run at the same moment.

## Never held

| Check | Runs | Control | What happened |
|---|---|---|---|
| `handover` | A 39% failed; A 32% failed; C 12% failed; D 32% failed | 36% failed | Only rules of time and recovery broke, as in the control. At 12% it missed `progress` once, by 25 ms. It had no quiet run. |
| `backfill-deletes-newest-history` | A 21% no verdict; C 34% no verdict; D 0% no verdict | 37% no verdict | Its load of 10 MB a second did not write 340 MiB in 110 s, **once with nothing stolen**. Alone for 20 s, that load lost 68%, 50% and 16% of its calls on busy cores. Not traced. |
| `follower-mends-one-page-a-second` | B 29% no verdict; D 15% no verdict |  | It ran out of time. |
| `long-listing-calls-receipts-pruned` | C 34% no verdict |  | Too few objects were written. |
| `passing-read-error-loads-whole-log` | B 26% no verdict |  | The log did not fill in time. |
| `rejoining-overruns-memory` | A 29% no verdict; C 33% no verdict | 34% no verdict | Its 250,000 calls a second were not carried. |
| `release-sums-depend-on-umask` | C 28% no verdict |  | The first Python on the path has an older setuptools than [releases need](../docs/releases.md). |
| `repeats-in-a-frame-pin-memory` | A 34% no verdict; C 35% no verdict; D 16% no verdict |  | It ran out of time. A tenth of its frames took 24 s, and 25 s on 50382587, so the whole cannot fit in its 230 s at that pace. Whether the door or the machine sets the pace is not known. |
| `retaining-follower-never-mends-damage` | D 37% no verdict; D 22% no verdict |  | It ran out of time. |
| `ts-bulk-resend-says-expired` | C 27% no verdict; D 31% no verdict; E 34% no verdict |  | It ran out of time. |
| `ts-shared-signal-expires-batch` | C 36% failed; D 33% no verdict | 25% failed | The program froze for 3.2 s, and for 3.5 s in the control, against a limit of 2 s. Every call got its receipt. |
| `unpaid-junk-stalls-executors` | D 38% failed |  | A paid transfer took 13.3 s, against a limit of 8 s. No control ran. |

## Held in the last run

| Check | Runs | Control | What happened |
|---|---|---|---|
| `fresh-key-flood` | A 9% failed; C 14% held |  | The maker lost 18.5% of its calls, and then none. The loss is **not explained**. |
| `openapi` | B 36% no verdict; C 0% held |  | It ran out of time. |
| `own-order` | A 26% no verdict; C 31% no verdict; D 0% held | 38% no verdict | It ran out of time. |
| `password-in-url` | B 36% no verdict; C 0% held |  | It ran out of time. |
| `standard-faults` | A 39% failed; A 31% failed; C 0% held |  | Rules of time and recovery broke, with the recorder stalled for up to 1.8 s. All runs had seed 755648209. |
| `crowded-block-has-no-logs` | B 28% no verdict; C 34% held |  | It ran out of time. |
| `go-stream-fails-through-squid` | C 24% no verdict; C 28% held |  | Squid was missing. |
| `idle-stream-refuses-after-recovery` | B 31% failed; C 32% failed; E 34% held | 23% held | One and then two of 40 calls through a follower expired before they were sent. Not traced. |
| `lookups-stay-at-hung-address` | B 28% no verdict; C 35% no verdict; D 19% held |  | It ran out of time. |
| `missing-oldest-file-called-pruned` | A 22% no verdict; C 0% held |  | The same load did not fill the log. |
| `one-operator-holds-follower-behind` | B 24% no verdict; C 27% no verdict; D 28% held | 33% held | The follower had one stream to the nearest operator, and the set-up needs two. |
| `passing-read-error-drops-history` | B 30% no verdict; D 1% held |  | The log did not fill in time. |
| `pruned-history-turns-lost` | A 29% no verdict; C 33% no verdict; D 21% held |  | The log did not fill in time. |
| `python-error-hangs-process-pool` | B 42% no verdict; C 0% held |  | The first Python on the path lacked PyNaCl. |
| `python-password-sent-as-latin-1` | B 35% no verdict; C 0% held |  | The first Python on the path lacked PyNaCl. |
| `read-error-hides-events` | B 29% no verdict; C 33% held |  | `strace` did not end in time. |
| `ready-before-retained-history` | A 33% no verdict; C 31% no verdict; D 0% held | 35% no verdict | An operator was not ready in 40 s. |
| `slow-leader-kept-after-congestion` | D 27% failed; D 0% held | 34% failed | Receipts stopped for 15.4 s, for 19.5 s in the control, and then for 3.2 s. The limit is 10 s. |
| `slow-syncs-shed-for-good` | C 32% failed; C 15% failed; C 6% held |  | Of 4,000 calls a second, 850, 3,173 and 3,276 got receipts. It needs 3,200, so **the last run is too close to count for much**. Admission changed afterwards, in 03ea1dfc. |
| `taker-escapes-the-books-delay` | B 32% failed; D 36% failed; D 36% held | 36% failed | [A false alarm](#a-false-alarm). The last run is of the copy. |
| `ts-follow-held-by-one-liar` | C 34% no verdict; D 22% held |  | It ran out of time. |
| `ts-lookup-never-settles` | A 26% no verdict; C 0% held |  | It ran out of time. |
| `ts-proxy-variables-differ` | B 32% no verdict; C 3% held |  | It ran out of time. |
| `ts-relay-watch-lapses` | B 25% no verdict; C 34% no verdict; D 0% held |  | It ran out of time. |
| `waiting-bundles-get-bystanders-refused` | A 29% no verdict; C 0% held |  | The steady load was not carried. |

## A false alarm

`taker-escapes-the-books-delay` waits 0.4 s after a round's calls are ordered, and then looks for the taker's trade. A taker is released by the settled time, which trails on a starved machine. A copy that printed the book 2 s later flagged 16 rounds of 160. In the 15 that were read, the taker had traded with its maker, just after the look. The adapted copy first waits for the taker's own line, and then demands the same trade. [A second reading](last-reading-of-0-7-0.md#the-changed-tests) found it as strict.

```python
net.need(net.until(lambda: f"\n{calls['taker', nonce][1]} " in net.out("book"), 15), "the taker was not released")
```

## Stored data

Each of these opened whole. The checks build the old program, write data with it, and open that with the new one.

| Written by | Check that held | Folder in `TestReleasedDataOpensWhole` |
|---|---|---|
| 06ef611, c82f203 | The copy of `stored-data`, with `RELEASE` set, on C and B | Yes |
| 62d79de, b15ff22 | The same, on B | No |
| 87afc58, 5c5849b | The copies of `stored-data-87afc58` and `stored-data`, on A | Yes |
| 5e0f9c8c | The copy of `stored-data-5e0f9c8c`, on A: 58,424 receipts | No |
| f6eab41c | `stored-data-f6eab41c` on A and E: 42,209 and 58,602 receipts. `rolling-upgrade-from-f6eab41c` on A | Yes |

## Tests that race a clock

`TestAnAddressPaysForTheBundlesThatItPostsAgain` had to post faster than a meter refills. The door's stopwatch now stands still, and the refusal must come within ten posts for each core (19bb5712). The test fails if repeats are free, and also if new bundles are charged.

A search for upper bounds on real time found no other. The 87 packages that hold neither simulations nor whole networks of processes passed once on two starved cores, on B.

One CI run on the starved machine failed three tests.

| Test | What happened |
|---|---|
| `TestField06NothingGrowsInALongRun` | The order's index never emptied. It runs in virtual time, so starvation was no excuse, and 91094109 mended it. |
| `TestCeremonyGivesANetworkWithTLS` | No receipt came in a minute. It was not traced here. |
| TypeScript: clients come back to a door that was away | It ran out of its two minutes, and did not end in ten shorter tries on busy cores. Its 32 clients send 160 calls a second from one thread. A client counts silence in beats, which a full thread hardly gets, so none had left the hung door after 28 s. A trader now skips its turn while the thread is over three quarters full, which is **a lighter load on a slow machine**. Each that was at the door must now also send after the return. It passed five runs of five on busy cores, and fails if clients never return. It has had [a second reading](last-reading-of-0-7-0.md#the-changed-tests). |

## CI's time

In a run of 14 minutes, the builds took 75 s, and then three chains ran side by side.

| Chain | Took | Now (d81d2fee) |
|---|---|---|
| Go's other packages, and then the whole networks | About 780 s, of which the networks took 430 | The two run side by side. |
| The simulations | 785 s. `lab/sim` began late, and took 556 s on four cores. | It begins at once, on six. |
| TypeScript, the other clients and the model | 708 s | TypeScript, which took 321 s, is a chain of its own. |

No test changed. By those figures CI should take about nine minutes. **That is not measured.** Its one run since shared the starved machine with all other work: the builds took 372 s, and the Go tests 1,494 s. Four times the heap for the collector saved three simulations no processor time.
