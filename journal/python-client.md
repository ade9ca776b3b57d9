# The Python client

## The problem

Many traders write Python, and had only the wire format. A client of 53 lines made from that page signed and verified, but had no retries, no order and no third outcome. Those are the hard part.

## Choices

| Question | Choice | Why, and what was left |
|---|---|---|
| How much | Bundles only, straight to the operators. It reads both formats. | Format 1 needs Release, verdicts and marks for swaps, and relays need rules of their own. A `Stream` needs none of them. |
| Transport | aiohttp | It has both WebSockets and the HTTP that handovers need. It follows redirects while it opens a stream, so a trace hook refuses them. |
| Signatures | libsodium, through PyNaCl | Its rule is stricter than ours, so a vote that needs the cofactor would have failed a true certificate. What it refuses is tried again with its own point arithmetic, after multiplying by eight. Python's integers were not tried: a liar could then make each of its votes cost milliseconds. |
| Signing | At once, as a bundle is linked | There are no wallets, so no bundle is ever linked behind one that is still unsigned. |
| The clock | `CLOCK_BOOTTIME` | It runs while the machine sleeps and cannot be set. The other clients watch for jumps of the wall clock, and this one need not. |
| Deep JSON | Parsed in pieces of 100 levels | A valid receipt may nest 10,000 deep, and Python 3.11's parser stops near 1,000. |

It dials doors one after another, where the others race them. A door that accepts and then hangs costs that one link 5 s. It does not pace a replay, since a stream holds only a few seconds of calls.

## Figures

`sdk/python/bench.py` offered single calls of 76 bytes for 6 s, from CPython 3.11 on one core of an AMD EPYC. A localnet with a tick of 20 ms had 14 other cores, with no TLS. Each row is one run, and waits count from the scheduled send.

| Operators | Accounts | Offered a second | Ordered | Core | Median | p99 |
|---|---|---|---|---|---|---|
| 21 | 1 | 10,000 | All | 90% | 50 ms | 448 ms, on a network that had just started |
| 21 | 100 | 10,000 | All | 93% | 47 ms | 138 ms |
| 21 | 1 | 30,000 | 21,000 a second; 11% were not sent | 80% | 161 ms | 1,566 ms |
| 5 | 1 | 10,000 | All | 68% | 23 ms | 56 ms |

The share of the core hardly moves with the rate. Much of the cost is for each bundle and link, and a loop that is busy gathers larger bundles.

The feed gave 37,000 to 49,000 positions in a second of processor time, and 13,000 where nearly every call had a signature of its own.
