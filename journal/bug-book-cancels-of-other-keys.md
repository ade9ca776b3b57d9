# Three faults in the book's cancels

A model tester found these in [nonces for each key](nonces-for-each-key.md), on real processes.

**A key that swept up after another was shut out for good.** A revoked key had used nonces far in the future. The next key sent `cancel NONCE` for 200 of its orders, which had been filled. Each cancel spent that nonce for its sender, and the book ignored all of the sender's next ten orders.
A key signs its cancel after its order, and its nonces rise. So a default nonce above the cancel's own is no longer spent, and only stops an order for a minute. Refusing just the nonces far in the future would have left a desk whose clock is slow, and one that counts.

**An upgraded book disagreed with a replay.** Release 0.6.0 ignored `cancel NONCE of KEY`, and a replay executed it for a plain key. Anyone could send one before a venue upgraded. Only granted keys have that form now, and books with grants need `-keep-results` anyway.

**Cancels of a waiting taker had no bound,** and takers can now wait without limit. Once 10,000 wait, only a taker's first cancel is added. A book of 0.6.0 in which that many once waited can therefore differ from a replay.
