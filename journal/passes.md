# Passes

## The problem

Sending was free. One client with 16 new keys put 22 MB/s on every operator's disk. Reserved doors held about 16,000 keys, did not reload, and one open operator defeated them all.

[The manual](../docs/passes.md) has the scheme. It changes no agreed rule and no stored format.

## When spam reaches the feed

The order outputs a unit only if f+1 lanes list it: 2f+1 give it a key, and f+1 let it block one that has. What f or fewer list is lonely, and dies by the horizon. So the liars alone get nothing ordered.

But once f+1 list a unit, it holds the horizon, and every honest operator must relay it. The liars can list everything. So **a unit is ordered as soon as one honest lane lists it**, and the feed is the union of what honest lanes list on their own word. They do so in five places:

| Place | What pays |
|---|---|
| A door admits it. | The desk asks the Book. |
| A relay, on the word of f or fewer | The same Book, once the signature is checked. Before that, a forger could spend any pass. |
| The sweep at a checkpoint | The same, unless f+1 list its ID under any signatures. That holds the horizon, and one honest lane has paid. [So has one](bug-unpaid-call-holds-the-horizon.md) if its listers and the absent lanes are over f. |
| The predecessor of a lonely bundle | It is relayed as any other. |
| A bundle that was refused only while the operator was behind, and is picked up later | It is kept only if the Book had taken it. |

Promise 4 is untouched, since no Book is asked about what f+1 lanes list.

## The free part

If each operator took the whole free part, a flood that sends each other calls would get n−f times it.

| Option | Why, or why not |
|---|---|
| One lot for each unit, the same at all doors | That makes doors agree on what they all see. A door cannot set the chance without knowing what the others were sent. |
| Charge each operator for all that the feed gains with no pass | A feed does not say what had a pass. An operator would count every holder that had not reached it, and an issuer could starve the free part by showing passes to few. Telling all operators every pass costs 3 kB for each, at each. The first half second of a flood also gets n−f times through. |
| Relay an nth on each lane's word | A liar gives each honest operator the bodies of other units, and so gets n−f times its nth. |
| Refunds: pay n for a unit, and get most back when k peers say that they paid too | This keeps the strict bound, and lets traders use half or more of it. It needs a message for each free unit and a table of them, and gains nothing that a larger `free_calls` would not, but for a tighter worst case. Not built. |
| **Each takes an nth, by door and relay together** | Chosen. The bound needs no message, feedback or timing. The price is that traders who send to all share only that nth. |

Fresh keys and connections are free, so no rule can tell a stranger's cancel from a flood that imitates it from enough addresses. Only work or history could. An expired pass is such a history, and is just what a trader has whom an issuer shuts out. So those accounts have classes of their own. A proof of work was left out, since it favours a flood's hardware over a browser's.

## Whose pass it is

| Option | Why, or why not |
|---|---|
| A connection's, proved by a challenge | It would cover any keys. But an operator could not prove it to another, or find its calls in the feed, so a holder would get its rate at each operator. A follower could not carry its clients' passes, and HTTP would need a round trip. |
| **An account's** | Chosen. The call's own signature is the proof, so a copy is worthless, and a pass can travel by any route. |
| With lending: the holder signs that another key may spend it | Anybody could lend a victim an empty pass, so the borrower must sign too. That is two more checks for each key, and one holder could fill the table. |
| **A holder that signs a bundle pays for its other accounts** | Chosen, for the rollup's gateway and for desks with many keys. It needs no format. It costs one call and one signature in each bundle. |

Passes are kept by account and not by connection, since relays and the feed need them too. Each issuer has a table of its own, so a stolen key evicts no other's.

A pass has two meters. One counts what this operator takes, and the other what the feed gains, in the feed's own time. Charging only the difference was the first plan. An operator that catches up would then have charged ten seconds at once.

## Who names the issuers

| Option | Why, or why not |
|---|---|
| The committee | Released verifiers refuse a committee with a new field. |
| A document that a quorum signs, in the feed | It needs a ceremony to remove a stolen key, and a new rule. Admission needs no exact agreement. |
| Any issuer that f+1 name | The liars and one slow operator could keep a stolen key in force. |
| **Those that most name, with median numbers** | Chosen, as for the budget. |

## As allowances

A pass's quota is one more term of a connection's allowance, after its usual rate. Passes can add up to far more than the capacity, so the level has a factor for them. A connection that meets a limit gets a grant with no overload, and the door's Meter then refuses its excess unchecked.

A follower is the exception. Its strangers would bring a grant on its holders, since a Meter cannot tell them apart. So it keeps a Book too, and operators limit a mixed connection only for more strangers than that lets through.

## Measurements

`workloads/spam.json` is a flood of fresh keys with payloads of 4,000 bytes, at five times the capacity by weight. A sixth of it sends each operator other calls, and half is marked urgent. f liars admit all of it, and invent more. Every run below was checked, and every promise held.

These are on nine shared cores of a Zen 4, with `--time-scale 0.6`. The wait is the p99 of the holders, before the flood and in it.

| Operators | Calls a second | Holders' calls lost | Wait, ms | The feed's spam, of the free part |
|---|---|---|---|---|
| 5, on a core each | 9,000 | None | 487 to 539, 513 to 555, 573 to 647 | 19, 20, 20% |
| The same, with no liar | 9,000 | None | 547 to 563 | 13% |
| No liar, and 60 spammers that connect anew every 0.9 s | 9,000 | None | 547 to 612 | 21% |
| One dead, and no flood | 9,000 | None | 592 to 735, 594 to 741 | |
| 5, with three times the calls at 1,000 bytes, a quarter of the time stolen, and a profile running | 7,500 | None | 539 to **854** | |
| 9, on all the cores | 6,000 | None | 627 to **811** | 14% |
| 21, with a tick of 50 ms | 1,500 | **8%** | 573 to over 2,000 | 14% |
| 21, with a tick of 100 ms | 1,500 | None | 674 to 756 | 14% |

The aim was under 0.1% and 100 ms more. The bound on the feed held each time, but three runs missed that aim. In the two larger ones the liars and the flood's generator took their processors from the honest operators, which used half of the cores or more before the flood. That is the likely cause, and was not proved. A liar that drowns in its own spam also counts as dead, which costs 140 ms by itself.

**Among 21 the aim is missed.** The bound on the feed and every promise held in each of these runs too.

| Where | Calls a second | Holders' calls lost | Wait, ms |
|---|---|---|---|
| 32 cores, one for each operator, at 17c8b411 | 7,500 | None in three runs | p99 495 to 1,008, 473 to 907, 606 to 606 |
| The same, alternately, at eb59162e, before items 2 and 5 below | 7,500 | 0, 17 and 6% | p99 543 to 1,290, and no p99 |
| 21 machines, at 79fa7a02, one run | 150,000 | **12%** | p50 602 to **1,483** |

On the 21 machines the feed gained 308 calls of spam. Honest operators asked their peers for 10,000 to 45,000 runs a second, against about 2,000 before, and their voters went from 24% to 60% busy. [Another entry](lanes-that-list-spam.md) has the cause, and what was tried.

A Book costs 1.3 µs for each unit, with 100,000 holders (`BenchmarkUnit`). Verifying passes one by one took 7% of an operator, at 60 µs each. Doors now verify them together, at 20 µs among 4 and 3.3 µs among 64 (`BenchmarkPass`, three runs). The table is from before that.

## What failed on the way

1. **Doors read the flood for as long as they could afford to,** as they do in an overload. That took a quarter of a core for ever, and 620 ms more at the p99 on a busy machine. A door now stops reading a connection that is far past a limit on passes.
2. **The desk then heard nothing of that connection, and lifted its limit** after 3 s. So the flood came back in waves of 90 MB. The door now keeps a limit while it still refuses for it.
3. **Honest operators fetched the liar's spam** only to decline it, and logged 30 MB a second. Fining the lane's relays did little, since the sweep and segments fetch too. It also let a client cut off all that an honest operator forwards, by showing a pass only there. Now only fetches are slowed, operators share the passes of what their peers lack, and the log gains 2 to 7 MB a second.
4. **Putting such a lane out** was tried once, among nine at 4,500 calls a second, and not kept. Just the two liars went out, no call was lost, and the p99 went from 468 to 602 ms, about as with f dead. But an honest lane can look the same to a peer that has just restarted, or when a holder sends each operator other calls. To be safe it must count only accounts with no known pass, and operators must send a pass ahead of every body that needs it.
5. **One greedy holder at a follower brought a grant on all its holders,** which lost 1 to 3% of their calls. With the rule for mixed connections, they lost none in five runs.
6. **A follower let through more strangers than operators gave it,** and those refused at random. A light stranger there lost 10 or 11 of 25 calls. The follower now takes less after refusals, and it loses 2 or 3.
7. **A client showed all its passes again after any `no_pass`.** A follower's strangers would have caused that every second.

## What is left

[The known issues](../docs/known-issues.md#passes) have the limits. The flood that marks all its bundles urgent is confined by passes, and unchanged without them. [A tester](passes-tested.md) found and mended eight faults. Operators of 0.6.0 were upgraded only on a network with no issuer. Among issuers they count as faulty for the bound.
