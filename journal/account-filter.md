# The feed filtered by account

The whole feed takes 347 Mbit/s at 150,000 tx/s, and a retail trader wants only its own calls. An entry names no account, so no filter can prove that it is complete without a change of the agreed rules. This one proves only inclusion.
Readers now use [signed sections](partial-reads.md), which need no such change. The filter stays for the support page, and for clients of release 0.6.0.

## Choices

Only the chosen design was built. The other figures are estimates.

| Question | Chosen | Not chosen |
|---|---|---|
| Transport | A long poll over HTTP, which only followers route. | A frame on the stream would add a branch to every operator's door and desk. |
| Proof | A list of the answers that lookups give. Go and TypeScript could verify those already. | One proof for a page saves nothing for an account with one call in a block. A maker would gain, but it can read the whole feed. |
| Index | A secret 32-bit hash of the account at each position, in memory. A bitmap for each 4,096 positions lets a search pass over most. | Lists by account need memory for each of 2 million accounts. An index on disk is a new stored format, with its own pruning and repair. |

A waiting reader is woken with the position of its account's first call. So it searches only what was ordered between two of its requests, and an idle reader costs a request every 10 s.
Older positions are read from the archive, in turn with replays of the feed, so they hold up no reader that is current.

A follower that lags answers `behind` in place of an empty page. Otherwise its readers would see an idle account, and never move to another follower.

## 10,000 readers

Five operators on loopback ordered 150,000 tx/s, in bundles of 100 calls with 80-byte payloads. Each of 10,000 readers followed an account that made one call a second, without TLS.
The follower had 8 cores of a busy host. Each row is one run of 20 s, from a throwaway program. Waits run from the scheduled send to the reader.

| Run | Calls delivered | p50 | p99 | Follower's cores |
|---|---|---|---|---|
| First version | 76% | 5.8 s | 11.2 s | 4.6 |
| With the bitmap, and a permit for each core in place of four | All | 2.5 s | 4.0 s | 4.2 |
| The same code, with lighter readers | All | 333 ms | 937 ms | 7.8 |
| A reader that is a block behind waits too | All | 154 ms | 247 ms | 6.6 |

In the first two runs every reader was the verifying Go client, and readers and operators could use the follower's cores.
In the last two they kept to 8 other cores. Only 100 readers verified, and the rest decoded and counted their calls. The follower's memory peaked at 760 MB in the last run.

Two guesses were wrong:

- A search in a line seemed cheap enough. But a late reader searches further, so readers that fell behind stayed behind. Searching took 34% of the follower's time, and now takes 2%.
- A request waited only if it began at the feed's very end. Any reader slower than a block got an empty page at once, and asked again.

## Left

Reading calls back from disk still takes 21% of the follower's time, though they are recent. The likely cause is that `Archive.keep` leaves out a block's middle pages, so that the gap empties the archive's memory of recent ones.
Nothing was run with TLS, or with 21 operators, whose certificates are nearly four times as long.
