# Further signatures fill disks and close doors

| | |
|---|---|
| Found by | A model tester of the core. |
| How it showed | 37 MB of transactions, with ten signatures to an ID, grew each operator's folder by 72 MB, and by 67 MB more in 26 s of silence. By the sums, a larger flood [closes all doors](bug-h1-r4-checkpoint-size.md) until it expires. |
| Cause | A reference that takes no position is in every checkpoint until it expires, and each checkpoint is logged whole. |
| Fix | **None.** |
| Test | `TestFurtherSignaturesAreWrittenToDiskOnce` and, with the limit shrunk, `TestFurtherSignaturesCloseNoDoorToOthers`. Both are expected to fail. |
| Cost | None. |
| Tried and failed | A limit on the references that an operator lists for one ID, built in the three forms below. Each failed on these tests, whose client gives every operator another signature, so none went on to random seeds. |

| Limit | Result in the simulator |
|---|---|
| One from clients; relays are free | No change: the same bytes on disk, and all doors close. It would stop only a client that gives one operator several. |
| One, relays included | No reference gets f+1 reports. Of 200 transactions, 8 were ordered. |
| Two, relays included | References that honest lanes listed stay pending, and so stay in checkpoints. The judge finds that memory is not flat. |

An honest operator must list the first signature that it sees, so a client can always have n listed for one ID.
To log only what a checkpoint adds would cure the disks, and is a new stored format. The doors need [lanes that list IDs](bug-n19-relaying-order.md). Neither was built.
