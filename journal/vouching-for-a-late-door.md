# A late door could take f+1 peers' word for a signature, but that is not built

> **Not used.** For what is, see [A cheaper check](a-cheaper-check.md).

**Question.** A slow machine spends a fifth of its time on signatures that its peers have already checked. In [the retail burst](the-retail-burst.md) the doors of three such machines ran 0.2 to 0.5 s late. Can they skip those checks?

**Answer.** Only with a new stream between peers, whose bytes would cost a large part of what it saves. Nothing here was measured but the figures that the counts start from.

## What does not work

f+1 lanes that list an ID prove that some copy is well signed. They say nothing of ours, since an ID covers no signature. Anyone can send a slow operator a spoiled copy of a good bundle. If it kept that unchecked, it would vote for a block whose body it cannot serve, and readers would blame it. Checking later saves nothing.

## The design

A door already has a fingerprint of each good copy, which is the SHA-256 of the ID and the signatures. It skips the check of a copy whose fingerprint it knows to be good.

1. An operator whose door is over 100 ms late asks its f+1 nearest prompt peers to vouch, for the next second.
2. Each of those sends the fingerprints of every batch that its own door has verified. It never passes on one that it took on others' word.
3. The late operator keeps a set of peers for each fingerprint, in a table that may forget. At f+1 it notes the fingerprint as good.
4. Its door looks up every bundle's fingerprint, and not only a repeat's. It still validates the calls.

One of f+1 is honest, and has checked these very bytes. A peer that lies or is silent costs only today's check, until another is asked in its place.

## By count, at 230,000 bundles a second

| | |
|---|---|
| Saved, if the door is later than the seventh nearest peer's word, about 150 ms | 0.9 of a prompt machine's cores |
| Words received | 7 × 32 bytes a bundle, or 52 MB/s. All its peers send it 62 MB/s today, and its clients 90. |
| Decrypting them, and 1.6 million look-ups a second | About 0.15 cores |
| The kernel, and the test network's tunnels, which take about 2 cores for today's traffic | Up to 0.3 cores |

So it would save about half a core, and only while the door stays 150 ms late. A door begins to refuse at 200.

## Shorter words

| Instead | Why not |
|---|---|
| 16 bytes of each fingerprint | A client makes both copies, so a collision takes it 2^64 hashes. A forgery passes a check with a chance of 2^-125. |
| One digest for each segment, as [refills](witnessed-signatures.md) have | The door must hold every bundle of the segment, unchecked and unlisted. One that it shed, or one that a client signed twice, spoils thousands. |
| Asking about each batch | It adds a round trip to a door that is late already, and a look-up for each bundle at seven prompt peers. |
| Skipping what the pool has already checked, on a peer's link | That is 5 to 15% of a slow machine's bundles, and a look-up for each costs about 3% of their checks. |
