# Does edition 7 keep the promises, and leave edition 6 alone?

A model that had written none of it read the changes to the rules from 5e0f9c8c to 32f7d4f7, in under an hour.
It found no way to lose or move a position, or to sign a false proof of never. All of this rests on reading, except what is under "What was run".

| Switch | Why it is safe | Under edition 6 | What else has it |
|---|---|---|---|
| `Marks` | No mark passes its own frontier, or drops anything with a key. A mark can only hold the settled time back, by at most 9 s. | The ledger reads none, and no header has any. | The reference order and the ledger's model. That model shares `settle.Limit`, so it does not check it. |
| `AllDebts` | One of f+1 witnesses is honest, so the owed segments exist. | Leaders meet the new debts. Voters demand only the old. | Only voters apply it, so an audit cannot. |
| `CapsFloor` | A lower floor hides fewer edges. | The cap is off, also while a snapshot is read. | The reference order works out the cap by itself. |
| `CapsTick` | It changes pace, and the most time that a block counts for. | The named tick holds once a block is known. | The audit's search for a start. Doors, the Go client and some local timers still use the named tick. |
| `Leases` | They only hold votes back. A process has 3f honest peers, and needs 2f. | None is demanded. 5e0f9c8c skips their tag. | Not the Spin model, which says so. |
| The rollup's ration | An executor proves the edition by a certified block, and never guesses. Credit lapses at each seam. | There is none, unless the file names one. | The rollup has the number 7 itself, and no switch. |

The audit replays blocks with the operators' own ledger. The clients and the contract read no edition. All four have the new check of a retired committee's results.

## What was run

- The ledgers of 5e0f9c8c and of this code ordered the same 30 random scripts, half of which cross a seam into edition 6. All 12,000 results and horizons were equal, with the hashes of 730 checkpoints.
- The tests of `rules`, `settle`, `ledger`, `audit` and `protocol` passed.
- One simulated story of relays, for the first find below.

## Finds

| Find | State |
|---|---|
| [An expired call kept its place in line](bug-relayed-after-its-expiry.md), and so held up other accounts' relays, in every edition. One client gave each of five operators ten calls a second that lived 5 ms. A bystander who reached three was then relayed after 369 ms, not 125. That is past `deadline`, where one liar gains more. No liar was run. | Fixed for other accounts: 125 ms in a second run. The sender's own relays take 400 to 630 ms, which is a known issue. |
| A woken process can still vote beside its stand-in, if 2f peers lie or never vouched for that. Among five, one liar and one cut link are enough. | A known issue. |
| A reserved door no longer admits only its accounts. It takes 16 empty calls a second from strangers, and counts them before it checks signatures. So strangers can use them up, and a follower with a wrong clock then stays `behind`. | A known issue. |
| The mark of urgency took up to 15 ms from a cancel's life, and a Stream may have a shorter lifetime than that. | Fixed. |
| Amid junk under edition 7, an executor of 5e0f9c8c makes other blocks, with no error. A new one waits at junk in a past epoch, if all operators have pruned that epoch's last block. | [The manual](../docs/evm.md#junk) gives the steps. |
| A gateway that is behind now gives its own senders an old nonce, where it gave an error. That keeps ethers waiting, but is an answer as if it were current. | A known issue. |
| `ErrNoReceipt` said that what one operator reported in time is still ordered. That does not hold if its lane is late. | A known issue. It now says "may", which is a weaker promise. |

## Not read

Earlier changes to the store, doors, followers, clients and rollup, and the Spin model's source. No data folder of 5e0f9c8c was opened, and no real process was run.
