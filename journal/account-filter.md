# The feed filtered by account

The whole feed takes 347 Mbit/s at 150,000 tx/s, and a retail trader wants only its own calls. An entry names no account, so no filter can prove that it is complete without a change of the agreed rules. This one proves only inclusion.

## Choices

Only the chosen design was built. The other figures are estimates.

| Question | Chosen | Not chosen |
|---|---|---|
| Transport | A long poll over HTTP, which only followers route. | A frame on the stream would add a branch to every operator's door and desk. |
| Proof | A list of the answers that lookups give. Go and TypeScript could verify those already. | One proof for a page saves nothing for an account with one call in a block. A maker would gain, but it can read the whole feed. |
| Index | A secret 32-bit hash of the account at each position, in memory, searched in a line. | Lists by account need memory for each of 2 million accounts. An index on disk is a new stored format, with its own pruning and repair. |

A waiting reader is woken with the position of its account's first call. So it searches only what was ordered between two of its requests, and an idle reader costs a request every 10 s.
Older positions are read from the archive, in turn with replays of the feed, so they hold up no reader that is current.

A follower that lags answers `behind` in place of an empty page. Otherwise its readers would see an idle account, and never move to another follower.
