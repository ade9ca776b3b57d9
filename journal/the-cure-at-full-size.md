# The cure for the collapse, at full size

## The question

On one machine, five operators of one core now come back within seconds of a surge, a death or a liar. That cannot show whether 21 do.
There the processor fills first. At full size the serial voter fills while cores are idle, each refusal is answered by 21 operators, and lookups
and broken frames took a part that they never took among five. Twenty-one operators at 400,000 tx/s need about 120 cores, and their clients as many.

So: on the set-up on which 5c5849b collapsed, do a surge, five deaths and five liars keep every promise, recover, and carry what 87afc58 did?
That is 21 operators and 16 generators of 8 cores each. Fewer operators would not ask it, and the earlier figures are for these generators.

## The second question

The first runs left three things that only this size showed: a surge from clients with no window, which filled the lanes' cap and one client's link;
a slow return after a blackout; and honest leaders deposed when liars' lanes came back. Each has a fix that was tested only on a model or on five operators,
and the replica, the pool and the ledger have been reshaped since. Do the fixes work at 21, and do the three runs still hold?
