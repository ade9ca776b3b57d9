# Lanes that list spam

## The problem

With [passes](passes.md), five liars that list a flood get nothing into the feed. But among 21 machines at 150,000 calls a second, holders lost 12% of their calls, and their p50 went from 602 to 1,483 ms. The aim was under 0.1%, and 100 ms more. **That aim is still missed at full size.**

## The cause

The first guess was that cuts wait while operators fetch the liars' runs. That was the smaller part in this run, and [the larger on quiet hosts](#why-holders-are-held-back). These are one healthy operator's mean lags on the 21 machines, before the flood and in four spells of 4 s within it.

| Leg | Before, ms | In the flood |
|---|---|---|
| n-f lanes are stored | 140 to 160 | 160 to 210 |
| It has voted for the block | 250 to 260 | 360 to 440 |
| A quorum has | 340 | 730 to 980 |
| The result is final | 450 to 470 | 970 to 1,400 |

Honest voters were about twice as busy in the flood. Three honest machines had a slow processor or lost up to half of their time to the host, and their voters filled. Three liars drowned in their own spam. That is more than f, so quorums waited for them, and operators shed load.

A profile of three honest operators among nine gave the voter's 3.5 s in 30:

| Work | Seconds |
|---|---|
| Trying each bodiless run twelve times | 1.0 |
| Storing segments | 0.5 |
| Pinning what is pending at a checkpoint | 0.3 |
| Moving the lines | 0.3 |
| Asking the passes, within the other rows | 0.2 |

## Spending less on them

c1501772 has these four changes. Only the last was kept.

- A run whose bodies are past its lanes' allowance has one try for each lister, and not twelve. It no longer holds up its lane's line for 1.8 s. It is wanted at once if f+1 list it.
- The passes are asked once for each lister, who may have brought the pass.
- A lane is spamming only past twice its free part. One declined call was enough before. So a flood that sent each operator other calls had every honest lane limited to 200 fetched calls a second.
- A checkpoint does not look up a bundle that the pool still holds.

The first three took `BenchmarkSpam` from 12 to 15% of the voter to 9 to 12%, in five alternating pairs on a shared Zen 4. Each pair gained 21 to 37%. None changes an agreed rule, and the first three do nothing without issuers.

Among nine on nine shared cores, with 25,000 calls of spam a second, all four took three honest voters from 3.5 to 1.9 s, and from 3.2 to 2.4 s. Pinning went from 0.3 s to 0.1 s or less. The host was too busy to judge the wait: the flood added 658 ms at p99 before and 923 after, and in the second pair lost 5% of the calls before and added 739 ms after.

**But the wait grew.** These are `workloads/spam.json` among 21 on 32 cores, at 7,500 calls a second, in four alternating pairs. The host was busy in the first two. No call was lost.

| | More at p50, ms | More at p99, ms |
|---|---|---|
| Before | 380, 70, 28, 27 | 591, 137, 67, 94 |
| After | 109, 46, 32, 31 | 248, 238, 138, 134 |

So on a quiet machine at that rate, the code as it stands added 67 to 108 ms, which is about the aim, and these changes missed it. The next section has the likely cause.

## The three changes apart

Each change got a switch. These are three rounds of a 12 s flood among 21 on 32 cores, at 7,500 calls a second. The host was busy in the first round, less so in the second, and quiet in the third. Bytes and wants are those of the median honest operator. The first run, with no change, lost 155 calls, and no other lost any.

| Change | More at p99, ms | From lanes' links, MB/s | Runs wanted a second, in the third |
|---|---|---|---|
| None | 2,057, 150, 73 | 9.1, 10.4, 10.2 | 720 |
| The passes are asked once | 103, 103, 51 | 10.5, 10.2, 9.8 | 760 |
| Spamming only past twice the free part | 1,994, 226, 65 | 11.0, 10.4, 9.9 | 820 |
| One try for each lister | 120, 255, 72 | **13.5, 13.1, 12.1** | 950 |
| All three | 257, 171, 90 | **14.8, 13.6, 12.3** | 1,020 |
| All three, and Slow | 338, 305, 100 | 14.8, 14.3, 12.2 | 940 |

The waits are too noisy to name a change, but the bytes are not. Twelve tries had spent a lane's 200 fetches a second on the same few runs. With one try, all 200 went to new bodies of 4 kB, on the link that carries the lane's segments.

855a6077 therefore charges fetched spam for its bytes too. In three alternating pairs it halved what the links carried, from 8.9 to 10.2 MB/s to 4.8, and wanted under half as many runs. The flood added 92, 144 and 57 ms at p99, against 747, 270 and 66 with today's relay. Only the last pair had a quiet host, and today's relay had the busier one in the first.

**On 21 machines it did not win, and was removed again** (59327600). These are all the runs at 150,000 calls a second.

| Relay | Holders' calls lost in the flood | In the next 10 s | Honest operators that were short of processors |
|---|---|---|---|
| Today's | 20% | 13% | One had 32% stolen. |
| The same | 11% | None | One was behind before the flood, and two had 15 and 19% stolen. |
| c1501772 | 1% | None | None had over 8% stolen. |
| 855a6077 | 25% | 24% | One was behind before the flood, and another's voter was full. |
| The same | 17% | 5% | Three had 19 to 33% stolen. |

The losses follow the hosts more than the relay. Three to five liars drown in their own flood within 3 s, so a quorum needs nearly all 16 honest operators, and the slowest set the pace. The one good run of the cheaper relay was also the only one on quiet hosts.

## Why holders are held back

Even that run lost 1%, and its p50 went from 520 to 1,066 ms. Its honest voters were at most 66% busy, so their work was not the limit. Whenever the liars were listing at full speed, most voters took 0.1 to 0.4 s from the leader's proposal to their vote, against 0.02 s before. The leader took none. Each wanted 40,000 to 110,000 runs a second, while pending calls grew by about 25,000. The feed's lag then passed a second, and the operators shed load.

So votes do wait for the liars' runs, as first guessed. The rest is by reading. A cut owes what f+1 tips acknowledge, and the five liars and the leader are that many, which is why Slow gains nothing. A voter has by then asked the liars for those runs in bulk, and they are too busy to answer. Once two holders have been asked, the next waits 500 ms (`fetch.Round.mayRepeat`), even if it is the leader. Asking the holder of a proposed segment at once might end that. It would change every overload's fetching, and was not built.

## Other grades

fa021e45 grades a spamming lane Slow or Out. These are `workloads/spam.json` among 21 on 32 cores, at 7,500 calls a second, under an honest leader. Each ran three times, alternately. No call was lost, and every promise held.

| The spamming lanes are | More at p50, ms | More at p99, ms |
|---|---|---|
| As before this work | 259, 41, 32 | 459, 108, 87 |
| Cheaper, but not yet wanted at once at f+1 | 59, 48, 31 | 184, 246, 138 |
| The same, and Slow | 53, 56, 37 | 207, 155, 124 |
| The same, and Out | 68, 60, 60 | 221, 215, 188 |

The host was busy in the first round. The flood is a twentieth of its full size here, so this shows what cuts wait for, and not what the voter spends.

**No defence can keep to 100 ms against every liar.** With the liars' lanes Out, every block waits for the farthest honest lane, as [with f dead](what-a-cut-owes.md#cost). Liars can always have that by falling silent. So the aim that can be met is to be no worse than with f dead.

Slow gained nothing clear. Out saved 6% of an operator's processor, and is not safe:

| Evidence against a lane | Why it will not do |
|---|---|
| It lists much that is declined here. | A holder that sends each operator other calls makes every honest lane do so. |
| The same, for accounts with no known pass | An honest lane does so for its own reserved rates, for a pass that has just expired, and while the issuers change. A liar evades it by having one small holder sign each bundle. |
| Much of it stays lonely in the ledger. | All would agree, and an honest lane could stop in time, as for [broken frames](charging-for-entries.md). But that takes several checkpoints, and lets a holder make an operator refuse its other clients. |

Only the first was built. To fetch or acknowledge such a lane slowly would hide it just as well.

## What is left

A flood that sends each operator other calls has every honest lane limited to 200 fetched calls a second, since one declined call is enough.

Every operator still fetches, logs and orders the stub of each lonely entry, and keeps it pending until it expires. To end that, a segment would have to be valid without its lonely entries, which needs a new form of segment and a new rule.
