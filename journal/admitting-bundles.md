# Admitting bundles

> **Partly replaced** by [Allowances](allowances.md). Its pacing of chains is gone.

## The problem

Admission refused frames by lot, the same at every operator. A lot punches holes in a chain of bundles, and all behind a hole is stuck until the horizon passes it. By then those have expired too.
A bundle also costs less than its calls would in format 1, or more if it has only one. And its ID does not bind its signatures, so no verdict may rest on the ID.

**The targets are met, or nearly, for clients with a window. They are missed widely for chains with none.** [Cutting chains](cutting-chains.md) has what came next.

## Choices

These alternatives were argued, and not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Which bundles are paced | All that have an `after` | Those whose predecessor is undecided | The header alone decides, so doors and operators agree. Pacing gives no more than the lot would. |
| The allowance | What lots would admit, earned for the connection as each bundle comes. Its usual rate goes on paying while it waits. | Usual rates, plus the advice for each connection | The advice rises when a flood ignores it, so each fresh connection would get up to 20,000 a second. The governor's sums also stay as they were. |
| Who holds the credit | The connection | Each account | One light account would stall a gateway's whole chain by chance. |
| A refusal | The door's alone, with no mark or watch | A mark, as in format 1 | The lane's gate keeps the order. A client that wants the outcome sends a Watch. |
| A flood that names a predecessor | The desk lists the full queues in its heartbeat, and doors stop checking those | A copy of the queue's length at the door | The copy would drift, and refuse a client that had done no wrong. |
| Over HTTP | `POST /v1/bundles` | Another field of `POST /v1/transactions` | The answer differs, and generated clients would lose their type. |

The costs of 1.2 for a unit, and 0.4 for a signature and for a call, are estimates, and were not fitted. A client with no usual rate that stops sending earns nothing more, so what it has waiting may expire.

## What a refusal costs

`BenchmarkBundleRefusal` times the door and the desk alone, on one core of a busy EPYC with IFMA. These are single runs, in ns for each call.

| Calls | Admission | Refusal | Ratio | Before the header was hashed once and charges were gathered |
|---|---|---|---|---|
| 256 | 535 | 13 | 0.02 | 0.03 |
| 16 | 1,638 | 138 | 0.08 | 0.11 |
| 1 | 5,088 | 1,343 | 0.26 | 0.39 |

## Overloads

Each row is one checked run of five operators with a core each, on an idle EPYC: `tidelab run --cores 1 --tick 8ms --sessions 2`, with the traffic of `collapse-surge.json`. The surge lasts 10 s, and its first 3 are left out.
The crowd has 200 makers and 2,000 retail clients on their own TLS connections. The singles are 8,000 retail clients, with makers at 2%. "No window" is `--ignore-advice`.

The peak is what was offered for 3 s before the surge, and was not searched for. In a ramp, the sessions held 48,000 and not 56,000, the crowd 16,000 and not 22,000, and the singles 18,000.

| Clients | Peak | Offered | Ordered | From 3 s after |
|---|---|---|---|---|
| Sessions | 60,000 | 120,000 | 53,300 | All |
| Sessions | 60,000 | 300,000 | 68,100 | All |
| Sessions, no window | 60,000 | 120,000 | 8,000 | 88% |
| Crowd | 26,000 | 52,000 | 23,500 | All |
| Crowd, no window | 26,000 | 52,000 | 1,200 | None, and 401,000 calls had no outcome |
| Singles, no window | 10,000 | 25,000 | 6,800 | 65%. 68,000 had no outcome, and **541 broke promise 4** |

A step from 7,500 to 51,000 a second lost nothing. Five times the peak with no window was not run.

## Why chains with no window collapse

Traces on a machine with IFMA, which holds about 140,000, showed this:

1. Bundles are cheap to check, so doors are not late at a surge's start. Shedding begins after about 1 s of admitting twice the capacity.
2. Pacing spares no check until a queue is full. So the lag passes 2 s, and every chain's first bundle expires at about the same time.
3. A dead chain is still sent for 2.5 s, and then needs a proof for each bundle. Those kept the operators' cores full with no trading at all.

One early run of sessions broke promise 4 for 132 bundles, while the watermark trailed by only 2.3 s. The guess is that operators had listed them at very different times, and their batch stayed open. The governor does not see that wait.
In a traced run of the crowd, the feed trailed by 1 s at most, but the generator fell 6 s behind. In another it was 2 s behind, with 38% of its time in writes to sockets. So the rows of crowds with no window partly measure the generator.

## What each change gained

| Change | Before | After |
|---|---|---|
| A client asks other nodes only about a chain's first bundle, and counts a short Watch as ten IDs | 10,000 Watch frames a second at a door. The two busiest streams were in debt, and unread for 8 s. | Under 1,700, and no debt |
| It seeks proofs a heartbeat at a time | Sessions with no window: proofs 7.9 s late, 11,400 calls with no outcome, and 32% ordered afterwards | 3.9 s, none, and 88%. The crowd did not gain. |

## What failed

**Cutting whole chains at the door.** Each chain kept the lot of its first bundle, and a door that was behind refused the worst unchecked. These are single unchecked runs at 250,000 offered, before the two changes above.

| Variant | No window | With a window |
|---|---|---|
| Pacing alone, as chosen | 5,100 | 119,000 |
| Cut by how much of its life a bundle had lost | 6,600 | 111,000 |
| The same, and the governor counts that as a wait at the door | 10,000 | 142,000 |
| Cut once the socket has been behind for 100 ms | 3,400 | 145,000 |
| Always by the chain's lot, in place of pacing | 38,600 | 124,000 |
| The same, with one chance for all known accounts, and no memory of cuts | 31,300 | Not run |

Runs with a window differ by about as much without any change. Operators that remembered their cuts cut different chains, and seem to have fetched twice what they checked. A lot for a chain also spoils the sample from which accounts' rates are measured.
The wrong guess was that a bundle's expiry shows how long it lay in the socket. Clients add their round trip to its life, and a backlog lengthens that.

Lots by chain did best with no window. They deserve another try, once shedding begins sooner and a dead chain costs one proof.
