# A valve that earns its steps

**Problem.** [The valve](order-valve.md) allowed 10,000 costly steps a second at any rate. Honest clients whose routes differ make cycles, and those grow faster than the rate.
With each client up to 20 ms further from each site, the valve was open for 66% of the crowd's units at 1,000,000 calls a second, with no fault.

These are the steps that a valve which never opens is charged, in `BenchmarkCrowd`:

| Traffic | Steps a unit | A second |
|---|---|---|
| Eight exact sites, or routes within 5 ms, at 1,000,000 | 0 | 0 |
| Routes within 20 ms, at 400,000 | 0.014 | 1,700 |
| At 1,000,000 | 0.29 | 77,000 |
| At 2,000,000 | 1.18 | 520,000 |

**Choice.** From edition 8, each output takes two steps off the debt (dd962503). That count comes from the rule alone, whatever the index's shape.

- **The debt may go below zero,** since a cycle's steps come before its outputs, and one block at 2,000,000 has more steps than the 4,000 that open the valve. That keeps the state at one number, and the snapshot at its version. Only edition 8 writes a negative one.
- **Credit fades in 250 ms.** Otherwise a quiet hour would buy a liar a stall of the order.
- **The floor never falls within a stage.** What a walk remembers of an entry holds only while edges leave.
- **An output that f lanes lack earns nothing while the valve is open** (7ca18f79). Without that, backlogs with six or eight silent lanes cost 15 to 55% more than with a fixed budget, just when the order has least to spare.

| Not built | Why |
|---|---|
| A fixed budget of 600,000 steps | That is over half a core for any liar to take, on the smallest network too |
| Earn only while the valve is shut | One attack would leave it open for good on a healthy network at 2,000,000 |
| Charge a step by its blockers | Counting them all is the cost that is to be avoided |

**Result.** The valve stays shut with routes within 20 ms at 400,000, 1,000,000 and 2,000,000, and with five dead and 0.1% loss at 1,000,000, where it was open for 99% of units.
There 20% of units are forced out of a cycle, and the longest wait is 238 ms against 225. The stage was no slower in any of these.

Tilt is from `go run ./lab/races -rate R -races 350 -v -run '(one-frankfurt|five-spread)/calm'`, with single transactions and one seed. Each cell has the longest lead overturned, and the share won of races led by under 2 ms.

| | 20,000 | 1,000,000 | 1,000,000, with the fixed budget |
|---|---|---|---|
| One liar, worst attack | 2.1 ms, 46% | 2.1 ms, 30% | 3.2 ms, 90% |
| Five liars who only scramble | 0 | 0 | 0.3 ms, 24% |
| Five liars, worst attack | 65 ms, 100% | 65 ms, 100% | 65 ms, 100% |

## What it costs

**Liars can use the steps too.** Five liars' rings at 1,000,000 first cost 50 µs a transaction, against 6. Far down a weighed path thousands of blockers are infinite, and each step met them all to find the lowest key.
The search now leaves out higher keys (1b3cbb98), and that takes 9 µs. A first search near the root's key gained nothing more. So this attack, and one liar's pump (10 µs against 6.5), cost half as much again as under edition 7, until [a search kept several edges](several-edges-at-once.md).

**No budget holds at every rate.** In a small test with one site's clients alone, each unit on a route of its own, the valve stays shut at 180,000 units a second and opens at 400,000.

## The cut's cap

A cut stopped at 32,768 calls of a lane, which is 1,600,000 a second at a tick of 20 ms, and less whenever blocks are late. The order's work goes by units, so edition 8 keeps that cap on units and allows 131,072 calls.
The cap both forbids more and excuses less, so all must agree on it. It goes by the parent's edition, since the child's own depends on its view at a seam.
