# Retired keys forged receipts and proofs of never (partly open)

| | |
|---|---|
| Found by | Model testers, by reading. Both forgeries were then reproduced in Go, TypeScript and Python, and the first in Solidity, which checks no proofs of never. |
| How it showed | A reader that held the handover took another root for the seam's own size, or another result for its height. It also took f+1 retired keys' word that an ID of their epoch had no position. |
| Cause | A retired committee was bounded only by its last height, size and time. |
| Fix | A retired committee's result must be one that can lead to its seam's. |
| Test | `TestRetiredKeysCannotContradictAHandover`, its vectors in both SDKs, and `TestARetiredCommitteeCanNeitherExtendTheFeedNorHandOver` |
| Cost | `handOver` takes 5.34 million gas, from 5.27. |

## What is left

A **quorum** of retired keys can still forge a receipt under a smaller size than their last. `TestRetiredKeysCannotForgeAnEarlierBlock` shows it, and is expected to fail.

No offline rule can refuse that and keep saved receipts. A saved receipt holds only what its committee could sign, and the handover holds only a later root, from which no earlier one follows. So a true receipt and a forged one look alike.

A reader that is online could demand a path from the old root to the seam's. That needs a new answer from every node, made of blocks that it may have pruned, and was not built.

## Proofs of never: tried and undone

3b9c5a5c counted a statement only while its key was in the latest committee. A proof has just f+1 statements, so one routine rotation voided every saved proof that the key had signed. That is worse than a forgery which needs f+1 stolen keys. `TestRetiredKeysCannotDenyACallOfTheirOwnEpoch` is expected to fail. What is left to try is the stricter rule for the statements that a client gathers live.
