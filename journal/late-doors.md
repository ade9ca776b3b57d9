# Doors that are late, hung or flooded

## The problem

[On full processors](full-processors.md) twice the capacity gave 82 to 96% of it, and a flood of fresh keys cost a check for each transaction. A door that hung cost its clients 2.4 s,
and one that was cut off 5.3 s. The storm of connections had not run since doors were built.

All figures are single runs on one shared machine, at a load average of 70 to 260 on 32 cores. One pinned core held 140,000 tx/s in its best minute and not 70,000 in its worst, so only large differences mean anything.
"Warm" means that a scratch change touched the heap before the start.

## The lab hid the worst fault

`tidelab run` and `tidelab operator` wrapped every accepted socket, and a door cannot poll a wrapped one. So all their figures for a crowd, those from real machines too, measured a goroutine for each client.
With bare sockets, 84,000 tx/s on cores that held 42,000 collapsed at once. The poller is one goroutine among many, and had a fifth of the core. Up to 76 MB waited in sockets, where nothing measured it.
The governor saw a small offer and opened the door, and each operator fetched from its peers what lay unread in its own sockets.

## Choices

| Question | Options | Choice |
|---|---|---|
| What a late door refuses | Whatever comes while it is late; a share that grows with a socket's backlog; the worst lots, by a share that follows lateness of either kind | The last. If five doors each refuse half by their own clocks, 97% is admitted somewhere, and each fetches what it refused. At twice 100,000, warm, the second ordered 90,000 in the onset and 63,000 after; the third 125,000 and 93,000. |
| A backlog in a socket, with no overload | Refuse; slow the client | Slow it. A bulk sender would otherwise be refused by an idle network. |
| Fresh keys at the sieve | Each stream's best recent chance; a filter of the accounts with a usual rate | The filter. Histories stand still in an overload, so it is built once, and all doors decide alike. It takes a frame's mean, or one known account would carry a flood past it. |
| Refusals | A write for each frame; the first at once, and the rest with the heartbeat | The second. Writes fell from 19% of the core to 13%; heartbeats and receipts are among the rest. |
| Full processors | Over 90% busy; goroutines wait to run; over 80% | 80%. A shared core reads 85 to 90% when it is full. The second was always true of an idle process, since its tickers fall due together. |
| The queue on full processors | 100 ms; 250 ms, with a slower response | The second. In a model with lumps and costly disputes it ordered 93% against 88%. On processes the level stayed within 0.40 to 0.55, against 0.28 to 0.78, with no gain in rate that the noise let me see. |
| Usual rates in a flood's onset | Cut like all else; kept open | Kept, if they are under a third of the offer. The choked feed was taken for the capacity, and makers lost 40% of one second. |
| The end of an outage | Open wide after 0.5 s with no queue; try more four times as fast | The second. In the model the lag after saved-up retries fell from 1.7 s to under 1 s. |
| A door that is cut off | Drop its clients sooner; answer no probe | No answer. Only clients that are trading then move, so a stalled core starts no storm of handshakes. |

## Figures

| Case | Result |
|---|---|
| Twice 100,000 and twice 120,000, merged, one core, warm | 93% and 80% after the onset; 104% and 91% with it. In two more runs at a load of 260, about 66%. Refusals ended within 3 s. |
| The final code, cold, offered 70,000 to 220,000 | 41,000 to 45,000 throughout, and every promise held. Taking memory ahead had 43% of the core, and refusals had not ended 3 s after the offer fell to 60,000. Shedding began in the first second, so no account had a usual rate. On a quieter machine the earlier code had ordered 70,000 of 220,000. |
| Twice 42,000 from a crowd with TLS, one core, warm, before the cutback | 49%, with the generator up to 1.6 s late. |
| 20,000 tx/s and 224,000 of fresh keys, one core, warm; 67,000 ordered | Makers lost 0.36%, retail 34%, the flood 79% and the average 73%. One maker, with one earlier transaction, lost 76% and one lost 8 of 10. The generator was up to 1.2 s late. |
| The client faults of `hostile.json` at their full rates beside 20,000 tx/s, five operators of two cores | Nothing lost. p99 was 627 to 735 ms, against 518. |
| One account with 17,000 payloads of 4 KiB a second | Nothing lost. p99 was 1.9 s, with the generator 0.6 s late, so the wait is not shown. |
| Five disks of 48 MiB | All refused within 0.6 s of each other with 6 MB free, said why, served the feed, and resumed when given room. |
| `storm.json`, one leading operator with two doors on 8 cores | Nothing refused, p99 721 ms, longest wait 858 ms, no change of leader. `solo` called the run spoiled, since the operator fetched 0.27% of what had also come to it. |
| One of three doors of every operator is killed, at 30,000 tx/s | Nothing lost or reordered. p99 1.0 s, longest wait 1.63 s, with the generator 0.2 s late. |
| `doors.json`: p99 of a kill, a pause and a cut | 0.9, 1.4 and 1.5 s, from 1.1, 2.4 and 5.3. The crowd had sent no probes, and used the same door at every operator. The longest wait was 2.6 s, and 4.1 s in a pause at 30,000 tx/s. |

## Wrong guesses

- Taking memory ahead took a quarter of a core at the onset, so I had it yield to other work (35002a5). The same page faults then fell inside the overload, took 40% of the core, and collapsed it; one such run broke promise 4. I took that back.
- Five operators and their 100,000 handshakes do not fit one machine beside the generators, which ran 7 s late. Only `solo` can play the storm here.

## The first release's tests

The lag after retries is again held to 1 s, the lane's room is asserted with clients that heed advice, loads of 5 and 8 are back, and so is the sender that fills the network. At 8 times the capacity the room is not asserted, as it was not then.

**The door still refuses some when all heed the advice**: up to a twelfth of the offer, and a quarter past three times the capacity. The old test wanted none, which took advice that holds back light accounts by lot.
A flood of fresh keys ignores that, so it would silence every honest light account. For the rest of the excess I tried letting 30% more in while the advice is heeded. At 1.2 times the capacity refusals fell from 7% to 2.7%, and disputes between operators tripled.

## Still wrong

- **90% is not reached reliably, and a cold heap can still collapse one core.** Nothing gives the reader or the voter priority over other goroutines.
- For a crowd on the core's own processors 90% is out of reach. Reading and refusing cost about a fifth of admitting, which caps twice the capacity at about 72%. Separate doors take that cost off the core; I did not measure them so.
- The sieve bounds a known account's chance as if it kept to its usual rate. When makers double, about a third more is checked than is admitted.
- A client whose doors hang at most operators waits for a probe and a new handshake.
