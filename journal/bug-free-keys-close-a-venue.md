# Free keys closed a venue for good

**Found by** a model reviewer, by reading.

**How it showed.** Ten thousand free keys filled the example book's accounts, or a side of its orders. A stranger's revocations filled a table of grants. None of these ever had room again.

**Cause.** Each table had one cap for everybody, and could forget nothing.

## Fixes

- **Accounts.** Those past the first 10,000 must use default nonces, which name their time. The book refuses one that is a minute off, so it can forget such an account. One shared floor of forgotten nonces would fail: a nonce of 2^64-1 raises it for good.
- **Orders.** A full side drops its worst order, and not the newest.
- **Grants.** `Table.Open` gives an owner room of its own. An owner with none left can still revoke, at the price of all its keys. Tables that open nobody give the same results as before.

## What is open

Free owners, bounded memory and permanent revocations cannot all hold. Each revocation must be kept for as long as a withheld grant may come, and a grant names no time of signing. Short-lived grants for strangers fail for that reason: a long one can be replayed near its end. So only a venue with deposits can be safe. The example has none, and `TestFreeOwnersFillTheBooksGrantsForGood` is expected to fail.

**Tests.** `examples/orderbook/accounts_test.go`, and the last three cases of `TestTable`.
