# Testing the executor, the book and the C library

A model that wrote none of them first built a venue outside the checkout from the manual, with makers in Rust and Python. It then ran the book on five real operators, on a busy shared machine. The Python maker ran after it had read the executor's source.

## What the manual lacked

The venue and the Rust maker worked at the first try. The maker with a grant could not find its fills: the manual never said which account owns them. A wallet's address was refused, and the address padded as Ethereum pads it gave an empty stream. A stream now takes the address. The manual also did not say that a venue sees other venues' calls, or that C and Rust sign no grants.

## What broke

| Find | Cause | Fix |
|---|---|---|
| With 9,000 readers and 1,000,000 events a second, events came 4 s late at the median, and two thirds not within the run. | A quiet owner's reader scanned every block since it last woke, from disk. | The publisher moves an idle reader to its owner's next event. The last four blocks stay in memory. |
| Each reader that stopped reading held 2.8 MB in the kernel, which makes 28 GB at the limit. | The socket's buffer grew. | `Listen` bounds the unsent bytes. It is now 33 kB. |
| About 3,000 calls filled the takers' queue, so other owners' takers were dropped. | A cancel that named 1,000 keys' takers queued 1,000 cancels, however often it came. | A call queues at most one repeated cancel. |
| Free keys' switches shut out every owner that had no open order. We calculate 2,400 calls a second for the book. | Switches last an hour, and shared the table of owners with orders. | Orders have room of their own, and so does each key that is kept for good. |
| A disk that filled during the first start left a folder that never opened. | `grants.db` was made in place. | It is made under another name. |
| Strangers' junk could fill the disk with events. | The files had no limit. | See below. |

The two floods were found by reading, and shown on the package and not on a network.

The readers were timed on four Zen 4 cores, with real WebSockets from another process, and events for 2 million owners. Each row is one run of 14 s.

| Live readers | Readers from event 0 | Before: p50, p99, delivered | After |
|---|---|---|---|
| 9,000 | 0 | 4,148 ms, 10,758 ms, 34% | 5 ms, 49 ms, all |
| 8,000 | 1,900 | 3,251 ms, 11,120 ms, 31% | 5 ms, 107 ms, all |

## A limit for the event files

| Option (all but the last only argued) | Verdict |
|---|---|
| Punch holes in the files' starts | The log would begin with zeros, and ext4 ends a file at 16 TiB, which is three days at full rate. |
| A ring | Its size could never change, and `tail` could not follow it. |
| Two files | Deleting 32 GiB at once stalls the publisher. |
| Sixteen parts, each named by the offset at which it ends | Chosen. One rename closes a part and records where the next begins, so the snapshot's format is as it was. |

A part is synced before its rename, so a replay skips it. No part is closed while the file has a tail from before a kill. The parts came with 278a9938.

## What held

- **Kills, full disks and a liar,** in two runs of about 60,000 calls with grants, switches and junk. One copy was stopped 161 times, mostly by SIGKILL, and another had its disk filled 55 times. A third read through a proxy that flipped 352 bits in a follower's answers. All had the log and hashes of a steady copy and a replay, and printed no line twice. Readers that hopped among them got the same events as a steady one. The second run had the parts. A shorter third, after the last fix, held too.
- **A full disk under `grants.db` alone** stops the book with the cause, and it goes on once there is room.
- **Switches through stalls** of 4, 8 and 15 s, with two operators paused. A silent maker's switch tripped before the next taker. A maker that kept sending lost no order.
- **A folder of 0.6.0,** killed at position 60,112. Thirteen kills around its conversion changed neither its hash nor its log.
- **The C library** with 32 threads that used freed and wrong handles, while clients were freed and the network stopped. It had no crash, hang or race, and memory stayed level.

## The ported tests

None of the book's tests is gone. One asks less: a torn line at the log's end was cut on opening, and now stays until the replay writes over it. That follows from the design, in which a reader of the log sees no cut. The bound on held takers is checked as exactly as before, at its new value.

## Left

- **1,000,000 calls a second** with 2 million accounts. A quarter of the executing goroutine waits in the prefetch instruction. I guessed that issuing each call's prefetches together would overlap their page walks. It took 21.3 s against 21.5 s in one pair of runs, so it was dropped. The fixes above were not timed on a quiet machine.
- A taker passes over 10,000 later prices in 100 µs. Avoiding that needs a second index of levels on every order's path.
- `grants.db` had no limit, and [has one now](executor.md#a-limit-for-grants).
- Not tried: power cuts on a real disk, a follower that forges whole pages, passkeys, and the memory of a flood at every limit.
