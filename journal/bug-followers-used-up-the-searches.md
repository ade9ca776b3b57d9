# Followers of one operator used up its searches for proofs of never

| | |
|---|---|
| Found by | A model that tested [the proof of the horizon](bug-follower-took-a-word-for-expired.md), which brought it in. No release had it. |
| How it showed | Followers whose `--via` named one operator answered `timeout` in place of `expired`, and a trader's proof through that operator came late. |
| Cause | Each such follower wants the other operators' statements of one ID a second. An operator makes [8 searches a second](bug-proofs-that-never-came.md), and each served one stream. |
| Fix | Up to 64 streams share a search, while their IDs fit in one statement. So an operator serves about 500 such followers, with no more connections than before. |
| Test | `TestHundredsOfStreamsShareAFewSearchesForTheOthersStatements` |
| Cost | A stream gets statements that also list other streams' IDs, of up to 8 kB each. The bound of 64 keeps a stranger from multiplying that. |

On real processes, five operators and 32 such followers shared three cores. An expired call was posted to each follower, twice.

| | Followers that said `timeout` | Median answer | A trader's proof |
|---|---|---|---|
| 0.7.0 | 0 | 0.4 s | 1.3 s |
| Before the fix | 15 and 17 | 5.9 s | 4.1 s |
| Now | 0 | 2.4 s | 1.2 s |

**Left.** An operator makes no search in an overload, and 16 streams with many IDs each can fill its queue. A follower that reads only from it then says `timeout`, where 0.7.0 took its word.
