# Free keys closed a venue for good

**Found by** a model reviewer, by reading.

**How it showed.** Ten thousand free keys filled the example book's accounts, or a side of its orders. A stranger's revocations filled a table of grants. None of these ever had room again.

**Cause.** Each table had one cap for everybody, and could forget nothing.

## Fixes

- **Accounts.** Those past the first 10,000 must use default nonces, which name their time. The book refuses one that is a minute off, so it can forget such an account. One shared floor of forgotten nonces would fail: a nonce of 2^64-1 raises it for good.
- **Orders.** A full side drops its worst order, and not the newest.
- **Grants.** `Table.Open` gives an owner room of its own. An owner with none left can still revoke, at the price of all its keys. Tables that open nobody give the same results as before.

- **The book's grants.** Each revocation must be kept for as long as a withheld grant may come, and a grant names no time of signing. Short-lived grants for strangers fail for that reason: a long one can be replayed near its end. So a table can now have a `Shelf`, and the book keeps one in a bbolt file. Its event log already took a line for each call, so the disk was never bounded. The state is saved first, with its new records and the shelf's checksum, and each start reads the whole shelf. A model tester found that the first version called every older book with a grant damaged, and that a changed bit undid a revocation in a running book. Each lookup now checks the record, or its two neighbours. Damage that removes a whole record from its page shows only at the next start.

## Bad signatures have no full cure

Anybody may send a revocation, and it must always work. A forged one can name a true owner and key, so only a check tells it from the real one. [The rollup's draw](bug-unpaid-junk-stalls-the-rollup.md) would bound the work, but a thief could then flood the venue and trade past its own revocation. A delay is the smaller harm. `VerifyAhead` uses every core, where one did about 5,000 checks a second.

**Tests.** `accounts_test.go` and `shelf_test.go` in `examples/orderbook`, and `TestTable`.
