# Rejoining from an old or empty disk

**Problem.** An operator that forgot what it signed can vote twice, or time out with an old certificate and
so let a receipt be lost. It must find out, keep quiet for long enough, and then vote again without a
person's help.

**The starting rule** was to adopt the peers' highest certificate, of view c, and vote from view c+2. That
holds when a timeout leaves only the current view. Timeouts here may name a later view, to skip dead
leaders, and that breaks it twice. The forgotten self may have entered a distant view while every peer is
still in c. And its forgotten timeouts may reach further still.

| Option | Verdict |
|---|---|
| Bound the view by the peers' certificates alone | spin finds two conflicting blocks (`IGNORE_PEERS_TIMEOUTS`). |
| Believe the peers' timeouts without limit | One liar would silence the operator for good. Not run. |
| Let the stale operator time out with the adopted certificate | spin finds a lost block (`TIMEOUT_WITH_AMNESIA`): it may have committed under a certificate that no peer holds yet. |
| **Timeouts reach n views at most; believe the peers' up to that; sign nothing for n views more** | Safe in the model with a liar and three wipes. |

The counterexamples take a liar and two wiped disks among five, which is more than f. The rule is kept
anyway, so that a stale operator that is noticed takes nothing from the margin that the quorum has.

**A later timeout may name less than a forgotten commit.** The simulator's judge forbade that, and one seed in
50,000 did it: the operator alone held a certificate, committed, and lost its disk. The judge was wrong. Take the
first honest timeout that names less than its signer's commit of a block that ever becomes final. The signer is
past that block's view, so it has adopted a later view's certificate, which outranks the block, or an opening's.
The opening's q timeouts are earlier and include an honest committer's, so that certificate is high enough too.
There is no such first timeout, then. Forbidding the harmless ones would silence the operator for want of a certificate that
nobody holds. So the judges allow one only below a commit from a lost disk, and only once they have seen a quorum
leave that view naming no more.

**Getting back in.** n views on is the same leader again, so a rejoin is one renewal that keeps the central
seat, and a liar gains no seat by asking. A lying answer can make it two, so two are granted at once. In
the simulation on the world map, a renewal pauses output for 263 ms, or 309 with 20 ms of jitter, and the
p99 wait around it rises from 392 to 584 ms. That is why each operator then gets only one a minute.
Past its ration it waits until the view is 20 s old. A shorter ration for each would have multiplied by f; the view's age
is shared, so liars gain at most three renewals a minute between them.

**A liar did gain a seat by asking.** A wish for view v+n once counted for every view before it. One operator's grant and f liars' wishes for a liar's view were then f+1,
and all followed. Five liars changed the view 18 times in 10 s on the world map, with pauses of 1.6 s. So a renewal has its own message and its own count.
A flag was needed, and not just the view's number: after a change of leader, an old wish for v+n would look like blame.

**The price.** A stale operator signs no timeout, so its renewal needs q others. If more than n-q disks are
replaced at once, the network stops until enough of the real ones return. That is beyond f faults, and
stopping is the safe failure.

**What is not caught.** Evidence that only the peers who did not answer hold. The lane header is signed
every tick and kept on peers' disks, so this needs the operator to have been cut off from every answering
peer since its disk was copied. It is then one faulty operator.
