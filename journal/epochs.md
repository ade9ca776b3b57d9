# Changing the committee

## The problem

A stolen key counted as one of the f for the life of a network, a proven cartel could not be removed, and no parameter could change.
The network ID hashes the keys, and every transaction's signature covers that ID, so a new genesis file was a new network.

## Promise 3 across the seam

The proof in docs/protocol.md needs three things. All lanes feed one run of the rule. Each honest lane lists in its order of arrival, and no later report
of it counts without its earlier ones. At most f lanes do otherwise. We keep each of them, and so have nothing new to prove about the rule.

1. **One run of the rule.** The chain of blocks goes on: the new committee's first block is a child of the old one's last, the **seam**. The ledger is not
   restarted or drained, so pending references, owed transactions, the open batch and the window of IDs are simply still there. The proof uses neither `hold` nor `deadline`, so those may change at any block.
2. **A lane belongs to a seat, not to a key.** There are three kinds of seat.
   - *Same key.* The lane does not notice the seam.
   - *New key, same process.* The seam's cut is the last that can take a segment of the old key, and it takes a prefix of the lane. The operator signs all that follows that prefix
     again with the new key: the same entries, in the same order, with the same stamps. They lie above the frontier of the tip that was taken, so all of them count. What the ledger
     reads is, entry for entry, what it would have read with no change. So every key may be rotated at once. An operator that was down at the seam lists its tail again in order, as after any outage.
   - *New operator.* The lane is a prefix of the leaver's reports, and then the newcomer's. Let every honest operator, of both committees, have A before B. If the prefix lists B, it lists A before it.
     Otherwise B's first listing is the newcomer's, who lists A before it. So the seat is no witness against A. If only the old committee had A first, the newcomer may have met B first, and then the seat is a witness, just as one that lost its disk is.
3. **At most f.** So for a pair that is pending at the seam, the seats that are faulty before it, faulty after it, or handed to a newcomer must be at most f together. Replacing the liars themselves costs nothing more.
   No rule can tell who is faulty, but a change that replaces more than f operators is refused.

Promises 6 and 7 use the same three facts, and the stamps. Promise 4 gains the pause.

## Why no new core

The first plan was to end the old core at a checkpoint whose result names the next committee, and to start a new core from it. We did not build that, so there are no numbers for it. On paper:

| | A new core from a checkpoint | Seats that go on (chosen) |
|---|---|---|
| Uncut entries | Must be carried from one core to the next, in every lane | Stay where they are, or are signed again by one operator for its own lane |
| The pause | Includes rebuilding the window of IDs, which a restart takes seconds over at full load | Two rounds of messages |
| Clients' connections, watches and admission | Must outlive the core | Are not touched |
| When it takes effect | At the next checkpoint, up to 2 s later | At the next block |
| What it can change | Anything, even n | Not n, and not what makes a transaction valid |

Since n stays, nothing but keys and three lengths of time differ across a seam, and a restart buys nothing for its cost.

## The other choices

**Where the change is agreed.** Approvals alone do not choose: two proposals can each get a quorum, and letting an operator approve only once would let a split block all change for ever.
A transaction in the feed would choose, but an operator that joins from a checkpoint never sees it, and 68 approvals do not fit a payload. So the whole change is in a block.
It is then stored, fetched and checkpointed with no new code, and a voter needs nothing but the block to judge it. The block's hash is two levels deep, so a client checks a handover without parsing a block, and the result keeps its format.

**How a signature names its committee.** A new field would change every certificate. The top bits of the view, and of a lane's height, cost no byte, and a network that never changes stores exactly what it did.
They also give order for free: each view of a new committee outranks all of the old one's, and no retired key can sign a height above the new key's.

**A seam that is final only through a descendant.** The first plan let empty descendants become final and hand over. Then one seam has several handovers at different heights, and the new committee must agree on
where to start. We first answered that with a change of view signed by the old keys, which keeps leavers and old keys in use after the handover. Committing the seam *again* in the echo's view is smaller:
an epoch has exactly one last block, and an old key has nothing to sign once the handover is on disk. So a leaver need not serve the new committee, only answer for the handover.
The seam's data is safe without it: q committed, and q - 2f is at least 2.

**The exchange at the seam.** Asking the new committee at every seam would add a round trip to the pause. It is needed only if a forgotten self may have voted there, so only if the seam was final when this process last asked.
In that case one of the answers held a certificate as high as the seam. `model/seam.pml` checks that test, and fails with `>` for `>=`.

**Connections.** Ending every link of a rotated key at once would cut all links when all keys rotate. They are replaced over up to 20 s, one class at a time. Proving the new key inside the old connection would avoid that, for more protocol.

**Readers** fetch a handover over HTTP when a certificate first needs it. A frame on the stream would save each client one connection for each epoch, and cost the desk a state for each stream. We have not measured a full crowd across a seam.

## What went wrong

- A lying leader could have begun the new epoch on an echo, which is valid but never ordered, and so stopped every operator. We found it by reading, and it is a test now.
- Seed 1507 of the first sweep: after a crash the log gives back both a lane's old tail and its signed-again copy. A second rotation then carried both, and the stamps fell. The tail is now traced by hash from the last segment.
- Seed 136: a damaged file of handovers made an operator halt on its own later seam.
- Seed 645 was not the seam's fault. A body that was first wanted from one holder was never asked of anyone else, and the holder had just been retired.
- Writing the witness's faults showed that an operator with a rotated key and an empty disk could not start, because its genesis file did not know the key. The handovers now go beside the key.
- The audit blamed a newcomer for its leaver's conduct. Each holder has a row now.

## How it was checked

- `tidelab sim --seams`, seeds 5,001 to 7,000 at 98013ec: all 2,000 passed, with 3,514 handovers, 1,085 newcomers and 112 seams that became final through an echo.
- A network that never changes is untouched: 12 seeds without seams give the same digest of every message and its time, and files of the same sizes, before and after 808e994 to 98013ec.
- Removing each of six rules in turn made its test fail.
- The witness passed at n = 5. At n = 9, under a load average of 110, it counted one breach in 21,708 cases of `bounded-time`: a transaction with about 1 ms to live, sent 5 s after a seam, while all were
  recovering from a kill. See below.

## What a second reading found

Each has a test that failed first.

| Fault | Why the sweep missed it |
|---|---|
| **A halt for good.** A restart makes final again only the blocks above its checkpoint. If the seam took one, and all stopped between storing it and storing the handover, nobody ever learned the committee. The checkpoint's own certificate now hands over. | It needs a seam that is a checkpoint, and a kill of all within one sync. |
| The audit accepted a retired key's segments in a later block, and a block whose view named another epoch than its height. A dishonest quorum with a leaver's key could have written the newcomer's reports. | Honest voters refuse both. |
| A retired key's fork, though never told, still excused a leader that left out the seat's new lane. | No liar does both. |
| The Go client's cache kept its verdict on a certificate past its committee's end, if it had met that before the handover. | It takes a quorum of retired keys. |
| A follower with a damaged file of handovers refused its own feed as another network's. | Only operators were damaged. |
| Four limits still followed the first committee's tick. From 500 ms to 20 ms, an operator that was a little late joined from a checkpoint three times in 7 s. | The sweep only halves the tick. |

**The witness's breach was the witness's.** The transaction left at 12.745 s and expired at 12.746 s. An operator logs the body of all that it admits. That body is in none of the nine logs,
though all nine have the same 17 neighbours of its size, and at least three of the five "admitters" kept their disks to the end. Two others answered `not_held`, which only an expired transaction gets.
An expired one is refused after a search of the archive, while the barrier behind it is refused at the door, and the witness dropped any refusal that came 500 ms after the barrier's.
Such delays of up to 0.9 s have been seen since. It now keeps a late one if the frame was read after the expiry. Silence still counts as admission. The record does not keep dropped refusals, so that those five were sent is inferred from the code.

**Left as it is.** For a few seconds after a seam, while a node is fetching a seat's lane, it still stores the retired key's segments, and junk in them counts against the seat. No cut takes them.

## Not done

- `max_expiry_ms` and `max_payload` cannot change. Doors, clients and the archive judge a transaction without knowing its epoch.
- A receipt does not carry its handovers, so checking one offline needs an updated genesis file.
- A client that never verifies a receipt or a page does not learn that a seat has moved.
- The witness rotates keys and changes `hold`. Replacing an operator is covered by the simulator and by `test/committee_test.go`.
