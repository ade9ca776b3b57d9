# The sixteenth independent check

A model that wrote none of the code or its fixes ran real operators under load and faults. It recorded what clients sent and got back, and judged that against [the promises](../docs/promises.md). It aimed at a14c2950 and cc990d86, and then at cc28de52, which followed from its finds.

**No run lost or moved a receipt, forked the feed, or gave a false outcome. Format 1 calls sent straight to the operators no longer swapped after a split, or with no fault.** Calls sent through a follower still swapped. The fix for slow readers was incomplete.

## Method

Each run had five operators on four cores of a shared machine, one network at a time. The checkers are the outsider, unchanged, and the ledgerbook, with added Go clients that send format 1 calls of one or 16 accounts.

| Checker and seed | Commit | What it played | Positions | Result | On 15820f6e |
|---|---|---|---|---|---|
| Ledgerbook, 9406 | cc990d86 | No fault, and short-lived calls | 8,500 | No swap | Not run |
| Ledgerbook, 9407 | cc990d86 | Nine splits, on links of up to 120 ms | 119,000 | **Swaps through a follower only** | Direct clients swapped too |
| Ledgerbook, 9408 | cc990d86 | A lighter load through a follower, with no fault and with four splits | 15,000 | No swap | Not run |
| Ledgerbook, 9601 | 031bdb4c | 12 faults: kills, pauses, cuts, splits, and old and empty disks | 148,000 | Passed, with a known swap | Not run |
| Ledgerbook, 9602 | 031bdb4c | Three surges | 795,000 | Passed. The steady clients lost no call. | The same |
| Outsider, 9603 | 031bdb4c | 11 faults, with damaged disks and two processes on one key | 130,000 | Passed | Not run |
| Ledgerbook, 9604 | 031bdb4c | Two surges, on two cores | 350,000 | Passed, with no swap | All three clients swapped |
| Ledgerbook, 9605 | 031bdb4c | Nine faults, with a crash loop and a pause of all | 80,000 | Passed | Not run |
| Ledgerbook, 9606 | cc28de52 | Seven faults, with a restart of all | 72,000 | Passed | Not run |

The ledgerbook caught all 27 falsehoods planted in records 9601 and 9606, and the outsider all 10 of its own. A separate script crowded a follower with readers, and an operator with exports, in 17 runs.

## Verdicts

| Promise | How it was judged | Verdict |
|---|---|---|
| A receipt is never lost or moved; one sequence | Every receipt against the final feed, and the nodes' feeds | Held |
| Fair order | The outsider's 223,000 pairs of frames | Held |
| Ordered within 5 s | The outsider's 121,000 waits. The longest was 1.04 s. | Held |
| A Stream keeps its order, and a bundle is whole | Every call against the feed | Held |
| A call ends once, and "not sent" and "never" are true | Every outcome against the feed | Held |
| Swapped format 1 receipts are marked | Each receipt against earlier calls | Held |
| A load is admitted 3 s after recovery | The share of each client's calls that was ordered, second by second | Held. After a split it was back at 94% or more in the third second after all were ready, also through a follower and for 16 accounts. |
| A follower stays within its memory | Crowds of readers, under `ulimit -d` | **Broken on cc990d86 and 031bdb4c.** Held on cc28de52. |
| Every failure has a code | Crowds of exports | **Broken for an export that loses its place** |

## What it found

| What happened | Cause | On 15820f6e | State |
|---|---|---|---|
| 12,000 to 16,000 connections each asked eight times for a page just under 16 KiB, and read nothing. A follower with 512 MiB ran out of memory in three runs of four, once only when long pages followed. | Such a page took no place. | The same | Mended in cc28de52 |
| Of 800 readers of a 303 KiB page at 50 KiB/s, none was served in 22 s. Fast readers of the feed were refused too. 300 readers at 100 KiB/s were all served. | Each reader that was cut off came back and ousted another. | All served with 8 GiB. With 512 MiB the follower died. | On cc28de52 the feed is spared, and all are served with 8 GiB. With 512 MiB still none is. |
| Beside waiting exports from 100 addresses, 13 of 89 plain exports got a closed connection and no code. | An ousted answer can write nothing. | All were refused, with a code. | Open |
| Through a follower, a client's format 1 calls swapped in seven episodes over nine splits, some within one account. 187 receipts were marked. | Not found. A lighter load did not repeat it. The manual allows swaps by relays and overloads. | The same: seven episodes | A lead |
| After all operators were down for 10 s, 45 receipts of one client were marked. | The first call that was passed had expired during the outage. That fits a known issue. | Not run | Known |

The hold after a split has a price. In run 9407, the two direct clients of 16 accounts had 6,754 calls end as not sent, against 3,936 on 15820f6e. None of their receipts was marked, against 596.

## The changed tests

None is less strict than at 15820f6e. The four tests in this table's last three rows passed 20 runs each.

| Test | Verdict |
|---|---|
| `held_test.go`, `listing_room_test.go` and `harsher_test.go` | They are exactly as at 15820f6e. The three deleted tests came with the rule that was undone. |
| `TestACallThatExpiredAtTheDeskKeepsItsTurnUnlessItIsDead` | It is new since then, and demands an exact list in each case. |
| `TestNoAccountPassesARefusalJustAfterTheNodeIsReadyAgain`, `TestOnlyALongAnswerThatIsBeingSentTakesAPlace` | New |
| `TestCallersThatWaitForABlockKeepNoExportOut` | It is new since then, and its count of 17 is right. 16 wait aside and two in places, and the export ousts one of those. The pause of 1 s lets the ousted leave, and is shorter than their 2 s wait. It does not check what the waiting callers get. |

## Not checked

- Liars, 21 operators, the full load and a long overload. The surges hardly got the steady clients refused, so recovery from an overload was only lightly tried.
- Why a bystander waited seconds for a page while 8,000 or more readers asked at once. The crowd shared the follower's cores.
- The TypeScript and Python clients, the rollup and the order book.
- TLS, retention, buckets, full disks and changes of committee.
- Any commit after cc28de52.
