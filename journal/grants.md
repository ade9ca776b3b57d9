# Grants

> **Partly replaced** by [Nonces for each key](nonces-for-each-key.md). Keys of one owner no longer share a window of nonces.

## The problem

Traders hold Ethereum keys and passkeys, and the network takes only Ed25519. Checking those curves at the doors would cost each operator 27 cores for secp256k1, or 13 for P-256, at 150,000 tx/s. A wallet would also ask its user about every order.
So the owner signs once for an Ed25519 key, and only executors check that. The options below were argued, and only the chosen ones built.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who sends a grant? | The key that it names. | Anyone: a stranger could grant a trader's key first, and take its orders. |
| How does a grant end early? | By a permanent revocation of one key, which may come before the grant. | Deleting the grant: a replay, or a grant that a thief held back, would restore it. |
| Do messages have serial numbers? | No, since each changes nothing the second time. | Serials would allow revoking all keys at once. But two devices must then agree on the next, and one phished serial can use them all up. |
| Does a payload name its wallet? | Yes. | Only recovering it: a signature for another venue would then grant for a random address, with no error. |
| Which sites may use a passkey? | Those that the venue lists. | Any: a passkey also works on its site's subdomains. Hashing the origin into the account: a site that moves would lose its accounts. |
| What does a full table do? | It takes no new key, and still revokes its own. | Evicting: that would revive revoked grants. |

EIP-712's domain has the network ID as its salt, and no chain ID, because a venue need not be a chain.

## Costs and checks

| Owner | Payload in bytes | Parsing and verifying |
|---|---|---|
| Ethereum key | 142 | 198 µs |
| Passkey | About 380 | 78 µs |

The times are from one run of `go test ./grant -bench Verify` on a busy AMD EPYC. About 5,000 bad grants a second therefore fill an executor's core, which is why `Parse` gives the owner before any signature is checked.

The vectors were signed by ethers 6.18 and by Chromium's virtual authenticator. viem 2.58 gave the same bytes as ethers. No browser wallet or physical authenticator was tried.
