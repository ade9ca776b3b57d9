# Five seconds of doubt

## How I knew

On 21 machines the first five seconds of every run were 65 ms slower at p50, and then the wait fell in one step. I had been leaving them out as warm-up. But slow start and
cold caches do not end in a step, so I looked for a constant of five seconds.

A leader that sees more than f voters fetch a lane takes only what a quorum acknowledges of it, which defeats a liar who sends its lane to the leader alone. That costs a network delay, and lasted 5 s.
A log line at the leader showed five to nine honest lanes held in the first second of load, and up to five in later seconds. The likely cause is that a client's first frames reach
operators at uneven times, so that segments wait for them. I did not confirm that. The lab's own links have no slow start, and on one machine it did not happen.

## Options

21 machines with five cores for each operator, 6 s at 75,000 tx/s from idle. These are the generators' figures. The variants were switches in a scratch copy, and have no commit.

| Hold | p50, ms | p99 | |
|---|---|---|---|
| 5 s | 492; 509; 504; 516 | 568; 625; 654; 676 | |
| None | 448 | 627 | One liar could make voters fetch for every block. |
| 5 s, but 250 ms if more than f lanes stall in one second | 447 | 573 | Lanes that stall one at a time still add up. Liars could shorten their own holds by getting one honest lane held. |
| **250 ms, and four times longer at each relapse** | 445; 444; 457 | 649; 628; 692 | Kept (84a5a90). One more run started late, and is void. |

So p50 gains about 55 ms for the five seconds after a stall. p99 gains nothing, because the stall itself sets it. A liar that stalls voters whenever it may now does so every 16 s in place of every 5.
One that waits out each relapse can do so about every 2 s. Either is over 1% of the time, so I expect the same p99; that liar was not played.

## A client that floods only the leader

A leader whose lane floods is blamed, so in principle a client could depose an honest one by sending to it alone. I played that on one 32-core machine: nine operators on the world map at 10,000 tx/s,
and a `subset_send` to the leader only, 10 s at each rate. In four runs at d14f68b the leader kept its seat and nothing was refused. The others' waits rose, as they did in 0.2.0:

| Sent to the leader alone, tx/s | p50, ms | p99, ms |
|---|---|---|
| None | 463 to 468 | 563 to 575 |
| 20,000 | 592 to 610 | 694 to 715 |
| 40,000 | 645 to 674 | 709 to 756 |
| 70,000 | 1,001 to 1,532 | 1,520 to 2,302 |

The last row mostly measures the generator, which was 0.8 to 1.6 s late. That of 0.2.0 was less late in most runs, but profiles of the two were alike. The flood is one transaction to a `Send`,
and the client's sweep, which visits every open batch each 20 ms under its lock, then took most of a core. A harder flood needs generators of its own, and was not played.

## A wrong guess

I expected this to explain why 400,000 tx/s had been 70 ms slower than 150,000 on busier hosts. In these runs few lanes were held at that rate, and p50 was 455 to 459 ms either way, but for one run.
There p99 was 0.6 to 1.2 s with either rule, and one run of the new rule refused 179,000. All of it came in the first six seconds of the burst, while the heap grew from 1.6 to 3.6 GB and the log's
cache filled: [memory never touched before](machine-tuning.md). The burst began only 12 s after the load. With eight cores and a longer lead-in it does not show.
