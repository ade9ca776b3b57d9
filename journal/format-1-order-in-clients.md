# Format 1's order is kept by the client alone

This replaces the client's part of [own order](own-order.md), [the order through a restart](own-order-through-a-restart.md), [resending out of turn](bug-w1-resent-out-of-turn.md) and the entries on Release.

## The problem

In 0.6.0 a client pipelined format 1, and nodes held a connection's later calls behind a refused one until the client released it. An operator that had refused a call could not tell a liar's relay of the next call from a peer at which the first had been released. So one liar could put a cancel before its order (`TestALiarBringsNoCallAheadOfOneThatSomeOperatorsRefused`), and so could a split, through a follower. The client only marked the swap afterwards.

## Options

| Option | Verdict |
|---|---|
| Keep the holds, and mend the next case | Three rounds did that. The liar's case has no cure in it. |
| Pipeline, and only mark swaps | With nodes that hold nothing, 9 of 16 seeds of that test swap. It remains as `Unordered`. |
| Have `Sign` make chained bundles | The predecessor is fixed at `Sign` and the order at `Send`, so a call that is never sent blocks the next. Not built. |
| Wait in line, and pipeline what is too fast | Released programs would keep their rate, but the order would fail just when a program is busiest. Not built. |
| **Send an account's next call once the last is decided** | Chosen. 0 of 16 seeds swap. It rests only on "what is sent after a position is final comes after it". |

The cost is one call for each receipt. In that test a trader offers about 375 calls in 5 s, with a life of 11 s. With links of 1 ms, 250 to 375 get receipts, with 10 ms 145 to 192, and with 60 ms 38 to 66. The rest end as not sent, and name Streams.

## When a turn ends

| Case | Decision |
|---|---|
| The caller is told "refused" or "unknown", or stops waiting | The call may still be ordered, so the turn goes on, in a sequel with no caller. |
| Nodes give no proof, having pruned, or being one relay | The turn ends once the feed has run for `Patience` and `LanePatience` past the expiry. The horizon has then decided it one way or the other. So one lost call can block its account for 130 s behind a relay that gives no proofs. |
| A refusal as busy, behind or over the rate | Its proof of never is 12 s away, and the cancel behind it would expire. So it is sent again each second, but only while a call waits. f+1 nodes are asked about it too, since one may have admitted it while the rest go on refusing. A crowd of lone calls costs an overloaded network nothing more. |
| The same ID again | It shares the turn, or a resend would wait for itself. A badly signed copy frees nothing that a good one holds. |
| Bytes that have expired | They only ask, and a bulk resend must not queue. Within 1 s of the expiry an operator may still admit them, so they keep their place. |
| An expiry beyond the cap | It frees the turn, though a liar could send it once it is valid. Otherwise one slip would block the account for hours. The client first judged that by the nodes' clocks, so a relay could free any turn by claiming an earlier time. It now goes by its own clock too. |

Two cases still rest on more than receipts. A relay that lies about the feed's time through a stall of over 130 s ends a turn early. And before edition 8, a call that one lane has listed has no horizon.

## Too fast

A limit by count alone fails both ways: 64 calls are 19 s at 300 ms a receipt, and a fraction of a second on one machine. So the client keeps the pace of its recent turns, and refuses a call that would wait for over half of its life. With the whole life, a sender that is always too fast would fill the line until each call left just as it expired, and then wait for its proof. The pace starts at zero, so that a first burst is not refused on a guess. After the first receipt of 300 ms, under 150 of a burst of 1,000 are left.

The refusal is the call's outcome, and not `Send`'s error, since a batch can have several accounts.

## Strangers

`ForStrangers` implies `Unordered`. A follower does not know whose call is whose: anyone can send an old copy in an account's name, and a call that is lost would hold up the rest. The trader's own client keeps its order through any relay. Doors forward without this client, and the gateway uses Streams.

`OutOfOrder` keeps 0.6.0's meaning under `Unordered`. By default it is never set, since accounts that do not wait for each other would set it all the time.

## A wrong guess

With one horizon, an unanswered call could seek its proof at its expiry, as a bundle does. After a stall, nodes were then asked about 18,590 IDs for 1,000 calls. So it still waits 5 s, unless a call waits behind it.

## A Send that does not fit

Go split a large `Send`, which then was not atomic. It now refuses, as the other clients do. The error matches `ErrNotSent`, which is true, so that a program which knows only three outcomes is not told "unknown". Gathering, resends and `SendAfter` never split a `Send`, and the gateway's copies fit by their own limit.

## Outside checks

Checks that pipeline format 1 from one account through a default Go client now get most calls back as not sent. Their load programs need `Unordered: true`. The recorded run under eleven faults holds unchanged: 4,375 format 1 receipts with no swap, 67 proofs of never, and 11,688 calls not sent, none of which has a position. Its rules on time count from `Send`, so they report the calls that waited in line.

Through five restarts of all operators, eight accounts that offered 3,000 calls a second got 377 receipts and no swap. With `Unordered` they got 92,492, and 16,937 of those came behind a later call. A check of 700 orders and cancels on one account, at 200 calls a second, now has 624 pairs without both receipts, and holds only with `Unordered`.
