# An unpaid call held the horizon beside a dead operator

A model found this in [the independent check of 0.7.0](independent-check-of-0-7-0.md). It needs [passes](passes.md), so no release had it. Nothing was lost or wrongly answered.

## How it showed

Five operators had passes, a flood that sent each of them other calls, and a liar whose lane was out. Some holders' proofs of never took 30 s, and the bundles behind those holes waited as long, while other calls were ordered. The machine was starved, which at first seemed to explain it. But the record showed that all five operators had been sent those bundles in time.

One dead operator and a stranger with 200 calls a second were enough to repeat it.

## The cause

A pending call holds [the horizon](../docs/protocol.md#the-horizon) while more than f lanes have listed it, *or still could*. A dead lane still could, for 120 s. Without passes that costs nothing, since the others relay the call and it is ordered.

With passes they relay what f or fewer list only if something pays. The design had counted listers alone. So with f lanes absent, any call that one operator admitted and the rest declined could neither be ordered nor die. No later ID could get a proof of never. Among 21, five listers and one dead operator would do the same.

## The fix

The sweep at each checkpoint now lists such a call whoever pays. It counts the lanes that trail by over 2 s with the listers, for a call that expires before the next checkpoint.

The free part's bound holds as before. Within f faults, more than f listers and absent lanes include an honest lister, which paid from its own share. With f liars *and* one more lane absent, the liars' spam holds the horizon too, and is then ordered.

To change the horizon's rule was the other way. But an absent lane may be honest and have the call, and promise 4 rests on waiting for it.

| Five real operators with passes, and a stranger's flood | Proof of never, after the expiry |
|---|---|
| Just after a flood of 6 s, all up | 1.4 s |
| The same, one dead | 12 s, and with the fix 0.4 s |
| During the flood, one dead | None in 55 s, and with the fix 0.1 s |

Each figure is one run on a busy machine. The last row is `TestUnpaidCallsBesideADeadOperatorHoldUpNoProofOfNever`.

## What is left

A lane counts as absent only after 2 s, and a checkpoint comes every 2 s. So just after a death, or for a call that lives under 2 s, a proof can come a few seconds late.
