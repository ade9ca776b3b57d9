# The lab's load and links

## The problem

One 32-core machine must hold 21 operators, 20,000 tx/s and a world's worth of delay, and its kernel has no netem.
The same traffic must also split over many generators for runs on real machines. Whatever the lab costs or gets
wrong shows up in the product's figures.

All numbers below are from single runs on a 32-core virtual machine that other work kept 15% to 45% busy.

## Links

| Option | Cost | Verdict |
|---|---|---|
| A proxy process for each link | Two more system calls and a wake-up for every write | Not built |
| The dialler delays both directions | A pump goroutine and a copy for every read | Not built |
| Each end delays its own writes, through a few pacer goroutines that never block | 6.8 us for each frame and operator, 5.7 of it the write itself | Chosen |

The first two were ruled out by counting: `world.json` makes 3,300 frames a second, each for 21 operators, before any
traffic between operators. The chosen way's figure is from a profile of the generator: 57,735 frames, 8.3 s in the
pacers. An earlier commit message says 11 us; that was a guess at the number of writes.

Its price is that bytes in flight die or freeze with their sender, and that an operator's CPU figure includes its pacer.
Conditions are a function of the workload and the clock, so there is no control channel that could itself be late.

## One schedule, however it is split

Giving each generator a k-th of the rate is simpler, but a probe's two halves come from different sites, a maker must
stay in one place, and a split run would not be the same experiment. So every generator derives the whole schedule and
keeps its part. That costs 0.32 us for each transaction of the whole run (`BenchmarkForeignTraffic`), or 13% of a core
at 400,000 tx/s, and a test shows that the parts add up to the whole.

Makers fill Poisson arrivals rather than running their own timers: an arrival replaces a quote that is due, or else opens
one. The rate and the pulses are then exact, and a cancel waits for the next arrival.

## What a generator costs

| Run | Generator's CPU | Late, p99 |
|---|---|---|
| 21 operators, 8 sites, 20,000 tx/s | about 2 cores | 19 ms; 58 ms on a busier machine |
| 5 operators, 8 sites, 60,000 tx/s, 8 threads | 66 us a transaction, 44% of it signing | 3.6 ms |
| 21 operators, 1 site, 59,000 tx/s, 8 threads | 73 us a transaction, with retries | 103 ms |

In the last run the operators took the rest of the machine and fell behind, so it bounds the generator's CPU and says
little about its punctuality. Signing took 24 us here, twice the figure for an idle core.

Lateness on a full machine is partly the collector: with 32 threads its pauses were 5 to 13 ms and its mark phases 36 to
68 ms, every 2 to 3 s. Between collections p99 was still 8 to 12 ms. Lowering the operators' priority was tried once, but
other load changed too much between the two runs to tell, so it is not done. Lateness counts against the wait, never for it.

## Choosing leaders

The first ranking was by mean round trip. Quorums ignore the farthest operators, so it was replaced by a model of the
reports, the proposal and both rounds of votes. On the world map that gives Oregon 314 ms, Frankfurt 315, Virginia 316,
London 322, Singapore 336, Tokyo 369, Sydney 412 and São Paulo 426: the same order as the agreement simulation.
