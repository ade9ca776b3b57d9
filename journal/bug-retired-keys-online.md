# Retired keys could forge receipts and pages for a reader that knew the handover

[An earlier review](limits-checked-again.md#the-rest) by a model found it. A handover bounds the size of what its old committee signs, but any smaller tree passed.

**Fix.** All three clients now have the node show that such a tree begins the seam's. That covers lookups, receipts on a stream, pages and an account's calls.

**With nodes of 0.7.0.** They serve no proof of consistency, and give each position only under its own block's certificate. But an audit path holds the peaks of the tree before its entry, whoever signed it. So the reader takes the receipt of the seam's last position, and checks its peaks against the seam's root. It then opens the peak in which the doubted tree ends, by the receipt of that peak's last position, and so on. That is one `/v1/positions/N` for each zero bit, at most. The positions are known in advance, so they take one round trip, and near certificates share most of them. All are later than the doubted tree, so pruning takes none before it takes the tree itself.

**When.** Two quorums share 3 of 5, 5 of 9 or 9 of 21 seats. A certificate is doubted once its votes by retired keys, plus f, reach that. So a change of edition, or of one key, costs nothing.

**Replays.** In Go, the pages that arrive during one round trip are checked together. Each vouches for the certificates that end in it, so only the last needs the node. To chain pages by their left peaks alone would have spared the second hashing, but a page's certificate mostly ends inside the next page.

| Reader, on one machine with four cores | Keys in use | Keys retired |
|---|---|---|
| Go, `BenchmarkReplay` with `-retired`, one run | 1.68 million calls/s | 1.43 million |
| TypeScript, 100,000 calls from five operators of 0.7.0, two runs | 1.0 and 1.1 s | 1.5 and 1.3 s |
| Python, the same | 1.3 and 1.3 s | 1.5 and 1.6 s |

TypeScript and Python wait one round trip for each page of 256 kB. Far lines were not timed.

**It fails safe.** A node that has yet to reach the seam, or has a hole at one of those positions, proves nothing, and the reader moves on. The path proves the tree and not the certificate's other fields. So a doubted certificate gives no settled time, and the next entry gives it.

**Left.** A saved receipt has no such path. A node's reads of its bucket, and an operator's catching up, do not use the client and make no such check. Their readers do.

**Tests.** `TestRetiredKeysForgeNothingForAReaderThatKnowsTheHandover`, `TestOnlyATrueTreeLeadsToTheSeam`, TypeScript's `committee.test.js` and Python's `test_seam.py`. The vectors are in `protocol/testdata/prefixes.json`.
