# Lag that all share, and who leads

**Problem.** On 21 machines, 5c5849b changed leader 12 times after a surge and 54 times under five liars, and a liar led 13 of those views. 87afc58 had 0 and 6.
Each change stops output for about half a second, which adds to the lag that caused it.

There were three causes, found by reading the code and by logging each operator's reason for blame.

1. A leader owed all that a voter held, but no block is certified until a quorum holds it. Seven slow voters of 21 made the other 14 blame the leader.
2. A successor's first block takes all that is waiting, so it is certified only after the voters' whole lag. It was deposed before that, and so was the next.
3. A deposed leader is passed over for 1 to 32 minutes, and a lane that broke up frames was out for 15 to 60 s. Once all honest operators had been deposed, a liar was the best choice.

## What each change gained

Changes of view in the simulator: 21 operators on processors 40 times slower than real ones, a 50 ms tick, and 6 s of a surge far past what they carry. Three seeds.

| Rules | Changes |
|---|---|
| As in 5c5849b | 8, 4, 8 |
| The leader owes only what a quorum acknowledges, and its lag stands still while its next block is beyond that | 1, 2, 3 |
| Also, timely blocks may wait for more than f voters that have neither voted nor wished to leave | 0, 0, 0 |

With nine operators in agreement's own simulation, three of them 1.5 s late, the first step takes 7 changes to 0.
The same count of content voters now guards the wait for commits, where one liar's wish used to be enough.

A bad leader goes as soon as before: five empty leaders in a row stop output for 4.3 to 4.6 s. While voters lag, one that stalls has up to 2 s more.
None of this bears on safety. The model already lets operators time out whenever they like.

## Keeping a liar out of the seat

| Option | Why, or why not |
|---|---|
| Agree on a list of offenders | Needs a new format, and most offences leave no proof. |
| Pass over whoever was Out, for ever | An honest operator forks once with an old disk. If all had, no order would remain. |
| **Pass over the 2f that were Out last, for 32 minutes more** | That outlasts any term for being deposed, and leaves f+1 honest operators to take turns. |
| **Blame the last f at once if they lead** | Liars can name the next view whenever one honest operator wishes to leave. This yields while finality is 2 s late, since honest operators that each suspect another would let liars depose them all. |

On 21 machines, `cartel.json` then had 6 changes and refused nothing. Four came within 250 ms, as wishes settled past three liars, none of which kept its view.
The other two deposed honest leaders, each just as the liars' terms ended. The likely cause is that the leader took their lanes first, and voters had to fetch seconds of backlog.
So a lane that returns is now proposed only as far as a quorum has it. **That cure is not confirmed:** the simulator at 50 tx/s shows no change of leader either way, and only a longest wait of 480 against 395 ms.

## Wrong guesses

- That a quorum's acks show when a block can be certified. A vote needs every lane of the block, and the watermark only n-f. Certificates came 0.4 to 1.1 s later than those acks.
- That only voters who have found a block valid need excuse the wait for it. The laggards, who had not, were f+1 and deposed four leaders by themselves.
- That a slow voter shows itself by a prepare without a commit. Prepares that come after the quorum are dropped unread.
- That content voters are excuse enough. Lost prepares look the same, and a test of those saw no change of view. The excuse now needs late acks too.

**What is left.** f liars that wish to leave, beside n-q-f+1 honest operators that are 750 ms slow, look like a leader that starves them. They can still depose it.

## One slow lane

**Problem.** With bundles on 21 machines, one run lost five leaders in 3.2 s, and its view jumped from 5 to 25, which a liar led. [The guess](bundles-at-full-size.md#the-answer-the-peak-is-back-and-faults-still-cost-half) was wishes that outlive their view.
All 21 logs, side by side, show something else.

- **The jump is the schedule.** A wish names the first entry in `leaders` that is fit. That was entry 4, which had been behind and had just caught up, and its next view after 5 is 25. No operator had put that liar out.
- **The load had ended.** The feed had not grown for 2.6 s. The leaders began to fall 1.5 s after three liars' terms of Out ended, as two did in an earlier run, and two in the section above.
- **Those three restarted their lanes up to 16 times a second.** An author does that when a block makes it fetch a chain that it has abandoned.

A lane that is Out restarts every 3 s, and operators that lag, and so have not put it out, keep all its chains. An ack names only a height, so a quorum that holds the last chain seems to hold them all.
Leaders began at the oldest, and voters had to fetch it with bodies that they had forgotten. That is inferred from the logs and the code. A unit test shows each step, but one try in the simulator, with no operator lagging, changed no view.

The excuses above missed it, because they look at the watermark, which can do without f lanes. A vote cannot.

| Change | Test, before and after |
|---|---|
| A leader begins at a lane's last restart, and peers fill a gap from there. | A voter that holds only the last chain waits; it votes. |
| An author judges only its last chain to be stranded. | It restarts for each segment that it fetches back; it does not. |
| A voter demands no more than it could propose itself. Voters that hold the block excuse the wait while a quorum's acks fall short of any lane. | Three of nine take in one lane 1 s late, for 7 s: 7 changes of view; 1. |
| That excuse outlasts the acks by half the lag limit, since votes follow them. Excused lag does not count against finality. An ended wish is withdrawn. | The same: 1; 0. |
| The withdrawal by itself. Slack had kept each wish alive at the peers for up to 2.35 s. | Three operators blame in turn, 0.6 s apart: 1 change; 0. |
| No wish names a disqualified operator, even if it alone seems fit. | It is named; it is not. |

Each voter speaks only for its own lanes. The simpler rule, to excuse whatever a quorum's acks lack, was not built: a lane that is Out at two honest operators gets no acks from them, so liars could have bought their leader 2 s.
A cut owes only what f+1 honest operators hold, and they still depose a leader that stalls, within 1.2 s in that test. Liars that send their lanes only to some can buy their leader the time of one fetch, which an honest leader would lose too.

The next runs on 21 machines, of 525bfab3, changed no view past the peak or with five dead, and three or four under liars. That run ended before the liars' lanes returned, so the cure for that is not confirmed at full size.

**Left.** A leader that lacks a lane which most operators hold is still deposed, and so is any leader once voters are over 2 s late.

## A slow leader after congestion

A check slowed all links by 1.2 s, restored all but the leader's, and saw no receipt for 11.3 s. The backoff was suspected, but the logs show a new leader after 2.2 s.
The check's first `tidewater submit` had been refused as `behind`, and had then waited out its expiry for a proof of never. It now sends the transaction again each second, and the same check sees 2.4 s.
