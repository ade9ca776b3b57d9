# Refusing at the sender

> **Replaced** by [Allowances in the clients](client-allowances.md).

## The problem

Offered 800,000 tx/s, 21 machines that carry 400,000 [ordered 111,000 and broke promise 4](congestion-collapse.md#at-800000-txs). Two rounds of work on
[the door's governor](shedding-by-queues.md) had not helped. Two sums showed why no door could reach the target of 90%:

- Refusing a transaction costs an operator about 1.5 us, and ordering one 7. At twice the capacity that leaves 73%, before any disagreement.
- A lane has room for 491,000 that are not final. At 800,000 tx/s that runs out after 0.6 s, but the governor waited for a lag of 1 s. So the room always shut
  the door first, at a different moment at each operator.

A transaction that is never sent costs nothing, and operators cannot disagree about it.

## Options

| Design | For | Against | Fate |
|---|---|---|---|
| Clients send a little more than was lately accepted | No change on the wire | The door must keep refusing, so frames keep splitting. It knows nothing of other senders' weight, and climbs slowly after an outage. | Not built |
| Clients report what they held back | The door's governor would see the true demand | Free to lie about | Not built |
| **Operators advise a rate for each account** | The door refuses nothing; heaviest first, exactly | Operators no longer see the demand, and it binds only those who listen | Kept (bc45a8e) |

Each operator sends its own advice with its heartbeat, and the client takes the (f+1)-th lowest, so the operators need no new message among themselves.
A stream must ask for it, because released clients refuse unknown frames.

## Finding the rate blind

All in the model of `internal/admit`, at twice the capacity unless said.

| Controller | Result |
|---|---|
| Aim at the door's rate; raise the advice by the shortfall at each step | A cycle of 2.7 s between 13,000 and 55,000 offered, against a capacity of 30,000. The door refused in every one. |
| Scale the advice that lies behind the present offer, and aim at a gentler rate | Steady within 2% |
| The same at five times the capacity | Climbed for 4 s, since few accounts were held back and a step did little. Meanwhile the search for more capacity ran away. |
| Take the gain from the spread of the top scores; search only once the offer has arrived | Kept |

Correcting half as fast, with a door that waits longer (92f8062), was run beside it on a quiet machine: five operators on a core each that held 80,000 to 90,000 tx/s,
three runs each, alternately. Offered 130,000 they ordered 79,600, 82,300 and 92,600 as kept, and 76,300, 82,800 and 79,100 when slower. It is not kept.
Those runs' figures for 220,000 offered were above the capacity, and are void: the generator's six cores could not sign that many.

## Clients that do not listen

Released clients ignore advice, and so may anyone. 21 machines, 20 s at 800,000 tx/s with `--ignore-advice`, one run each:

| Version | Receipts, tx/s | What the operators showed |
|---|---|---|
| The door keeps the backlog within the room | 113,000 | The replica at 85%, half of it entering and releasing refused frames |
| And [refused frames are shelved](cheap-refusals.md) | 120,000 | Still 80% |
| The same, with the level fixed by hand at about 130,000 tx/s | 100,000 | Still a lag of 1.3 s, so the governor was not the cause |
| Frames shed whole | 205,000 | Up to 300,000 relays a second, while the door said `behind` |
| And relays count against the capacity; a busy node tries only 15% more | 272,000 | |
| The final code, near enough, checked | 257,000 | Every promise held |

**The cause was the kindness to light accounts.** The door picked them out of refused frames. Operators' meters disagree about which accounts are light, so each lane
listed its own part of every frame and relayed the others' leftovers: work that grows with the square of the operators. And a part is named by its frame, so one light transaction made
peers fetch a maker's whole frame. I had blamed the governor's swings, until the fixed level collapsed too.

The price is a documented behaviour: a light account is now refused with the heavy ones in its frame. The advice spares it better, at the sender.
The model had sent all accounts in one frame, and now gives senders their own (5d35e10). A review found that this hid a worse onset with one large frame a step:
93 to 96% of the capacity over the first 8 s at three times the load, where the test had asked for 95%. That case is back as a test of its own, and asks for 90%.

The account limit was also decided for each transaction, with the same effect under one account's flood. It now goes by the frame.

In these runs the busiest maker's generator was saturated, up to 5 s late, and dropped frames on some links. That accounts for nearly all of the 1.3 million that got no answer,
and for much of the relaying. A sender like that is a fair test, but it makes the figure a lower bound.

## What a review found

| Defect | Seen | Cure |
|---|---|---|
| A wait of 80 to 150 ms that load did not cause kept the advice low for good | Refusals for 38 s on idle processors; 10 s in the release | A trial ends when the wait grows, not when it passes a mark. Now 4 s. |
| One sender at about the capacity, ignoring advice, drove it towards zero | In the model the others got 8 to 17% | The advice is at least the score below which 60% of the offer lies. They get all, within 20 s. |

My first cure for the first, a higher mark, made the steady state swing again.

## A wrong lead

In `workloads/hostile.json`, junk from clients had seemed to raise p99 to 3.4 s, and a wrong clock to get 1.2% refused. When I ran it again, both showed at one generator alone:
two cores that had to sign the flood of 50,000 tx/s, and ran 28 s late.

## On the final code

`hostile.json` on 21 busy machines, checked: 412,000 tx/s were ordered of 800,000, none went unanswered, and refusals ended within 2 s.
On quiet machines that held 600,000, with makers of more even size, 1,200,000 offered gave about 700,000. There the lane's room is the limit, and operators still answered `behind` every few seconds.

## Left

- On a starved machine the advice swings with a period of 4 to 5 s, and the door joins in at each peak.
- The first overload after a start undershoots for about 2 s, because the capacity is not yet known.
- Senders that ignore advice can take up to two fifths of the capacity before it works against them.
- An account that sends through several clients gets the advice once for each. Repeats count against it.
