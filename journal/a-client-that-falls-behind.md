# A client that falls behind its answers

This is open. [At full size](the-cure-at-full-size.md), the busiest clients with no window never recovered from a surge of 1,050,000 tx/s. Fifty seconds later they had a million calls waiting.

We first blamed their full link, and bounded what a client keeps unsent. That changed nothing. A full link alone does not do it: among five operators, a client capped at 70 MB/s answered every call and was back in 8 s.

Their machine had about 200 MB unread in its receive queues, and under 20 MB to send. All 21 operators answer each refused call. Every 20 ms the sender's sweep walks all open calls,
under the lock that its readers need. On one machine that took 40 to 65% of the time. The sweep also took 26% of [a crowd's generator that collapsed](independent-check-8.md#the-crowd-in-a-surge).

829ac74 rests the sweep in proportion to what it visits, and holds back new calls while refusals arrive stale. These runs were on a busy machine, unchecked.

| Set-up | Before | 829ac74 |
|---|---|---|
| 21 stubs that refuse everything: time to recover | 12 s; over 16 s | Under 4 s, twice |
| Five real operators of one core: calls unanswered | 0; over 50,000 | 253,154; 160,463; 23,224 |

So it was taken back. With sweeps down to 3%, one run still stuck at 3,000 receipts a second.
We suspect the doors' budget. A loaded door allows an address 10,000 watched IDs a second and does not read a stream in debt, while the client may watch all that it has open.

## A bounded sweep, and an allowance for Watches

A sweep now stops after a fixed amount of work, and the next goes on from there. A flight rests for a sixteenth of the time since it was sent. With a million calls open, a sweep takes 1.2 ms where it took 33 (`BenchmarkSweep`).
Each connection may also watch only half of what a loaded door reads. The two were not measured apart on real operators.

These are single unchecked runs in format 1, with five operators of one core and every client at one site. The load went from 20,000 tx/s to 400,000 for 10 s, and back.

| | Without both | With both |
|---|---|---|
| Receipts in the 10 s after the surge, of 200,000 | 133,461 | 180,427 |
| p50 in those 10 s, and in the next 5 | 3,875 and 873 ms | 1,203 and 456 ms |
| Calls unanswered | 22,760 | 23,531 |

So new calls recover sooner, but **the old ones do not**. Their receipts still come at about 3,000 a second, which is under the allowance. So our guess about the doors' budget was probably wrong, and the lookups of old receipts are the next suspect.
The same surge left no call unanswered [in bundles](the-go-stream.md#on-real-operators), which take one Watch for all their calls.

## The crowd, with a generator that keeps up

To tell the generator's part from the operators', we gave the tester's crowd 27 cores of an idle machine, and offered 96,000 tx/s after a peak of 48,000. Each row is one checked run of 2717dc8.

| Clients | Ordered in the surge | From 3 s after | Unanswered | Generator late, p99 |
|---|---|---|---|---|
| With windows | 37,000, or 77% | All | None | 5 ms |
| Without | 17,000, or 35% | 85% | 62,919, so the run failed | 364 ms |

Neither broke a numbered promise. So the generator explains why nothing at all came back in the tester's runs of that file, but the crowd misses its targets without that.

## The 3,000 a second were the client's own budget

The lookups were a wrong guess too. A call that its carrier refused, and others ordered, gets its receipt from one more Watch after its expiry. The Go client paid for that from its budget, which the surge had spent.
The budget earns 1,000 a second and a tenth of the receipts, which makes 3,000 at 20,000 tx/s. The old receipts nearly stopped when the load did, and that gave it away. The Watch is now free, as in TypeScript.

These are unchecked runs of the surge to 400,000 above, on a busy machine. Only the last two of each alternated, and differed in nothing else.

| | Before | a05466d |
|---|---|---|
| Calls unanswered | 22,025; 122,067; 464,975 | 3,166; 23,082; 0; 9,181 |
| Seconds until nothing was refused, rounded up to 2 | 10; 10; 16 | 14; 14; 10; 12 |

So far fewer calls go unanswered, but recovery is no faster. The generator was 0.6 to 3 s late in every run. The calls that remain unanswered are not traced, and this has not run at full size.
