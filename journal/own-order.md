# A cancel that overtook its own order

> **Replaced** by [Nodes keep no order for format 1](no-order-in-nodes.md).

## The problem

With a cancel sent 50 ms after its order and three 300 ms drops of the trader's line, the Go client put the cancel first 21 times in 700, with no error.
Each connection had a queue that was emptied when it broke. A sweep sent the lost frames again, 100 every 20 ms, while new ones left at once.

## Options

| Option | |
|---|---|
| Hold a transaction until the one before has its receipt | Always right, but one transaction for each wait. Not built. |
| Keep the queues, and refill one when it reconnects | A queue that drops old frames when it is slow reorders too, and one that does not has no bound. Not built. |
| **One queue of open frames, and a cursor for each connection** | Kept. Order holds by construction, and a slow connection skips what has ended. |

Forwarded frames move the same way: a node that is handed one gets all older open ones first.

## The cursor was not enough

It passed every test against stand-in operators. Five real operators then showed this, in cancels that came first, of 700. Each figure is one run, on a busy machine.

| Client | To all | Forwarded | Two relays |
|---|---|---|---|
| Before | 53, 39 | 22, 27 | 25, 26 |
| With the cursor | 20, 29, 30, 30 | 0, 0 | 0, 0 |
| And waiting for all but f connections | 0 in each of six runs | unchanged code | unchanged code |

The signed reports gave the cause. Connections came back up to hundreds of milliseconds apart. The one or two operators that were first listed the backlog in order.
The others relayed it from them, and listed each of those cancels about 20 ms before its order. A new connection's first 64 transactions go to peers as references, whose bodies
are fetched only after a grace of 15 ms, and an operator relays whatever is complete without waiting for what the lane listed before.

So the client now redials all operators when the first is back, and writes once all but f are, or after a second. That also keeps the first from seeing the backlog early.
The root is in relaying, and stays: a client that reaches only a few operators can still be reordered by honest ones. Relaying each lane in its own order was meant to end that. It made it rare, and [the wait stays](quiet-clients.md#the-wait-after-an-outage).

My wrong guess was that order on every connection is order in every honest report.

## Refusals that the caller never sees

The refusal of a copy is hidden if an earlier copy may have been admitted. After a blackout that let a new cancel pass an order whose copy had been refused as `behind`.
Such an operator now gets nothing until its heartbeat says that it is ready, and then everything from the oldest. Meanwhile it counts as refusing, so callers get a quick answer and no backlog builds.

## Cost

56,000 single sends at 70,000 a second to 21 connections that discard their writes, three runs each, at a load of 55 on 32 cores:

| | Processor time a send | `Send`, median | `Send`, p99 | `Send`, longest |
|---|---|---|---|---|
| Before | 36 to 46 µs | 3.9 to 4.4 µs | 54 to 64 µs | 21 to 35 ms |
| After | 34 to 48 µs | 2.5 to 3.4 µs | 206 to 270 µs | 8 to 12 ms |

The sweep now stops at the first frame that is too new to need anything, and the writers share the client's lock, which probably explains the last two columns.

Two brakes are gone, and neither loss was measured under overload. A congested connection no longer drops frames after 500 ms, so they wait until they end or expire.
And a new connection got its backlog as fast as it could carry it, since a pace below the sender's own rate would never let it catch up. It now has [a pace above that](quiet-clients.md#cost).

## Operators that changed the order

The test of hung doors failed now and then: 3 runs of 42 on a busy machine. We read every lane's stamps after each.
The client had reached one operator, whose lane was in order. The other four listed a few calls in one instant, all in the same wrong order.

That was the **sweep**. While a door hangs, relays wait 100 ms, so a checkpoint finds a client's calls still waiting. The sweep listed them at once,
in the order of the ledger's slots and from a place that rotated. We had suspected the rotation. The slots were in no order to begin with.

Reading for the same kind of fault found four more. A relay that was refused for room or budget left its line, and later ones passed it. A full line let runs go unordered.
A relay could be stamped 15 ms early, or 100 ms. And a refused frame was listed as it came if f+1 lanes had it.

### Why the order now holds

Say that a client calls A and then B. Call a lane **sound** if it lists A before B, or A had its position before the lane listed B. An operator lists B in one of these ways.

| Way | Why the lane stays sound, if all were so far |
|---|---|
| From a door | Every connection carries A first unless A has ended, and the merge keeps a connection's order. That holds for each door alone, so also for one that hangs, dies or wakes. |
| At the head of another lane's line | That lane has A earlier, so A was ahead in the line. Nothing passes a head that is still being tried. |
| At the head of the line of what f+1 lanes list | Whoever lists B has listed A, so A got there first. Lanes may frame the two differently, so this line moves only after 600 ms, or while another is refused. |
| In a sweep | It sorts by the (f+1)-th lowest stamp, and then the lonely by their lowest. Each is lower for A. It waits for A's body and check. |
| In a restart of the lane | It lists the old chain again, in order. |

So no report disputes the pair, and promise 6 gives A the lower position. The argument needs no clock, and nothing about whom the client reached.
It fails if an operator lies, refuses A, or gives A up. A line gives up after 1.8 s and a sweep after 600 ms, since a lister may die with the only body. An operator that is catching up, or has 65,536 runs in a line, skips some.

Promise 7 needed only that no relay or sweep is stamped before it was heard of. Both now wait for the doors' horizon, with no allowance.

In the simulator, a client that loses and regains operators at random under hung doors had no pair disputed by any lane in 200 seeds, at n = 5 and 9. Four such seeds are a test, and two of them failed before.

### A second cause

With that mended the real test passed 195 times, and then failed twice in 110 at a load average over 200. We logged the client's refusals, and paused the cores at random.
Every run with a disputed pair had `busy` from a door, at **130 transactions a second**. One starved batch had set the door's cost of a check, so a few frames looked like 40 ms of work, and the cutback then refused more by lot.
A door now refuses no trickle. The test then passed 199 times in a row, half of them in Chromium, though at a lower load, of 50 to 200. At 500, three of 11 runs timed out.

## Overload

Five operators with one core each, and a crowd of 240 makers. `tidelab` counts each transaction that passed an earlier one, so one that is 3 s late counts hundreds of times.
We sorted the count by what had become of the earlier one.

| What happened to it | Share, in six runs before | Cure |
|---|---|---|
| It was first listed over 2.5 s after it was sent. Mostly it was refused, and admitted when it was sent again. | 24% to 83% | Tried in 647f024, and removed: clients did not send it again to an operator that had refused it and had had later calls. |
| Most refused it, and one or two admitted it. The rest relayed it up to a second later. | The rest | None. In most of these the client had been told that it was refused. |

| Run | Before | With 647f024 | Of those, over 2.5 s late |
|---|---|---|---|
| 35,000 tx/s. One operator loses power, and a second pauses for 3 s. | 58,921 | 4,845 | 48,642 and 0 |
| 84,000 tx/s, about twice what they carry | 317,652 | 212,982 | 104,576 and 63,746 |

These are single runs, on a machine whose speed varied twofold from run to run, so **they prove little**. With that change an earlier run of the first row had 94,837.
Receipts rose from 340,687 to 439,367 in the first row, and fell from 607,209 to 448,624 in the second.

Then a blackout at 150,000 tx/s left 59,489 transactions with neither a receipt nor a refusal, where an earlier run had none. We did not trace it, and its generator was 5 s late.
But the rule allows it: three of five refuse and get no other copy, and the connections to the other two are so far behind that the transaction expires unwritten.
Silence is worse than an exception that is documented, so the rule went. Another try should end such a transaction with its refusal. **So an overload still reorders a client's calls.**

### Holding a stream behind its refused frame

We built this in 334b39a, and removed it. After a refusal for a reason of its own, an operator held the stream's later frames until it had relayed all that its peers listed up to 200 ms later.
Real runs were too noisy to judge it, so these are simulated: nine operators, a call every 10 ms, three seeds, and 1,200 to 1,800 ordered calls in each row.

| Who refuses | Calls that passed an earlier one | With the hold | Mean wait, ms |
|---|---|---|---|
| Seven, each a random half | 195 | 0 | 372 to 387 |
| Each for 700 ms in turn | 20 | 0 | 376 to 388 |
| All, by one lot but at different levels | 523 | 404 | 372 to 602 |
| All, each a random half | 594 | 759 | 380 to 657 |
| All for 700 ms, within 300 ms of each other | 52 | 152 | 371 to 434 |

It is a cure only while some operator refuses nothing. In an overload all hold, so each lists late what the others are waiting for, and every cancel pays 250 ms.

| Not built | Why |
|---|---|
| Refuse a stream until its client has heard, and sent all again | Exact. But at half admitted, a maker gets in about one frame for each round trip. |
| Refuse a stream for a time | The last frame refused and the first admitted are neighbours again. |
| Tell peers what is admitted, and list a hop later | It should work, for frames that every door has named. It needs a new message for each frame, when links are fullest. |

## The example book

A nonce must stay spent for ever, because a replacement can be signed at any later time. Forgetting it at its expiry is bounded but wrong, and keeping all is right but unbounded.
The book keeps each account's 128 highest and counts all below them as spent. It never forgets an account, and refuses new ones past 10,000.
