# One liar made a new archive skip reports for good

| | |
|---|---|
| Found by | A model tester of the clients, in 3 runs of 3. |
| How it showed | An archive began with `--from 20 --keep-reports`. The nearest operator proved the first page by its newest certificate. The archive never asked for about 950 blocks, called them pruned, and was ready. |
| Cause | It took its first block from that certificate, which may be of any later block. |
| Fix | The certificate is only where it begins. It goes back, up to 1,024 blocks at a time, until it holds a block whose parent's watermark is older than its first entry's time. A receipt proves that time, and a block names its parent. The blocks on the way count as missing, and an archive that 0.7.0 cut short mends itself. |
| Test | `TestAFollowerFindsItsFirstBlockThoughACertificateNamesALaterOne` |
| Rejected | Going back to a certificate whose size is at most the first position. That needs a block before the first, which an upstream archive with the same start lacks. |
| Cost | One more read of a bundle at each start. After a lie, it may keep some blocks from before its start. |
