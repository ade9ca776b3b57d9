# A join keeps what the operator voted for, and is one state machine

## The problem

Release 0.7.0 [lost calls with receipts](bug-a-join-lost-calls-with-receipts.md) and [halted](bug-a-join-halted-the-network.md) in a join. Both came from [making a return cheaper](a-cheaper-return.md).
The join was a dozen fields, which the tick, agreement and the Order stage all set. Nothing said what a joiner owed the network, or when it would stop waiting.

## The rules

1. What an operator has signed a commit for stays on its disk, and it can serve it, until `retain` prunes it.
2. It offers only what it can serve.
3. It stops ordering only for a checkpoint that is on its way.

`internal/core/join` decides, from values alone. Its phases are following, searching, fetching, settling and restoring. The replica does what the phase says.

## Keeping a commit

The log has a block's segments and bodies before its commit leaves. So an operator can always order such a block again by itself, and a block that it cannot order is one that it never committed to.
Blocks up to the **pledged** height go through the ledger in every phase but restoring, and restoring waits until the ledger can do no more. After a start that height is the highest certificate in the log.

To serve a block it also needs a proof:

| It has | It does |
|---|---|
| The block's certificate, or a later one that it has ordered up to | Publishes as usual, with the reports. |
| The certificate of the checkpoint on offer, for one of its blocks | The same. It then often needs no jump. |
| No certificate | Asks the peers for the block's last entry. That proof, with its own hashes, proves the whole block. If the certificate is the block's own, the reports are kept too. |
| A hole in its last checkpoint's window, from an earlier join | Fetches that window, restores its own checkpoint, and goes on as above. |

It gives a block, or its own checkpoint, up only when all but f peers say that they lack it. That is what they say once they have pruned it. Silence is never a reason.
[A peer that is only behind](bug-voters-gave-up-blocks-on-each-others-word.md) is not enough either. [A later entry](bug-a-voter-gave-up-the-last-copy.md) has the whole rule, and the proof that it loses nothing.

## Options not taken

| Option | Why not |
|---|---|
| Jump if f+1 peers offer the checkpoint | Liars and 0.7.0 offer what they lack. It also says nothing of blocks before the window. |
| A quicker backfill | A liar that has the only copy can withhold it. |
| Log the height of each commit | It would spare a trailing operator the blocks that it never committed to. But 0.7.0 refuses an unknown record, and its logs would need the inference anyway. |
| Store the window at a join | Up to 88 bytes for each of millions of positions, on the way back to voting, and a new format. |
| Order the old blocks after the jump, on the old ledger | Two ledgers at once, and a second crash would lose the work. |
| Wait 2 s for proofs, and then jump (d2100d1f) | A cut link then made an operator give up its blocks. |
| Stop waiting for the next checkpoint | [It was worth 8 s](a-cheaper-return.md) at 400,000 calls a second. It stays, but only with a vouched checkpoint in hand, and while blocks become final. If f others die in those 2 s, the joiner must fetch what it skipped. |

## Wrong guesses

- **That ordering the log once is enough.** [A rewind needs its segments again](bug-a-lanes-restart-starved-a-replay.md).
- **That the second's pause before any offer only saved work.** It also kept a restarted lane from listing 2,000 final calls again. The lane now waits for that second, and ordering does not.

## What it costs

Five operators carried 130,000 calls a second in bundles of 8, 30 ms apart. One had two cores, and the others shared three with the client, on a busy machine.
It was killed for 5 s, at each quarter of a checkpoint's interval. Each figure is the mean of those four returns, from its start. The runs alternated, and the new side was 0.7.0 with only the join's changes, and still the wait of 2 s for proofs.

| Seconds until it | 0.7.0 | With this design |
|---|---|---|
| Serves | 2.05, 1.95, 1.52 | 1.65, 1.63, 1.53 |
| Is ready, with all its history | 4.47, 4.17, 3.47 | 4.30, 3.88, 3.75 |

That is no difference: the log is ordered while the checkpoint is fetched. Its lane went on 0.1 to 0.5 s after the log was open, where 0.7.0 took 0.1 to 0.2 s. Nothing was played at full size.

An operator that restarts while trailing first orders all that its log can supply. One that restarts within seconds of a join may restore twice. No format, message or agreed rule changed.
