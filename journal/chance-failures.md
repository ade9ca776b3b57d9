# Tests that failed by chance

## The problem

CI failed on a client test that had always passed here. Running 32 copies of its binary on eight cores made it fail once in 80 runs. So every package that uses real time was run that way, and on two cores.

## Options

| Option | |
|---|---|
| Run it again, or retry in CI | No. The test might have been right. |
| Longer limits | No. They would have hidden the causes. |
| **Find the premise that the test never made sure of** | Kept. Each changed test was then reviewed apart, and those named below, but for the fuzz target, were shown to fail when the product is broken. |

## What was found

In each case the test was wrong, and the product right.

| Test | Failed | It assumed | Commit |
|---|---|---|---|
| A later receipt exposes a withheld one | 78 of 6,400 | That a frame sent to one operator is ordered before the next, which goes to all | 0094138 |
| The same (five more had the premise) | 63 of 12,800 | That the client keeps its source, though a slow first round trip makes it move | 472adc0 |
| The gateway's fuzz target | 3 of 24 | That a goroutine starts before the target does | 192d1ab |
| Advice goes only to streams that ask | 1 of 96 | That its burst comes in the first second | 8831767 |
| A wrong clock, in TypeScript | 1 of 22 | That `connect` waits for 2f+1 operators | d0492d3 |
| A cancel beats a later taker | 2 of 12 on two cores | That 21 operators fit in two cores at a tick of 20 ms. They need five | b4e125d |

The last still fails 2 runs in 90 on two cores shared with another package, with `busy`. Curing that needs virtual time or fewer operators.

## Wrong guesses

I took the first cause for the only one, and 6,400 more runs showed the second. And a longer tick alone made the last test useless: a broken order passed it every time, until
the pause between the cancel and the taker went too. Only breaking the product on purpose showed that.
