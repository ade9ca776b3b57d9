# Testing allowances and cheap holes

A model that wrote neither tried to get wrong answers from [allowances](allowances.md) and [cheap holes](cheap-holes.md), and to make trouble last. It got no wrong answer, and found five ways to cost steady traders their calls.

## Method

Five real operators and a follower ran on loopback, some runs behind proxies that delayed, refused or lied. Steady traders used Streams in Go, TypeScript, Python and the Go client of 0.6.0, and every tenth send was a cancel. Floods used the bare wire format. Afterwards each outcome was checked against the feed: one for each send, the true position, no position for what was not sent or never, the Stream's order, and each cancel after its order.

## What was mended

| Find | Cause | Mend |
|---|---|---|
| A client that connected again for each large bundle passed any budget: 65,000 a second got through 13,000. | A new meter admits one frame of any weight, which does not shrink with the share. | All such loans together get an eighth of the budget. |
| Short-lived connections of small urgent bundles got seven times the budget, in a unit test. | A cancel has 16 times the chance, but a busy connection was counted for only its allowance. | Those lots count as a light connection's do. |
| A refusal of 100 ms cost a follower's client 1.2 to 1.7 s. | The follower neither sent a shed bundle again nor told its owner. | It passes the refusal back. A client of 0.6.0 gains nothing. |
| A flood at a follower held back its steady clients. | Its door admits a little over its allowance upstream, and its client held back whatever came next. | Light and steady connections go first. |
| Steady clients of 0.6.0 lost half of their calls once the share was under 8 a second. | They take such advice as a share to drop. Operators of 0.6.0 never gave it. | The advice is at least 8. |

The table gives the share of a steady Stream's calls that were ordered during a flood of 10 s. It has three alternating runs on a quiet machine, before and after the first four mends. The operators shared two cores, and the clients and the follower two more.

| Flood | Trader | Before | After |
|---|---|---|---|
| Chains that ignore their allowances | Direct | 78, 100, 100 | 100, 100, 100 |
| A new connection for each 1,024 calls | Direct | 58, 85, 100 | 100, 100, 100 |
| The same | At the follower | 37, 36, 35 | 84, 69, 77 |
| Short-lived connections, all urgent, fresh keys | Direct | 34, 49, 43 | **64, 63, 72** |
| Payloads of 4,000 bytes | Direct | 79, 100, 100 | 100, 100, 100 |
| The same | At the follower | 63, 59, 55 | **52, 45, 39** |
| Chains, through the follower | At the follower | 88, 88, 88 | 99, 93, 92 |
| All urgent, through the follower | At the follower | 31, 43, 44 | **57, 57, 72** |

After the mends, direct traders lost no cancel in those floods, and had all their calls ordered from 3 s after each. The trader at the follower had 88 to 100% then. The follower shared its cores with the flood, so starvation may explain its rows. That was not ruled out.

## What held

- One lying door that gave an allowance of 0.01, confirmed what it dropped, refused what it passed on, or stayed silent cost no client a call. With a hole at the other four, it added nothing to the hole's cost.
- An overload with an operator killed and restarted gave no wrong answer on operators of 0.6.0, or on a network of both releases.
- When three of five were killed in a flood, all calls were ordered from about 3 s after the feed moved again. That is one run. The restart itself took 5 s.
- `streams-under-faults` held with the first, third and fourth mends, on a starved machine. One rule on lateness broke, which it excuses.

These were only read, and not played:

- The median keeps f liars' wishes from moving the budget out of the honest ones' range.
- The new tables are bounded by the count of connections or of grants.
- A level never gives a cancel no chance, and an operator that is shut is unready, which holds takers. A taker does not wait for a cancel that loses its lot.

## What is left

- **Receipts can be late after an overload.** At 21 operators, two of twelve generators got receipts for calls of the overload 6 to 13 s after sending them. Operator 13 joined from a checkpoint just then. Five operators with a pause and a restart did not show it.
- **A new network of both releases makes no first block.** That was so before allowances too. Upgrading a running network works.
- **A socket that stays full counts as a wait of 250 ms at the door,** and its client can bring that about. Two tries to begin a limit in that way failed.
- A client that forwards can be cut to a newcomer's share by its one operator, in a real overload.
- Not played: lying operators' wishes and slow leaders, splits, blackouts, moves between separate doors in an overload, and floods in format 1.
