# One standing for each operator

**Problem.** Freeze, doubt, bench, mute, flooding, hold and the leader's bar each had a clock, and none knew of the others. A forker was still a first
choice for bodies. What a client could provoke cost an honest lane as much as a fork, up to 17 hours. When the watermark needed one offender, all came back.

`de4c976` puts them in one table of six offences. It is **not smaller**: the product grew by about 200 lines, and ten named durations became five and the table's twelve.
The offences differ too much to share one term: 250 ms is right for a stall, and useless against a fork. The growth is the table, and the rules below that did not exist.
Catch-up's ban stays apart, since it lives on other goroutines and judges answers, not lanes.

## Choices

| Question | Options | Why |
|---|---|---|
| What does a deposed leader lose? | A grade; **only its turns** | A slow grade for five central operators that had merely crashed would cost everyone a minute of longer waits. By argument. |
| Who comes back when the watermark is short? | All; **the least offenders, one by one** | An honest lane that a client got put out then returns before a liar's, and at most f are ever below Good. |
| How far has a lane come that is not stored? | What its headers claim (`de4c976`); **1 s behind the clock** | Claims would cut a pause of 1.25 s to 0.25 s. But under `flood-references` p99 was 1.2 s with 23 refused, and the logs show the flooders offending for 8 s after they were put out. One late honest lane seems to have let them back in. Without claims: 0.38 s, though on twice the cores. |
| When is a forked lane owed again? | After a time; at a watermark; at its restart; **256 segments past the fork in the parent's cut** | Leader and voters must agree, and the acks must be of the surviving branch. A liar dates its own headers, and can keep a restart from the leader. The price: a lying leader that never takes the lane keeps it unowed. |
| A leader brings in an ally's broken frames | Blame it whenever the lane is out here; **only if 2f+1 have not acknowledged the lane for 2 s** | Otherwise f liars and one slow voter depose any honest leader. An honest leader sees the same acks and stops after 1 s. Tested in the lane package only. |
| A client frames otherwise for f honest lanes, or a door admits parts of frames | The lane refuses new connections while it is charged; **bound it** | Old connections are cheap to have, so the first only hurts newcomers. The term is now 15 s, and at most a minute after the last overload, and the lane still counts as heard. The hole is still open: for that time the tilt is that of f dead operators. |

## Causes found

Simulated, with 21 operators on the world's map, a 20 ms tick and 50 tx/s (`TestStudy`, and consensus's own simulation for the first row). One seed each. Healthy p99 is 360 ms.

| Case | Cause | Cure | Before | After |
|---|---|---|---|---|
| Five lying leaders in a row | One gap of 2 s gave the whole slack, and each liar spent it again | A gap only doubles the slack, and a failed leader has spent it | 7.8 s | 4.3 s; 4.6 s after three gaps |
| Five return after 15 s as five die, longest wait | They waited 1.5 s for segments that were pruned, and one was made leader meanwhile | Join at once when far behind; the absent are passed over | 3.6 s | 3.0 s |
| The same after 3 s | Views are opened for dead successors | None | 2.1 s | 2.3 s |
| The leader's syncs take up to 200 ms, p99 | Its proposal is its vote, and waited for the disk | The block goes ahead unsigned (`6d75052`) | 540 ms | 370 ms |
| A voter's do; the leader's stages take up to 30 ms longer | | None needed | 375; 370 ms | the same |
| Five stall voters in turn, each every 2.6 s, p50 / p90 / p99 over 40 s | A hold was forgotten after 2 s | Terms are remembered for a minute, and grow to one | 355 / 480 / 525 ms | 370 / 390 / 515 ms |
| Five fork, p99; with the leader among them | | | 390; 580 ms | 525; 585 ms |
| Five central operators die, p99 | | None | 935 ms | 935 ms |

Forks now cost one stall at the start, probably because voters stop storing a lane that the leader has just taken. A staller can still stall once a minute.
The simulator no longer allows twins extra time: of 2,634 seeds on these commits none failed, and the slowest resumed in 4.2 s.

## On processes

p99 in ms, one run each, on one busy machine. Before is 87afc58, so the columns differ by the whole rebuild and not by the standing alone. After is this work before its last
changes, but for the references. Every promise held, and nothing was refused.

| Workload | Phase | Before | After |
|---|---|---|---|
| `liars` | control; race; planted | 147; 166; 323 | 151; 167; 362 |
| | reverse; censor; withhold | 151; 154; 140 | 283; 160; 210 |
| | slow; flood; equivocate | 318; 247; 408 | 323; 267; 217 |
| `flood-forgeries` | flood; planted | 664; 897 | 343; 432 |
| `flood-references` (10 cores before, 20 after) | flood; planted | 456; 490 | 376; 477 |
| `cartel`, 21 operators at 3,000 tx/s and 0.3 of the time | control; one liar; five liars | 532; 553; 678 | 497; 515; 694 |
| | planted; censor | 963; 1,208 | 1,032; 1,126 |
| | equivocate; withhold; slow | 934; 737; 688 | 850; 584; 631 |

The slower phases of `liars` are as slow in e874d2f, just before this work: 390, 284 and 211 ms. **Nothing here was run at 150,000 tx/s.**

## Not done: room for a pause in a burst

A lane's room is used up by a pause of 0.55 s at 400,000 tx/s, and the pause is no shorter than it was. Nor can the room count less as things stand:
a leader may take one lane alone, and then all its entries are lonely, however many other lanes list them. Two ways out, neither built:

- Let the writer hold entries past the room, with their true stamps, and seal only what fits. The ledger sees only what is sealed. But if the sealed ones do turn out lonely,
  the held ones block the frontier and must be taken back, and the pool must keep their runs meanwhile.
- Have voters refuse a cut that takes a lane far past its watermark, and count only what 3f+1 lanes do not list. That costs the voting goroutine work for every entry of every lane.

## Wrong guesses

- That a leader need send its block ahead only while its disk is behind. That gained nothing: a slow disk is level after every sync, and the next blocks wait longest.
- That one table would be shorter than six clocks.
