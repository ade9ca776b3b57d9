# Liars could halt the network for good by keeping a needed operator behind

**Found by** a model tester, on real operators, from reading what bounds a laggard's way back. Only the f liars ran a patched program.

**How it showed.** In each case the liars went on for a while with one honest operator behind, and then stopped. The quorum needed that operator, and it never caught up.
No receipt came in the 53 s that each run waited, with all honest operators up on their own disks. Each control, without the lie or the restart, resumed.

| | What the liar did | Why the laggard was stuck | Runs that halted |
|---|---|---|---|
| 1 | As leader, it began a view with 1,020 empty blocks, and kept its votes from one operator. That took 0.6 s, and no other fault. | It fetched no block over 1,024 above its own, and no checkpoint lay between. | 2 of 3 among five, one of them with that operator paused, and 1 of 1 among nine |
| 2 | It committed all blocks but checkpoints, while one operator was down. | The same: at a tick of 10 ms, the eight checkpoints that may lack a certificate span 1,600 blocks. | 1 of 2 |
| 3 | The same at the default tick, and the others restarted. | A start forgot how many checkpoints had no certificate, and kept only 1,024 blocks. | 2 of 2 |
| 4 | It alone had the last checkpoint's certificate. It offered that, and withheld the end of its window. | The others could not serve those positions without the certificate. The laggard had it from the offer, and told nobody. | 3 of 4 |
| 5 | It supplied that window too, and the laggard restarted as it landed. | The same, for the window of its own checkpoint. | 2 of 2 |

By reading, release 0.7.0 has the code behind the first three. Its one run of the first resumed, since a checkpoint fell among the liar's last blocks.

**Cause.** The limits on fetching and keeping blocks assumed that a later checkpoint would come. In a halt none does. And a certificate that came with a checkpoint reached agreement only if its block was held.

**Fix.** No message, format or agreed rule changed.

- Once nothing has become final for a resend interval, an operator fetches certified blocks at any distance. They chain to a certificate, so it takes only real blocks, 256 at a time, until it joins. [A liar could get round that wait](bug-a-trickle-of-certificates-hid-a-halt.md).
- A voter refuses a view's first block if it follows more blocks of earlier views than an honest leader inherits. Liars could otherwise add 1,024 blocks to a halt each time that one led.
- A start counts the checkpoints since the last certified one, and keeps the blocks from there.
- Agreement takes the certificate of every checkpoint that is being fetched, and so passes it on to peers that are stalled.
- By reading: a liar that had failed fewer rounds than the honest peers could hold a joiner on a checkpoint whose window was pruned. One that f or fewer offer is now left if its window stalls, and the next round is chosen afresh.

**Tests.** These fail without the fix: `TestALaggardFetchesBlocksOutOfReachOnceNothingBecomesFinal`, `TestAViewBeginsWithNoMoreBlocksThanALeaderInherits`,
`TestALaggardIsNeededAfterRestartsAmongCheckpointsWithoutCertificates`, `TestALaggardThatIsNeededPassesOnTheCertificateOfALiarsCheckpoint` and `TestAJoinLeavesACheckpointThatFewOfferIfItsWindowDoesNotCome`.
On real operators, each case then resumed within 4.3 s, in one to four runs. Case 1 was not played with the first fix alone.

**Cost.** A laggard in a halt fetches blocks that a checkpoint may make needless. After a restart, up to eight checkpoints' blocks stay in memory, as they do without one.

**Why the simulator missed them.** Its story of withheld commits has about 200 blocks, and its seeds have ticks of 20 to 100 ms. [They now find the first four](seeds-that-keep-an-operator-behind.md).

**What is left.** A laggard that runs 0.7.0 can still be left behind in these ways. [One more way](bug-a-restored-checkpoint-stranded-a-laggard.md) was found later.
