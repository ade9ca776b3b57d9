# Witnessed signatures

A refill no longer checks the signatures of bundles that f+1 peers hold alike.

## The problem

No certificate covers a bundle's signatures, so a source can spoil them and still prove its page. A refill therefore checked them all. In a profile of a restart among 21 that was 83% of the positions' cost, and the positions took 7 s of the 17.

## The choice

An honest operator stores only good signatures. So once an answer's proofs hold, the node asks f other peers for a digest of the signatures in that range. With the source that is f+1, so if all match, one of them is honest. Otherwise it checks the signatures, as before.

- **A liar gains nothing but the old cost.** Bad signatures get their source banned. A witness that lies, refuses or is silent for 1 s rests for up to 16 s, if the signatures prove good.
- **Witnesses keep no state.** They read the bodies from their disks, check the checksums and hash the signatures. That works for history of any age, and adds nothing to the path of trading.
- **They are asked after the answer has come,** so the range is exact. That adds a round trip to the pipeline, in which up to 96 answers wait.
- **A page that begins inside a bundle has its own copy of it.** The digest takes that in too, unless its signatures are those of the copy before.

| Not chosen | Why |
|---|---|
| Digests made as blocks are published, and kept in memory | They would speed up a test's refill, and not that of a real disk, whose history is older than any peer's memory. |
| Checking a sample | One bad signature would be stored, and readers would blame this node for it. |
| Charging digests to the rate of serving | That rate is the limit during a refill, so witnesses would have refused just then. They have a budget of their own. |

## What it gained

After a restart among 21 at 150,000 tx/s, a million positions took 3.1 processor seconds and came in 2 s. Before, on a slower processor, they took 8.3 and came in 6 s. Each is one run.
A third of the 3.1 was still signatures, so many answers were not witnessed. In the simulator the nearest witnesses reach their budget, which [has since been raised](restarts-in-turn.md).
**The aim of 400 MB/s for an empty disk has not been measured again.** Storing alone is bound to about that.

## What it costs

The peers read each range f more times, which takes about half a microsecond a call in a profile. Among 21 that is spread over 20 machines.

A client that gives operators different valid signatures for one bundle makes honest witnesses disagree about its range. If it does so all the time, they all rest, and refills run as they did before.

A follower and the bucket's refill still check every signature.

## Copies of reports

These took as long as the positions. Two changes cut that. The figures are for four copies of 64 blocks, from an operator among 21 at 120,000 tx/s, in two alternate runs on a busy Zen 4.

| | Before | After |
|---|---|---|
| On the link, as runs are numbered and not named by their hashes | 178 MB | 38 MB |
| Stored, as a bundle takes about 12 blocks and not 2 | 16.0 MB | 14.3 MB |
| Processor time to take them, by both changes | 3.8 s | 2.7 to 2.8 s |
| Processor time to serve them | 3.7 to 3.9 s | 4.1 to 4.2 s |

The numbered form is that of a condensed bundle. Its reader had not demanded the stubs of a segment that needs them, which mattered once peers could send it. It now does.

**A wrong guess:** that short bundles made most of the work of finding positions. That stayed at 1 s, and is reading each unit back from the feed. The taker also still encodes each block once more, for 0.5 s, since its limits count those bytes.
