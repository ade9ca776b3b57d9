# A package for executors

## The problem

The example book ran 7,000 calls a second, since it wrote its whole state as JSON after each page. It took 20,000 accounts and told no trader anything. The rules on nonces, cancels and takers had cost [several bugs](nonces-for-each-key.md) in that one example, and every venue had to copy them. The target was 1,000,000 calls a second on 4 cores with 2 million accounts, and a restart within 10 s.

## Who owns the state

| Option (all but the last only argued) | Verdict |
|---|---|
| The venue gives Save and Load | A background save needs copy-on-write in every venue, and a forgotten field shows only after a kill. |
| A second replica that stops to save | Twice the work of the busiest core. |
| A key-value store on disk | Microseconds for each call. |
| Tables of values without pointers, which the executor owns | Chosen. Saving, loading and hashing need no code in a venue, and the garbage collector sees none of it. |

A snapshot marks all tables frozen. A goroutine copies them aside, and execution copies any 4 KiB that it reaches first. So pointers into tables never move, and memory doubles. Go leaves any bytes in a struct's padding, so that is zeroed before hashing.

The hash covers the tables' bytes, with their free lists. That is cheap, but a converted folder has other hashes than a replay with the same results. A sum over records would avoid that, but then no record could link to another by its index.

A live copy releases takers at certificates, and a replay at the next entry. So a snapshot is named by its position and its count of releases, and those in mid-feed are taken just after an entry's releases.

## Events

Repeating calls after a kill writes the same bytes over the log's tail, and prints only what is new. That holds only while the rules stay the same. So a file marks a running folder, and other rules are refused until a clean stop.

A queue for each reader needs a limit, and a second path for readers past it. A chain of events for each owner needs a table that junk can fill. So events go into blocks of 4 MiB with 1,024 buckets by owner, and a reader is only a place in them. An owner who shares a bucket with a busy maker scans that maker's events too.

## Rules that changed

- **Nonces.** 128 nonces for each of 2 million keys are 2 GB in every snapshot. Keys after the first 10,000 already had to use fresh default nonces. They may now use counters too, and their stale default nonces are dropped, since those are refused anyway.
- **The switch** is a taker that was placed one delay before its deadline. So it obeys [the limits of the settled time](takers-after-a-stall.md), and live copies and replays merge the two in one order. After a stall an entry's time may be only 10 s old, which can trip a switch that the true settled time would not.
- **No `cancel all` for one market.** It would walk all of an owner's orders for free, or need another table on every order's path.
- **Old folders.** Anybody could send `cancel all` to a book of 0.6.0, which ignored it, and [a replay would then disagree](bug-book-cancels-of-other-keys.md). Asking for `-keep-results` after any junk would have stopped nearly every folder. So the conversion reads the feed between the first and last ignored payload.

On 60 random feeds with grants, counters, default nonces and full sides, the new book printed exactly the lines of the one that it replaced. Folders that 0.6.0 wrote on a real network are in the tests. The snapshot's format is version 1, from e44244a5, and its tables took their present layout in e62712e0.

On five real operators, one copy was killed 20 times during 120,000 calls, and another ran into a limit on file size. Their logs and hashes equalled those of a steady copy and a replay. A reader that reconnected through the kills got the same 148,009 events as one that did not.

## A limit for grants

`grants.db` grew until the disk was full, which stops the whole venue. Owners are free, so strangers can fill any limit. What matters is what a full table does.

| Option | Why, or why not |
|---|---|
| Forget grants that have expired | A flood chooses far expiries. A forgotten key could also trade for itself, or take another owner. |
| Forget the oldest revocations | A grant carries no time of signing, so a thief could replay one. |
| A limit in the file's bytes | Those differ among copies, with the moments of their snapshots. |
| **Count records, and take no new key past the limit** | Chosen. A key that has a grant can still be revoked, which at most doubles the count. A revocation in advance is refused, but so is the grant that it would stop. |

That last argument fails if the limit rises afterwards, so `Open` refuses to raise one that was reached. The price is that a flood can shut out new wallet keys for good. The default of 2^26 is therefore large: 33 keys for each of 2 million accounts. Four cores can check that many in an hour. Among issuers, strangers who get the whole default free part need nine hours, and ten days if they send the same calls to all 21 operators.

The count is taken from the file at each start, and the limit is among the snapshot's hashed settings since 4e805d73. `BenchmarkShelf` gave 339 bytes and 625 ns at opening for each of 2 million revocations, in one run on a busy Zen 4. Nothing was run at the default limit.

## Speed

A read that misses the cache takes 235 ns on these virtual machines, and 13 ns if many overlap. A call follows about ten links, so the floor is about 130 ns with perfect overlap, and 2.3 µs for a call that misses every time.

| Change | 2 million accounts, medians of three |
|---|---|
| No fetching ahead | 575,000 (355,000 to 615,000), on a busy host |
| Fetching one link of each of 64 calls at a time (287e2275) | 689,000 (463,000 to 725,000), alternating with the row above |
| A ring for a full window of nonces, a parser of its own, and the sides' end prices kept apart | 893,000 (820,000 to 925,000), on a quieter host, so the gain is not known |
| A line of six calls in place of groups, to overlap fetching with work | 888,000 (808,000 to 911,000), alternating with the row above |
| Fetching neighbours without Go's check for nil, which waited for them, and thawing before the log's sync | 7 to 9% more in each of three pairs, side by side on single busy cores. The manual's figures are from before it. |

I expected the line to gain a fifth, since a fifth of the profile was in the prefetch instruction. It gained nothing, and that share stayed. The instruction seems to wait for the page walk, which is slow under virtualisation. Every variant gave the same hashes.

**What stands in the way.** With 2,000 accounts a call still takes 0.9 µs, and no function has a tenth of it. So the limit is now one goroutine's instructions more than memory, and the target is missed by 11%, or 20% with the feed. Splitting by market would need nonces for each market.

### Moving work to another core

A later profile of the executing goroutine had a quarter in the prefetch instruction, 7% in parsing, 5% in encoding events and 3% in copying their batches. 9fd3a4ee parses each page on another core, and 87b655c1 also hands batches over without a copy. Each row ran the three side by side, on four cores each of a 32-core AMD EPYC.

| Accounts, and the host | As it is, calls a second | Parsing beside | Both |
|---|---|---|---|
| 2 million, uneven; quiet | 702,000, 809,000, 873,000 | 758,000, 872,000, 905,000 | 739,000, 900,000, 875,000 |
| Even; quiet | 659,000 | 691,000 | 683,000 |
| Uneven, then even; busy | 571,000, 585,000 | 545,000, 568,000 | 545,000, 558,000 |

Alternately, with two books on the machine, the uneven book took 675,000, 919,000 and 958,000 as it is, and 855,000, 933,000 and 1,035,000 with parsing beside. The even one took 646,000, 860,000 and 957,000, against 826,000, 870,000 and 958,000. The host grew quieter throughout, which favours the second of each pair.

So parsing gains 4 to 8% on a quiet host and loses 3 to 5% on a busy one, and the copy gains nothing. It passed 1,000,000 in one run of twelve. It also needs a new public hook, and pages that two goroutines may read at once. Both were removed in 3bfe70dd. The host moves the figure more than either.

## The rollup

`evm/` shares nothing with this but `FollowSettled`. Its nonces are Ethereum's, it has no grants or takers, and its state is go-ethereum's database, committed with each block. Using the executor would change what it stores and delete no rule, so it stays as it is.
