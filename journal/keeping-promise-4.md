# Keeping promise 4 in a flood of chains

> **Partly replaced** by [Allowances](allowances.md). Its purses and its lots for chains are gone.

## The problem

[A crowd of single calls](lots-for-chains.md#on-real-operators) with no window broke promise 4 now and then, and nobody had traced why. A flood could also try chains until one won its lot, and so got 8 to 16 times its share.

The breach needs a surge and a loss of processors together. This recipe gave it in three runs of three at 2ef7bf0:

- Five operators have a core each: `tidelab run --cores 1 --ignore-advice`. 8,000 clients send single calls over TLS, with the accounts and distances of `collapse-surge.json`.
- The load steps from 18,000 calls a second to 40,000, for 11 s.
- A second later, two busy loops start on each operator's core, and run for 10 s. They took about half of it.

All figures come from a shared virtual machine, on which equal runs differ by a factor of two.

## The causes

Each operator logged its level, lag and rates every 400 ms. Each cure uncovered the next cause.

| What the trace showed | Now |
|---|---|
| Doors admitted everything until the feed was 2 s late, since the governor remembered a capacity that had gone. | While the feed falls behind, the backlog may be at most what it passes in 2.5 s at its present rate (`admit/bound.go`). |
| Relays stopped at a lag of 2 s, but doors admitted until 2.5 s. What two lanes listed then waited 3 s for a third. | An operator goes on relaying what f+1 lanes list, for as long as blocks become final. |
| Bundles that waited behind holes were listed in bursts, at up to twice the peak, even with the doors shut. | They wake only while the lane has under a second's worth on its way (`replica/listing_window.go`). |
| The desk's tick stood still for over a second while it signed statements and wrote to clients. Its wish lapsed, and the level opened. | Statements have their own goroutine, and an eighth of crowded processors. A lone outlet may keep 32 MiB before others must write for it. |
| A late feed brought 12,000 Heads and 5,000 probes a second. The end of advice brought a Watch to every operator for every open call. | A crowd behind a late feed is advised as in an overload. Its statements go with its refusals. The Go client asks no further operator until one has signed. |
| Receipts waited up to 2 s behind a round of Heads and refusals. | They go first (`door/priority.go`). |
| With nothing admitted, reading and refusing still took the core, and the lag rose to 3.5 s. | Past a lag of 2 s, a crowd's reader and writer each keep to a quarter of the processors (`socket/rest.go`). |
| Touching memory took 15 to 25% of a full core, where it should take 5. One slow page counted as spare time. | The time is measured over the whole pause. |

So the guess that operators listed too much was only half right. No bound on the backlog helps if refusals then take the processors that should order it.

## What each step gained

These are checked runs of the recipe.

| Build | Breaches of promise 4 | Calls with no outcome 8 s after the load |
|---|---|---|
| 2ef7bf0 | 4,203; 2,805; 3,155 | 184,603; 41,009; 95,792 |
| Touching, the lane's window, steadier lots and fewer writes | 9,205; 4,656; 7,100; 1,500 | None |
| Relays go on | 1,360 | None |
| Statements apart from the tick, and the calmer crowd | 0; 243 | 0; 59 |
| The bound | 0; 4,866 | None |
| Receipts first, and resting | 0; 0; 0 | None |

Another machine then ran 2ef7bf0 and the finished work in turn, with two networks side by side. The latter includes [the cutback](cutting-back.md).
The host took a quarter or more of the time in each first run, and the generator was then 3 to 12 s late.

| | 2ef7bf0 | Now |
|---|---|---|
| The recipe: breaches | 149; 3,432; 2,468 | None |
| Calls with no outcome | 286,633; 144,303; 0 | 87,748; 0; 0 |
| Ordered a second, in the surge's last 8 s | 158; 1,447; 2,791 | 1,159; 3,259; 2,782 |
| With no busy loops: breaches | 85; 0; 0 | None |
| Calls with no outcome | 274,732; 0; 0 | 80,797; 0; 0 |
| Ordered a second | 281; 3,534; 5,184 | 5,375; 8,759; 7,397 |

So such a crowd still gets far less than the 18,000 that it had before the surge, and the starved network is not back 5 s after it.

In the governor's model, the bound alone cut the longest wait from 4.9 s to 3.3 when the capacity halved, and from 5.9 s to 4.8 when it fell to a third.

**The bound is no proof.** What was listed before the capacity fell must still be ordered, so a deep enough fall breaks the promise. Before the last two rows, three busy loops did, and so did two with clients that had windows. The second passed when it was run once more at the end. The first was not run again.

## A flood that hunts for a winning chain

Any lot that lasts tells its holder the next outcome. So fading a chain's rate by the door's clock, which was the plan, would not do: the flood would keep many light winners instead.

A connection now has a **purse**. Each call earns its chance, and each admitted call costs one. A chain that finds the purse empty loses until it draws again. A connection may owe 16 calls, and a turn at 16 times its usual rates.
The purse applies only where under a quarter of chains win. Above that it would cut an honest newcomer's only chain, and a flood that matters pushes the level below it.

Three more faults showed on the way.

- The door counted a bundle's accounts alike, so one known account's call lifted 500 strangers'. It now goes by calls.
- Its filter took one stranger in 32 for known, and another at each operator. It now takes one in 2,000, and corrects those that send much.
- A chain that lost froze its count of usual calls at whatever it had reached, which differed between doors. It now goes by its own history. Relays fell from 30 to 50% of what was listed to 10 to 15%, in one run each.

Two old demands cannot be met by lots. One refused every bundle whose predecessor the door had not seen, which another old test forbids; such resends are now held to their share. The other has a door check a chain that loses, and stays an open bug.

## Streams with no window

**The targets are still missed, and nothing here raised them by more than the noise.** These are unchecked runs with `--sessions 2 --tick 8ms`, two networks side by side, on a machine that held about 110,000. They show thousands ordered a second, of 260,000 offered for 17 s, without the first 3 s.

| The gate | Holding 64 MiB | Holding 256 MiB | Longest lag sampled |
|---|---|---|---|
| Wakes all at once | 16, 23, 27 | 17, 69, 31 | 2.9 s |
| **Has a window** | **17, 27, 41** | 24, 19, 36 | 1.9 s |

2ef7bf0 ordered 19, 16 and 24 of 280,000. The first window woke chains in turns, and ordered 5, 12 and 6: every chain stayed so late that 86% of what was listed died. Now one chain catches up before the next begins.

The loss has three parts.

1. At the onset, slower operators fetch up to 50,000 bundles a second that are waiting in their own sockets. The lag passes 2 s, the level falls to nothing, and every chain gets a hole.
2. A chain with a hole yields nothing for about 3 s, though its bundles are checked and held. About 40% of what is then listed dies on the way.
3. The largest maker is a fifth of the offer, and most of the capacity that is left. The level cannot settle on either side of its lot.

Next I would have a late door judge a bundle by the level at the time of its arrival, and wait for its sockets before it fetches. After that, a door could keep refused bundles unchecked, so that a short dip makes no hole.

Gathering a light client's Watches for a second was tried, and dropped. They already leave with its next call.

## Large payloads

A door stops reading a flood that is over its account's limit. Each does so at other moments, so each admitted other transactions, and the feed had about twice the limit. An account that has met its limit is now also charged for what the others admit.
With five operators on one idle core, an honest client's p99 beside such a flood went from 914 ms to 312, in one run each. On a core that other programs also filled, it still lost a tenth of its calls.
A network that carries less than one account's limit still suffers from that account's first second. Only a lower limit would cure that.
