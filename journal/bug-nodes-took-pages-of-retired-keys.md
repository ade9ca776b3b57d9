# A node took pages that retired keys forged, from a peer or its bucket

| | |
|---|---|
| Found by | What [the fix for clients](bug-retired-keys-online.md) left open. |
| How it showed | In the simulated network of the tests, one faulty peer with a quorum of retired keys filled a refilling node's archive with another feed. It could also give a joiner a false window or a false checkpoint. A forged volume in a bucket was served, and refilled from. |
| Cause | Those paths checked certificates, and not that their trees begin the seam's. |
| Fix | They make the client's check, with its code. |
| Test | `anchors_test.go` in `internal/store/catchup`, and `anchor_test.go` in `internal/store/bucket` |

**Catching up.** An answer under a doubted certificate waits for the receipts of the few positions that lead to its seam. They are ordinary requests for single entries, so peers of 0.7.0 serve them. Any peer may, and each receipt is checked from the seam's root down, so a false one is blamed on its giver and not on the answer. Waiting answers fill their peers' windows, so the receipts have a scheduler of their own. A checkpoint that retired keys could have signed is taken only if f+1 peers offer it, since a true tree says nothing of the state beside it.

**The bucket** takes those receipts from the disk, the place, or else other nodes. A volume that fails the check counts as false. One that cannot be checked is only unreadable.

| Also weighed | Why not |
|---|---|
| Chain each answer to the one above it, since backfill goes newest first | Answers come out of order, so one slow peer would hold all. It cannot pass a gap. |
| Let the witnesses of signatures vouch | Their digest covers no entry, and 0.7.0 knows no other. |
| Have the server attach the path | Peers of 0.7.0 could not serve old history. |

**Cost.** Nothing until a certificate is doubted, which takes 2 retired keys of 5, or 4 of 21. Then each answer waits for one more round trip and is hashed twice. If every peer has lost a position on the way to a seam, what comes before it in that epoch is not fetched either.

**Left.** The reports of an old epoch are still proved only by its certificates. Forged ones change no position, but could mislead an audit.

**On real processes.** Five operators ran a false history into a bucket, and then the true one with the same keys, three of which they rotated. On that bucket, a follower of 0.7.0 gave a false receipt for 8 of 8 positions, and the new one for none. A new disk refilled 300,000 positions from four peers of 0.7.0 in 1.8 and 1.7 s, against 2.0 and 3.6 s for 0.7.0. No real peer served a forgery.
