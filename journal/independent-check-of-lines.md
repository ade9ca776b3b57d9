# An independent check of lines, marks and format 1's horizon

The tester is a model, and wrote none of this code before the check. Operators were real processes, five unless stated, on four cores of a busy machine.

## Under faults

Five runs of one to three minutes had two separate doors and two followers. They played 49 faults: kills, pauses, splits, one-way cuts, empty disks, a change of keys and an outage of 40 s. One had a tick of 1 s. The last two came after the fixes: one had floods, and one nine operators.

Seven Go clients, five TypeScript clients and a Python client traded beside an earlier tester's load. They sent orders in bursts with lives from 20 ms to 20 s, repeated them, and cancelled waits. They went straight to the operators, through a follower, and through two lying relays. Those gave false refusals and clocks, and held calls back to send them after the account's next.

| Promise | Breaches |
|---|---|
| An account's calls, and a Stream's, keep their order | 0 |
| Each call ends once, and each receipt is in the feed | 0 |
| What is told "never", or only "not sent", has no position | 0 |
| Each line carries a call after the faults have ended | 0 |

As a control, an `Unordered` client behind a lying relay had 85 swaps in a minute.

The earlier tester's rules on time count from `Send`, so they report format 1 calls that waited in line. They are not judged here.

## Other checks

| Check | Result |
|---|---|
| Two doors paused, or their links held either way, for 0.3 to 5 s | All 2,374 receipts within a fault were marked, and none of 3,633 outside one, in all three clients. |
| A caller sends up to 2,000 calls a second, with lives under 80 ms, to one or two operators | Others' proofs of never took at most 0.32 s, even with an operator dead. |
| A `Send` at the manual's limit, and a byte or a call over it | All three clients agree with the manual. |
| Relays that lie about pruning or give no proofs | [Two bugs](bug-turn-ends-without-a-proof.md), now fixed. |

## What Tallies cost

Each figure is from two runs of Go Streams against 0.6.0, of 5 to 8 s.

| Load | Figure | 0.6.0 | Now |
|---|---|---|---|
| 600 clients with one call a second | Packets from the doors for each call | 5.1 | 10.3 and 11.1 |
| One client with 200 calls a second, and links of up to 100 ms between all | Median, in ms | 328 and 254 | 328 and 255 |
| The same | 99th percentile | 356 and 271 | 395 and 322 |
| That client 0 to 50 ms from operators that share a machine | Median | 54 and 56 | 99 and 101 |

The machine was too noisy to compare processor time.

- A light client's probe gets its Head at once and its Tally later, so each door writes twice. A flag on the call that asks for both once it is decided would make that one write.
- A busy client asks for a Tally only once it has a receipt that no heartbeat has covered. That receipt, and those behind it, then wait a round trip. Doors could send a busy stream its Tally sooner.

[Both were then cured at the door](when-tallies-are-sent.md).
