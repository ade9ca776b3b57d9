# A join rested its honest peers for short answers, and ordering stopped for minutes

**Found by** a model tester, on real operators of 0.7.0. Release 0.6.0 resumed in 2 s.

**How it showed.** With calls of 4,000 bytes, the quorum needed an operator that had to join. No receipt came for up to 114 s.

**Cause.** A joiner asks for 8,192 entries at a time, without bodies. A peer that reads them from its disk stops after 4 MiB of bodies, and abridges the answer to 1 or 2 kB.
An answer that ended early with under 64 KiB counted as a liar's scrap. So every honest peer rested, for up to 16 s at a time.

**Fix.** The asker judges an answer by the positions in it as well. An honest peer that ends early has read 4 MiB, which is at least 32 of the longest calls, so only fewer make a scrap.
It then asks that peer for about as much as it gave. Otherwise a request for 8,192 of the longest calls took 130 round trips to one peer, while the others stood idle.
That also leaves a liar who trickles with only a few positions to sit on.

**Not taken.** Having the peer read on until the request is full. Peers of 0.7.0 would not, and one request could cost 512 MiB of reading.

**Test.** `TestAJoinIsNotHeldUpByHonestAnswersThatEndEarly`, with calls of 4,000 and 65,536 bytes. It joins in about 2 s. Before, most of the window was still lacking at its limit of 4 s.

**Cost.** A liar can end each answer after 32 positions and not rest. It is then asked for no more than 64.
