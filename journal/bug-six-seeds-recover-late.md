# Six simulated surges recovered late (partly open)

Model testers found them. Each fails at 5e0f9c8c, and its trace was read there. A seed moves with any change of timing, so each story was also played with eight draws of its randomness, once [the limit on the backlog](one-limit-on-the-backlog.md) was in.

| Seeds | What the trace shows | Draws that fail now |
|---|---|---|
| 131001430, 131001462, 132005458, 132007439 | A quorum of doors is open again, but for 2 to 4 s more Streams send nothing, since earlier calls of the surge are overdue. Those then expire. | 0 of 32 |
| 97007320 | Doors go on refusing for 3 s after the lag has first gone. | 0 of 8 |
| 21001139 | The quorum needs operators that must join first. | 3 of 8 |

Which change helped the first five was not isolated. **The first kind is not gone:** seed 88101941 shows it at 5a0fb3e5, as one of 4,000 fresh seeds.

Seed 772001458 with `--seams` shows a fourth kind at db567dc0. One block outputs 15,000 calls of a surge, and storing it holds each simulated core for 1.9 s, since jobs there are not preempted.

## Several joiners

Six of nine operators start at once, on cores 40 times slower than real ones. A joiner has its checkpoint after 1 to 2 s, and then needs over 2.5 s for the 37 blocks beyond it. Its core is full all the while:

- A quarter to a third goes to reading and checking clients' frames, which it refuses.
- Over half goes to reading peers, behind a queue of up to 1,600 messages.
- Of that, about 0.5 s is second copies of segments, and 0.1 to 0.6 s is segments from before the checkpoint.

`TestReceiptsResumeInTimeThoughTheQuorumNeedsSeveralJoiners` shows it.

One trial cut both kinds of waste. It lowered `spareSpan` from 16 to 2, and asked for no segments while it sought a checkpoint in its first second. All eight draws then passed, in 2.8 to 4.4 s. It was not kept: the second is a timer for one case, and neither was tried beside liars or under load.

A second trial played twelve draws at 34ea9a01.

| Change | Receipts resumed after |
|---|---|
| None | 2.8 to 4.8 s, with a mean of 4.0 |
| `spareSpan` of 2 | 2.8 to 4.6 s, and one draw over 5 |
| That, and only what a block needs is fetched while a checkpoint is sought | 2.4 to 4.2 s, with a mean of 3.5 |

The last needs no timer, but was not kept either. If no peer has a later checkpoint, the search lasts until a block is final. Operators that leave their lanes' gaps open for so long might hear no quorum, and so never blame a dead leader.
