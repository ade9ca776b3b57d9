# An EVM rollup

## The problem

A prototype drove stock geth from the feed, through its Engine API. One invalid transaction failed a whole block, and finding 10 among 1,010 took 21 s. Four of five sends in a row vanished, as geth's pending nonce knew nothing of Tidewater.
So go-ethereum is a library here, in a module of its own. The options below were argued, and only the chosen ones built.

## Cutting blocks

| Option | Verdict |
|---|---|
| At each certificate | Which ones a reader sees is [chance](settled-time.md), so copies would differ. |
| At each new entry time | Two blocks of the network can share a time, so a certificate cannot close one. |
| By tenths of a second of entry time | Chosen. A certificate whose settled time has passed the tenth proves that no entry will join it. |

A block ends early when the largest transaction might not fit. Cutting when one does not fit would let an invalid transaction, which is free, cut blocks.

## The gateway

| Option | Verdict |
|---|---|
| One stream for all, or a few | Shares signatures, but a lost bundle stalls every user on it for 3 s. |
| `SendAfter` on one stream | Keeps each user's order, but is not held back in an overload. |
| A stream and an account for each sender | Chosen. It costs a bundle for each transfer. |

A send waits for its outcome, because no wallet asks why a transaction vanished. ethers caches the pending nonce for 250 ms, so a quicker answer would make it reuse one.

Anybody can copy a transaction into the feed ahead of its turn, where it is skipped. So only the skip of the gateway's own copy ends a send.

`max_payload` is 4 KiB by default and cannot change, so a large transaction goes in parts. One bundle gives them consecutive positions or none, so the executor holds at most one unfinished transaction, and saves none.

## State

go-ethereum's path scheme prunes, but after a kill it falls back by 128 blocks or more, which the feed may no longer have. The hash scheme, committed at each block, loses only what the database had not logged. It grows for ever.

## Speed

[The target is missed](../docs/evm.md#tests-and-speed). A replayed transfer costs 393 µs of processor time, so 8 cores could do twice as many. But about 100 µs of it is in one goroutine:

| Part, in blocks of 700 among 10,000 accounts | µs a transfer |
|---|---|
| Executing, of which 22 is reading accounts from the trie | 33 |
| Updating the trie | 35 |
| Writing its nodes and the block | 27 |

Not tried: go-ethereum's trie prefetcher, and writing a block while the next executes.

On four starved cores, 10,000 senders at once did not finish in 70 s. In a profile, their calls had 80% of the time and the executor 2%. The guess is that bundles waited in the run queue until they expired, so checks now take at most three quarters of the threads.
Its gain by itself is not known: a run without it was cut off at 35 s, but one with it needs about 30. With operators and senders on the same 8 cores there is no figure: that run lost its folder by mistake.

## What failed

The first test told its own binary to act as the program through a `TIDEWATER_` variable. A localnet hides those from its operators, so each ran the tests, and started five more.
