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

3b9c5a5c counted a statement only while its key was in the latest committee. A proof has just f+1 statements, so one routine rotation voided every saved proof that the key had signed. That is worse than a forgery which needs f+1 stolen keys.

## Proofs of never: the rule for what is gathered

That rule now binds only the statements that nodes give, in all three clients, followers and the support page. So a thief who runs a relay can no longer end an ordered call as never. Operators sign with their latest key, so a true statement is lost only as a seam passes, and the next round of asking replaces it. `TestRetiredKeysEndNoCall` and its twins show it.

A forged **file** still passes offline, as `TestRetiredKeysCannotDenyACallOfTheirOwnEpoch` shows. The thief's bytes are those that the owners would have signed, and no block records what was denied, so no edition could tell them apart. A handover would have to commit to every ID of its epoch, and each saved proof would need a path that did not exist when it was saved.
