# Nonces for each key

This replaces the shared window of [grants](grants.md), and of [the book's first nonce rule](bug-w2-order-book.md).

## The problem

The example book, whose rules the manual recommends, kept one window of 128 nonces for all of a wallet's keys. A model tester showed two faults on real processes (`book-shares-nonces-among-keys`).

- Two desks each sent 200 quotes every 250 ms. The book ignored 585 and 1,116 of 8,000 receipted orders, since one desk's burst pushed the window past the other's.
- One key sent 400 random 64-bit nonces. After its revocation, the book ignored all ten of the next key's orders.

## The rule

Each signing key has its own window, and only its own calls move it. An order is named by account, key and nonce. The hard part is `cancel NONCE`, which names no key, and which any of the wallet's keys could send.

| Option (all but the last only argued) | Verdict |
|---|---|
| A wider shared window, and no nonces far in the future | Desks that count from 1 still collide, and some burst passes any width. |
| A cancel finds only its sender's orders | A revoked key's quotes could never be pulled. |
| A cancel removes the nonce for all of the wallet's keys | With counters, a desk that cancels its filled order removes the other desk's. |
| An early cancel spends the nonce in the other key's window | 128 such cancels shut that key out for good. |
| The sender's own order first, other keys' only if the sender has not used the nonce, and `cancel NONCE of KEY` | Chosen. |

An early cancel of another key's order is kept apart from the windows, and lapses after a minute. At the default `max_expiry_ms`, an order that was signed before it has expired by then. Without a key it covers only a default nonce, since a counter's next value is the other desk's too.
A cancel that finds another key's order spends nothing. Otherwise a new key that counts from 1 would lose its own order with that nonce.

Nonces far in the future are not refused. They now harm only their key, and a refusal would change the results of books that have no grants.

## Books of 0.6.0

The state's version is 4. A book that took no grant has the results of a replay, and goes on unasked. One with grants needs [`-keep-results`](bug-book-strands-and-disagrees.md).
Its wallets' shared windows stay, frozen, so no order is placed twice across the upgrade. A window that lies in the future refuses only the nonces in it, which frees a wallet that one key had disabled. Saved orders name no key, and any of the wallet's keys cancels them.

## What is left

- A desk that counts its own nonces, and cancels one whose order was never ordered, removes the other desk's order with that nonce. Naming the key avoids it.
- Places in the tables now go to keys. So a flood of free keys keeps a known wallet's new key out while it lasts, as it does a new wallet.

The tests are in `examples/orderbook/cancels_test.go`.
