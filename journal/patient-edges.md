# An edge waits in proportion to its strength

This changes step 4 of [the ordering rule](ordering-rule.md) in edition 8. It replaces "no cure" for slow relays in [the valve's entry](order-valve.md).

## The problem

Once the watermark was `deadline` (300 ms) past a root's key, the order broke the weakest edge of the root's path, however strong that was. A thief could buy a strong edge for nothing: it sent a blocker to 2f operators only, which has no key until relays bring it to one more. With relays slower than the deadline, the thief was forced out at the deadline, past its victim too. One liar among 21 overturned 149 ms that way, against 3 ms with prompt relays.

## Options

| Option | Result |
|---|---|
| Cut the one edge, and walk on | Not built. A call could then pass its predecessor, which breaks Streams. |
| A deadline of 3 s for all edges | Not built. Any weak edge to a slow relay would hold up everyone, and the gain is nothing: see the rings below. |
| No upper limit on the wait | Not built. A flood that slows relays would break promise 4 for bystanders, and a stage of a block must outlast the wait. |
| **Wait n-1 times the strength, and 3 s at most** | Chosen. Only the waiting changes, so the proofs of promises 3, 6 and 7 stand. |

The factor is n-1 because relays of delay R let a client plant a ring of n single dissents with a strength of R/(n-1). This rule does not withstand that ring, so waiting longer for an edge buys nothing. [A second reader](limits-checked-again.md#slow-relays) showed that another rule might.

## What it gains

The longest lead overturned by the attack above, among 21, with arrivals spread over 150 ms. 149 ms is all that promise 7 leaves.

| Relays take | 350 ms | 500 ms | 1 s | 2 s |
|---|---|---|---|---|
| One liar, edition 7 | 40 | 149 | 149 | 149 |
| One liar, edition 8 | 14 | 20 | 44 | 92 |
| Two liars, edition 8 | 40 | 78 | 149 | 149 |
| Five liars, edition 8 | 40 | 149 | 149 | 149 |

**It helps against one or two liars, and hardly against more.** My first version of the test gave five liars exactly what it gave one, which was too good. Its blocker had one dissenter, so its edge was 15 times as strong as the thief needed. With as many dissenters as there are liars, the edge is just stronger than the victim's, and breaks early. Rings give five liars as much, so a longer wait would not help.

Relays of over 3 s still give one liar any lead under the spread. The old test stays for that, as `TestRelaysThatTakeOverThreeSecondsGiveOneLiarNothing`.

## What it costs

`go run ./lab/races -rate 3000 -relay-wait W`, edition 7 and then 8, on a calm network:

| Relays wait | Hostile clients: p99, ms | One liar: lead, ms | Two liars: lead, ms | Five liars: p99, ms |
|---|---|---|---|---|
| 25 ms, as usual | 319, 319 | 3.2, 3.2 | 14, 14 | 479, 479 |
| 350 ms | 450, 450 | 6.8, 6.8 | 32, 33 | 475, 515 |
| 800 ms | 457, **732** | 9.7, **16.6** | 50, **75** | 585, 740 |

With usual relays every figure was the same. With very slow ones, everyone waits longer, and rings gain more, since the deadline used to cut them short by luck. The worst known case still falls from 149 ms to under 44 ms for one liar at 800 ms, and that is what a thief would choose.

**Slow relays now show as waits.** Whatever bounds relays in an overload also bounds the order's wait.

## Traps

- A stage of a block is at most 9,999 ms, which outlasts the 3 s.
- Peers put out a lane whose breaks go on being counted for longer than an honest one's could, and that time included the deadline. Using 3 s throughout would have put liars out 2.7 s later, and a test said so. So the longer time counts only for a spell in which the order did wait past its deadline.

## Tests that changed

- `TestRelaysThatMissTheDeadlineGiveOneLiarNothing` had relays that never come. It is now the test of 3 s above, beside a new one with relays that do come.
- Two tests of the floor cut their lanes 3 s later, since they force out edges of up to a second. Their expectations are the same.
- The property tests' bound on waits is the deadline or 3 s in worlds of edition 8. A third of the worlds keep edition 7 and its bound.
- One expected failure of `TestASearchMeetsFewEntriesThoughLanesDisagreeBySeconds` went away, and is now asserted.
