# Restarts in turn

Three small faults that slowed a return are mended, and a second workload restarts operators as the manual asks. **A return is still bound by its processors,** and opening the log still takes about 2 s in a burst.
This follows [a cheaper return](a-cheaper-return.md). No agreed rule changed. The work also found [a halt](bug-a-join-drops-what-it-voted-for.md).

## The problem

With all 21 restarting 3 s apart at 400,000 tx/s, 45 and 52% of the calls were ordered. The traces of those two runs show three causes.

- **Three machines were out before the first restart,** since their hosts took their time. A quorum spares six, and three or four are restarting at any moment.
- **`return-rolling` does not play the manual,** which waits for `/health/ready` before the next restart. It stays as it is. `return-upgrade` leaves 20 s between restarts.
- **A joiner landed 4.5 s behind,** and then ordered no block in 4 s, though it wanted up to 200,000 runs a second. It had to join again.

The logic itself is quick. In the simulator, where work takes no time, 21 operators on the lab's map restarted 3 s apart at a light load. Each was in step 1.4 s after its start on average, and p99 was 0.6 s.

## What was chosen, and what each gained

| Change | Why | Before | After |
|---|---|---|---|
| A joiner waits for one more checkpoint if the next gets no certificate. | Each restart renews the view, and blocks in flight then become final only through a descendant. The next joiner gave up 4 s after the last checkpoint, and took that one. | In step after 4.4 s, and 600 to 1,300 wants | 3.1 s, and none |
| A lane's long gap is never left to a silent holder. | A dead operator was picked again and again, for 1.25 s each time. | Receipts resume in 2.9 s, and at worst 7.5 | 2.1 s, and at worst 2.9 |
| A witness reads for a peer at four times its rate of serving. | The nearest witnesses refused as busy, and were then rested, so signatures were checked after all. | 65% of a refill witnessed | 99.9% |

All three figures are simulated, and the same draws ran before and after.

- The first is the mean of six restarts among five operators, at 1,800 tx/s on cores 40 times slower than real ones, with one checkpoint's commits lost. With free processors it gains nothing: 3.0 s both ways.
- The second is 24 draws of `TestALaggardIsNeededAfterALiarSpoilsEveryCheckpoint`. Its two failures in 24 had this cause, and the network always resumed by itself.
- The third is one refill among 21 that may fetch 400 MiB/s, at an eighth of the scale. Twice the rate gave 97%, but 73% at 640 MiB/s, where four times gave all. Signatures were a third of a real refill's time. **The real rate has not been measured again.**

A peer that fails now rests in one way, as a source, a witness or a copier: for 0.5 s, doubling to 16 s. A witness's rest used to grow fourfold, and a copier's up to a minute.

## What was not done

| Idea | Why not |
|---|---|
| Skipping the Merkle root of each logged bundle at a start | It was a quarter to a third of one small start's processor time, but spread over all cores. It is also the only check behind the record's checksum. |
| Taking a copy of reports without encoding it once more | That is a fifth of the 3.8 processor seconds, but the copy's limits count those bytes. |
| Shorter gaps between checkpoints | That is an agreed rule. |

## What stands in the way

- **Opening the log** takes 1.3 to 2 s of all cores, and the doors open only after it.
- **A pause of 3 s** is followed by up to 2 s of waiting for a checkpoint, 0.3 s of restoring, and 2 s of trailing on a full machine. That makes 4 s, against a target of 3.
- **All history** takes 9 s after a restart at 150,000 tx/s, against 5. Reports wait for the positions, and their peer first reads a second of its log. Both get only the core that trading leaves.
