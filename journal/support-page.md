# The page for support staff

`tidewater audit --explain` needs a terminal and both IDs, while a customer knows only an account or one ID.

## Choices

- **The follower runs the audit.** Recomputing the order needs the ledger, and the whole window of the feed. A browser would need a second ledger, and millions of entries. So the browser verifies receipts, bodies and proofs of never, and the page says that the stamps rest on the follower.
- **The audit reads only the follower's disk.** Fetching reports on demand would let a visitor make operators work.
- **`--support` is off by default,** because any visitor can start an audit. One runs at a time, for at most a minute.
- **The script is the TypeScript client's checks, bundled and committed,** so that Go alone builds the program. A test fails if it is stale.
- **The script holds no library.** Bundling the client whole would commit a copy of the `@noble` packages. Web Crypto and a short SHA-256 stand in for them. So the page needs HTTPS or localhost, and it refuses signatures that pass only the cofactored rule. To lift both limits, delete the stand-ins and their two hooks in `build.js`.

The follower waits for a second of later reports before it explains a call. Otherwise a slow operator would seem never to have seen it.

## Cost

One run, on 8 cores, after five operators had ordered 150,000 tx/s in bundles of 100 for about 25 s: a pair took 2.2 s.
An ID that was never ordered took 7.4 s, because the audit replays its whole life. The follower's memory peaked at 1.2 GB.
