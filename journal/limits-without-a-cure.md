# Do the limits that are said to have no cure really have none?

> **Partly replaced** by [The limits, checked again](limits-checked-again.md). That has the present verdict on most rows.

A model that had written none of the arguments read each one, and looked for a cure that keeps the other promises. No cure below was built or run, but for those called tried, and [parts of the two for a follower's clock](bug-lying-upstream.md#a-slow-wall-clock).
A quorum is q operators: 4 of 5, 7 of 9, or 15 of 21.

| Limit | The argument | Verdict | Cure |
|---|---|---|---|
| [Too many stale disks halt the network](bug-h5-stale-disks.md) | Any way on could lose a receipt. | **Does not hold** at 2 of 5, 3 or 4 of 9, and 7 to 9 of 21. It holds above those. | While at most q-f-1 disks are stale, every receipt has an honest signer with a current disk. So timeouts from **all** current disks could open a view, and vouch for the rest. A liar could only keep the halt. It is a new rule of agreement, which is safe in a small model but [spends the quorum's margin](bug-h5-stale-disks.md#a-way-on). |
| [A follower with a slow clock can be held behind](bug-lying-upstream.md) | A wall clock cannot tell a trailing upstream from its own error. | **Does not hold** | Small: have one call ordered at each start, stay `behind` until its receipt, and let that set the clock forward too. A follower behind a reserved door then needs the next cure. |
| [One with a fast clock stays behind at a reserved door](bug-lying-upstream.md) | Any liar could refuse its call, so it cannot believe a refusal. | Holds only in part | Small: let it sign that call with a key that the door admits. |
| [One client shuts out the rest behind an unlisted proxy](bug-paused-streams-and-split-prefaces.md) | A door that believed any header would let a client choose its address. | Holds only in part | Let an untrusted header divide only its own socket address's share. A forger then gains nothing from other addresses. Nothing helps if the proxy names no caller. |
| [Lying leaders in a row pass 5 s, and delay proofs of never](bug-t2-lying-leaders.md) | Agreement without chance needs f+1 rounds. | Holds only in part | It holds for 125 operators. For the test's 33, nine delays are 1.1 s, and for 21 the bound is under 3 s too. Those misses come from this design. Leaders by lot, or several at once, would be a new protocol. |
| [A receipt can name a later block](bug-n20-receipt-names-later-block.md) | A certificate gives only the size after its block. | Holds only in part | An edition could sign the size before it too, so a reader could tell. Today a refill could ask other peers just when the times disagree, and keep the lowest. A block with no certificate of its own stays as it is. |
| [Retired keys forge old receipts and saved proofs of never](bug-retired-keys-forge.md) | The forged bytes are those that the owners could have signed. | Holds offline, for what is already saved | Online, a path to the seam's root, as that entry says. A receipt that saved the path would be safe offline too. |
| [One start shuts out releases before 5c5849b](bug-earlier-release-passes-over-volumes.md) | A start writes catalogs that they misread, and waiting for a peer is worse. | Holds only in part | Keep the catalogs in memory until a peer answers or the disk is full. That is much work for releases older than the last. |
| [A leader picks its taker after a stall of 9 s](holding-the-settled-time.md) | An entry cannot say that the settled time trails by 10 s. | [Cured in edition 8](takers-after-a-stall.md) | Readers that ignore a time which trails by 9 s were tried. A live reader and a replay then differ. |
| [A needed operator slows down under load](no-operator-to-spare.md) | What is listed already takes k times as long. | Holds only in part: for k without limit | Its sums are right, and its inputs were not checked. A ninth is a trade: refuse a third of the peak while f are out. |
| [A burst that misses a needed operator](bug-burst-delays-bystanders.md) | It must fetch every body, and nobody knows its rate until its link is full. | Holds only in part: for fetching | Let operators declare a least rate for their links, and admit by that while f are out. |
| [Junk gets a wallet's first transaction overtaken](bug-unpaid-junk-stalls-the-rollup.md) | A new carrier looks like junk. | Holds only in part: for executors | The gateway can check the sender itself. It could use a carrier that has credit, or send its copies at once amid junk. |
| [One absent operator stops a first start](first-block.md) | It may hold a history. | Holds, as a trade | Starting with n-f would let fewer mistakes begin a second history. Nothing is ordered yet, so a new genesis without it loses nothing. |
| [Liars win close races](bug-w6-r9-tilt.md) | In a ring of single dissents, every order overturns a lead. | Holds | None for zero. It does not show that the figures for five liars or slow relays are the least possible. |
| [A batch stays open](bug-r5-long-batches.md) | Promise 3 puts a whole cycle in one batch. | Holds | None. The valve's further 4 to 7 times is a trade for speed. |
| [A quorum that is rolled back whole gives a position twice](bug-l6-old-disk.md) | It looks just like a long loss of power, which must end unaided. | Holds | Only state outside the snapshot, such as a remote signer. |
| [A snapshot with memory, or two running processes, sign twice](bug-waking-beside-a-stand-in.md) | Each copy sees what a lone process would. | Holds | The same. Leases cover the process that wakes after its stand-in. |
| [All operators mark their keys again](bug-backups-hold-the-marker.md) | A network that lost everything looks like one that never ran. | Holds | Only a record off their machines. A deadline in new genesis files would narrow the window. |
| [A blackout leaves the handover with the leaver](bug-leaver-cannot-restart.md) | With one more dead, the rest are no quorum. | Holds | None. They cannot know whether the seam became final. |
| [Time that n-f frozen machines lost returns slowly](bug-small-wrong-answers.md) | It looks like a bad time server, and a step forward cannot be undone. | Holds | Only a person's word, or a second source of time. |
| Waits on processors that are starved without limit | Some pause breaks any fixed bound. | Holds | None. It excuses no miss under a bounded load. |
| [A client whose every address has gone](bug-idle-client-stranded.md) | It has nobody to ask. | Holds | Only one address that lasts. |
| [Old readers hang at a bundle, and older clients get no receipts after a handover](bug-small-wrong-answers.md) | Released programs cannot change, and nodes cannot tell them from sound callers. | Holds | None that tells the truth and keeps a retired committee retired. |
| [Raising `retain` at the upgrade gives `lost`](bug-raised-retain-at-the-upgrade.md) | A true loss leaves the same disk. | Holds | Only the operator's word. A setting for the old size would spare the start that prunes. |
| [One operator sees a plain `POST` first](bug-small-wrong-answers.md) | The sender gave it to nobody else. | Holds | None, short of refusing such posts. |
| [A format 1 call is ordered after a later one](bug-format-1-ends-on-a-refusal.md) | It signs no predecessor. | Holds for operators | A client can hold each call until the last is decided, or use a Stream. |
| [Junk stalls a rollup under edition 6, and can delay a first transaction under 7](bug-unpaid-junk-stalls-the-rollup.md) | Only a recovery tells junk from a payer, so skipping any changes results. | Holds | None that keeps results. |
| [Bad signatures slow a venue](bug-free-keys-close-a-venue.md) | Anybody may send a revocation, and only a check tells a forged one. | Holds | None while sending is free. |
| [A trader steers its held taker](bug-taker-backs-out.md) | Steering and a rival's stalling give the same feed. | Holds | Only fees, or accounts that are not free. |
| [A lane is hidden beside more than 2f laggards](what-a-cut-owes.md) | They and the liars are n-f, and see just what f deaths would show. | Holds | None. From f+1 to 2f it is open: the cure that was tried stalled the network. |
| [A format 1 call ends as unknown in long outages](bug-unanswered-call-ends-unknown.md) | A proof needs a running network, and the call must end in time. | Holds | Only to keep it open, as a Stream does. |
