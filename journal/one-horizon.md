# One horizon for both formats

This replaces [the fix for late relays](bug-relayed-after-its-expiry.md), which now holds only below the crossover, and closes its "same mistake at the door". Commit 0ac25083 changes the rule and the checkpoint.

## The problem

Format 1 had its own way of dying. An ID that no block had read died the moment the watermark passed its expiry. One that a block had read lived on for minutes. Promise 4 counted any report, however late.

| Effect | How we knew |
|---|---|
| More than f lanes listed a call late, and it was never ordered. | 9 of 10,000 simulated seeds, all in surges |
| The relay of an expired call waited for a block, and other calls passed it. | 7 of 10 seeds of one story |
| A proof of never waited for a checkpoint, and for minutes if one lane had listed the ID. | The promise excepted it. |

## Options

| Option | Outcome |
|---|---|
| Keep the rule, and have lanes pass over what may die | Three such rules were [built before](bug-relayed-after-its-expiry.md#the-same-mistake-at-the-door). The only one that kept promise 4 swapped 246 of 6,181 receipts on a healthy network. |
| Make every format 1 call a bundle | It changes the bytes and the ID, and an HTTP POST has no key to sign with. Not built. |
| The horizon alone | A call that a desk held was still listed 1.7 s late. The promise would then be kept only by its new wording. |
| **The horizon, with no holds, and a refusal for what cannot be stamped in time** | Chosen. |

## Crossing the seam

A plain switch at the seam fails both ways. Each has a test in `internal/core/ledger/crossover_test.go`, which fails with that switch.

- A bundle can hold the horizon far below the watermark. An ID between the two may have a proof of never, and would become orderable again.
- An ID that f+1 lanes listed late is owed a position under edition 7. The horizon would drop it.

So the rule goes by expiry. The **crossover** is the seam's watermark, and what expires below it keeps the old rule for good. The checkpoint gains a part for it, and checkpoints without that part are unchanged.

One case changes sides. A call that expires after the seam's watermark follows the horizon, even if f+1 lanes listed it late before the seam was final. Only blocks of edition 8 can read those reports. A later crossover would not close that gap, since a seam can take any time to become final.

Three traps:

- The ledger scans for what is due only twice a second. It must scan again at the seam, or a pending call that is about to expire holds no horizon.
- A forgery that was output must be remembered until the horizon passes it, and no longer only until the watermark does.
- A desk reads the horizon and the last checkpoint at different times. In the first sketch a checkpoint's list of lingering IDs ran up to the horizon, and carried the crossover. It now never speaks of anything from the crossover on, so no mix of old and new state can give a false statement.

## Listed by its expiry

Promise 4 now counts only reports by the expiry. That would be a weaker promise if an operator could admit a call in time and list it late. These were the ways:

| Way | Now |
|---|---|
| The desk held the frame behind a refusal. | The holds are gone. |
| The lane had passed the time of reading, or earlier entries pushed the stamp on. | The replica refuses the call as `busy`, in both formats and editions (bd22e130). |
| A restart of the lane moved old entries up to the watermark. | None moves past an expiry that it was in time for. That was so only for bundles. |
| A bundle came before its predecessor. | It waits, and the promise says so. |

The simulator's judge demands it of every unit that needs no turn. With stamps made 20 ms late, 5 of 12 seeds fail that check.

## What it costs

- A call that at most f operators have, and whose body no peer gets within the grace of 1 to 2 s, now dies with a proof of never. Before, it could be ordered minutes later.
- A format 1 call that f+1 lanes list in time holds the horizon until it is output, as a bundle does. So it can delay others' proofs of never.
- An unlisted format 1 ID waits for the grace if a liar keeps something lonely pending, and no longer for a checkpoint.

## A wrong guess

The prototype seemed to cure `TestACallThatExpiresInABlackoutIsNotPassedThoughItsRelayIsSlow`. That test read a missing position as zero. In truth a stranger's call with no body held up the relay for longer than the grace, and the order died. The new test demands both positions, in order, if the bodies come within the grace, and otherwise a proof of never.

## What stays for edition 7

`listing_expiry.go` and `Lingering` serve only IDs below the crossover. The first no longer holds back an account's later relays behind an undecided call, since nodes keep no order for format 1. Both can go once no supported network is in edition 7. The ledger's `abandon` stays for stored history.

## Checks

The simulator's liars now list old format 1 calls late, and its upgrades have short-lived calls on both sides of the crossover. All these seeds were fresh, and ran with the desk's holds gone.

| Seeds | Which | Failed |
|---|---|---|
| 1,000 from 820000000 | As drawn | 0 |
| 2,500 from 860000000 | As drawn | 0 |
| 1,000 from 850000000 | With changes of committee | 0 |
| 600 from 840000000 | All start in edition 7, and are offered edition 8 | 0 |
| The first 250 with a surge from 830000000, of about 10,000 | Those that could show the lost call | 1 |

None broke promise 4, and nor do 505000671 and 700000806. Those two seeds now give other histories, so the surges are the better evidence. Seed 830006190, whose crowd sends bundles, [recovered late from its surge](bug-six-seeds-recover-late.md). That is still open.

A thousand seeds take 4 minutes on 24 shared cores, or 27 minutes of processor time.

The witness ran five real operators from 0.6.0 to edition 8 under load, with an old disk, an empty disk and a blackout, once by `SIGTERM` and once by `SIGKILL`. Every check held, with the audit across the seam.
