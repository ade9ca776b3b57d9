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
| The sweep at a checkpoint | The same, unless f+1 list its ID under any signatures. That holds the horizon, and one honest lane has paid. |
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
