# Cancels through any stall

This extends [takers after a stall](takers-after-a-stall.md), and settles its hung dial.

## The problem

Operators waited for makers by a set of timers, and clients kept to timers of their own. Nothing tied the two sets together, so model testers found a case just beyond each:

- A pause of 850 ms was no break, but killed cancels that lived 500 ms. Takers won 24 to 30 of 30 races.
- A dial that hung took 5 s to fail, and operators waited 5 s. Takers won 18 of 18.

Reading the clients showed more of the kind. A connection that had gone dark was kept for 3 or 9 s, doubled after each miss. In an overload the proof of a cancel's expiry was sought only every 4 to 8 s. A cancel's copies needed a budget of 100 calls.

## No rule can do without time

We looked for a rule with no timer, and there is none at the operators. A model tester checked both arguments, and its findings follow them.

1. **A maker that is cut off looks like one that has gone.** Take two runs that differ only in whether a silent maker has a cancel. If takers ever go on in one, they do in the other. So operators must give makers a time, and clients must keep to it.
2. **A stranger can copy any maker.** If a cancel may live 1 ms, ordinary jitter kills it, and an operator that waits for its successor waits for anyone who sends such cancels. So a cancel needs a least lifetime, or one stranger holds all takers.

The first is sound, if takers must go on without a maker that has gone. It shows that some time is needed, and not that 300 ms or 5 s is right. The second is narrower than it reads. It holds only for a rule that waits for every late cancel, and cannot tell accounts apart. One that waited once for each resting order would bound a stranger by what it had paid for.

A venue could do without time, by suspending a maker's quotes after a stall until it is heard again. That changes what a book decides, and does nothing for a venue that uses only `Delay`.

## The rule

What remains is one contract, in `protocol/advice`, that both sides are tested against.

**A client rides out any stall shorter than a hiccup,** which is 300 ms. It already left no door sooner, and now a cancel lives at least 500 ms. That is the default lifetime under the lowest cap, so it fits every network.

**An operator heeds any longer stall, whatever its cause.** It watches one number: how far its own doors and 2f+1 lanes have reported. That stands still in a pause, behind a hung door and in a cut, and f liars cannot stop it. After a stall the operator listens for as long again before it marks. If a cancel comes late or a connection ends meanwhile, the stall was a break, and makers get their whole time.

**Nothing in a client makes a cancel wait.** While one is open, it dials each second beside any dial or connection that has no answer, and takes whichever opens. A cancel's copies need no budget, and its proof is sought at the usual pace in an overload.

No agreed rule changes, since a later mark is always true.

| Other design (all only argued) | Why not |
|---|---|
| Every late cancel is a break | Anyone could hold all takers. |
| Every stall of 300 ms is a break | It needs no evidence, but holds takers for 5 s after each hiccup of a busy machine. |
| Cancels live at least 2 s, and operators stay as they are | It overrides the lifetime of the new quote beside a cancel, fails under a cap of 1 s, and helps no client of 0.7.0. |
| Count stalls of the feed | A lying leader and a stranger could together hold takers. |
| Stamp a call by when the kernel got it | TCP gives only the time of the last bytes, and it does nothing for a cut. |
| Give up a dial after 1 s | A slow handshake would never end. |
| Ping every client before a mark | It needs the same timer for the dead, and costs a round trip to 100,000 clients. |

## Results

`TestACancelThatIsKeptGoingPassesEveryTakerWhateverItsLifetimeAndTheStall` draws the stall, its length, the lifetime, the delay, the distance and what befalls the maker's connections. It uses the Go client's sender.

| | Races that takers won |
|---|---|
| The whole rule | 0 of 60 |
| Operators heed no stall | 6 of 60 |
| Clients dial nothing beside a hung dial | 5 of 60 |
| A cancel has no least lifetime | 0 of 60, and 2 of 60 with an earlier draw |

Over 1,500 seeds a taker [won once](bug-taker-passes-a-cancel-on-its-way.md). In the first 600, takers went on within 7.5 s of each stall's end.

Its first draws spread lifetimes and delays evenly up to 30 and 10 s. They passed 400 seeds, but caught almost nothing with a part removed, since a long delay hides every fault. It now favours short ones.

On real processes, takers won 0 of 30 races in the short pause and 0 of 18 with hung dials. With makers in TypeScript and Python too, they won 0 of 64: in pauses of 600 ms with a lifetime of 100 ms, and with dials that hung through stalls of 0.7 and 5.1 s.

`TestAMarkThatWaitedForAHungDoorIsDropped` let a second go by between two passes, which is now a stall. Its passes are 150 ms apart, and its assertions are the same.

## Cost

- After a stall of 300 ms or more at over f operators, takers wait as long again. If it did harm they wait about 5.5 s, as after a break. With thousands of clients some connection always ends, so there every such stall costs that.
- A stranger who can stall the doors of f+1 operators for 300 ms can hold takers. That took 900 ms before.
- A new quote that is sent with a cancel also lives at least 500 ms.
- A client with a cancel has up to five more dials open to each node that it cannot hear.

## What is left

[Spells that recur](spells-that-recur.md) has since mended the first two cases here, but for a maker that stays cut off.

A maker whose connections die in silence during a stall that is no break gets only the time of listening. So does one that stays cut off for over about 2 s after a break. That is the first argument above. `TestACancelGoesFirstThoughItsConnectionsDieUnseenInAShortStall` shows it, and is expected to fail.

Short stalls that recur [hold takers for good](bug-short-stalls-hold-takers-for-good.md).

Three more faults of this rule were found and fixed: [a cancel on its way](bug-taker-passes-a-cancel-on-its-way.md), [an idle maker's lost connection](bug-idle-makers-loss-goes-unseen.md), and [redials on a thin line](bug-cancel-cuts-a-thin-line.md).
