# Bounding false references without breaking promise 6

Floods through lying lanes gave 114 breaches of promise 6, and later 9. The first release bounded memory by skipping a lane's entry if it was
the first for its reference and the lane had 262,144 lonely ones. Entries for references that were pending already still counted.

## The cause

`workloads/flood-forgeries.json` broke the promise once in four runs of that release. In that run all nine lanes signed A ahead of B, and B took the lower position:

| Lane 0's entry | Block | Stamp | Its lonely references | Effect |
|---|---|---|---|---|
| A | 994 | 44.6789 s | 262,564 | Skipped, as no other lane had listed A yet |
| B | 996 | 44.6930 s | 262,702 | Counted |

So the order saw a dispute, and forced B out of a cycle. It takes a cycle, which is why floods alone seldom showed it. The checker was right.
`TestAFloodOfFalseReferencesCannotOverturnAnUndisputedPair` plays both rules. The entries of the 114 were not kept.

The other two kinds of skipped entry are void on their face, by a stamp under the lane's own frontier or an expiry too far ahead. A client
controls the expiry, but the door, the relay and the sweep each check it against the stamp, so only a faulty lane signs one.

## Options

These were weighed by argument, not measured.

| Option | Why not |
|---|---|
| Voters refuse a cut that could take a lane past the cap | No rule would change. But a vote would depend on ordering, cuts would need excuses for what they owe, and one stuck honest lane with f silent stops the watermark, and with it the relays that would free the lane. |
| Remember skipped entries until they expire | That is the memory which the cap was to bound. |
| Count everything, and have voters hold a lane back | The bound gives way whenever the watermark needs the lane. |
| **Count none of a lane's entries until what was skipped is ordered or dead** | Chosen. It is all in the ledger, and needs one number for each lane. |

Any bound on memory means that an honest lane must hold back, or lose entries. It cannot know which entries will be lonely, so it counts all that are not final.
The old cap is 0.65 s of 400,000 tx/s, too close to the usual wait, so it was doubled. At that rate an operator now refuses clients once its feed is about 1.2 s late, not 2 s.
That figure is computed, not measured.

The new rule needed a start that old blocks do not have. A flag in the checkpoint would stop the last f operators of a rolling upgrade, and a date would change
results that the old release may yet sign. A tip's height is in every block, never falls, and may jump when a lane restarts. So lanes now start at 2^48.

## Results

Nine operators on five cores of a busy machine, two of them flooding and leading, with planted cycles. Every run but the first has a fresh seed.

| Flood | Rule | Runs with a breach | p99, ms | Refused of 40,000 | Peak memory |
|---|---|---|---|---|---|
| Forgeries | Skips | 1 of 4 | 1,159, 682, 1,122, 864 | 0 | 2.6 GB |
| Forgeries | Bars | 0 of 3 | 1,585, 1,348, 1,704 | 0, 0, 68 | 3.6 GB |
| References | Bars | 0 of 3 | 680, 588, 606 | 0 | 1.6 GB |

So few runs prove little; the argument and the test carry the claim. Liars have twice the room, and it shows in the wait and the memory.

The new code opened the data of the run with the breach, and its audit matched all 2,304 certificates. Nine operators were also upgraded in turn at
2,000 tx/s: nothing was refused, p99 was 155 ms, and the check passed.

**What failed.** Muting a barred lane gained nothing, and four of seven runs with it refused clients, up to 1,238. It was taken out.

**Not solved.** A bar outlasts every lonely reference that expired before it, which can take 6.3 million outputs. And if clients filled nearly every honest lane
with different references in one stall, the lanes would have only their reserve in which to list each other's.
