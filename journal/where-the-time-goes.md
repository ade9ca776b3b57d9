# Where the time goes

This entry has a table for the burst at full size before the speed work, and one after each large change.

## The question for many machines

One machine gives each of 21 operators one core, so it cannot show a serial stage that fills beside idle cores, or machines that differ. On 21 machines of 8 cores, how does the wait divide, what are the machines doing meanwhile, and which are last? After each change: does the step hold there, healthy and with five dead, and what fills next on the way to 1,000,000?
