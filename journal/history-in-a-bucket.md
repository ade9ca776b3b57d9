# History in a bucket

## The problem

At the target load an operator writes 3.3 TB a day, so it had to fill its disk or delete history. A bucket can keep it, but it belongs to someone else, and may be slow, full, away or lying.

## What counts as confirmed

| Option | Why not, or why |
|---|---|
| The upload's answer, or a listing | A bucket that lies or forgets then costs history. |
| Read each volume back as it is uploaded, and keep a list | It shows nothing of the days until the volume is pruned. The list needs a write, just when a long outage has filled the disk. |
| Verify each volume before pruning, as a refill does | It needs no list, but a core verifies about 85 MB a second, and that checks no index. |
| **Read it back before pruning, and check an HMAC at its end** | A core does about 440 MB a second. The only state is a secret in the data folder, and what the bucket lost meanwhile is uploaded again. |

The price is that a new disk trusts none of its predecessor's volumes, and uploads again what it fetched, as it comes to prune that. A node that never prunes reads back only each volume's last 32 bytes.

## Noticing a loss

At first a node could not tell a volume that the bucket had lost from one that it never had, and answered `pruned` for both. Gaps in the listing cannot tell them apart, since an outage leaves one too, and an emptied bucket has none.
So the node now records the ranges that it has confirmed, which are usually one of positions and one of blocks. Pruning does not wait for that write, because a full disk has no room for it.
If the node is killed before it can write, its next patrol [records those volumes from the listing](independent-check-12.md).

A patrol compares the record with one page of names each second. That would go through a year at the target load in about a day, and costs a small bucket one request a minute. It reads no contents.

## Finding a volume

The first plan listed the bucket at each start. A year at the target is 9 million volumes: 9,000 requests, and over 400 MB of memory.
So a name begins with the height, size and time of one final block, which rise together whoever wrote it, and the node searches the listing itself.
Among 30 million names a cold search takes at most 40 requests, and a repeated one none. A small bucket takes one.

An ID gives only a span of time. So a lookup reads the indexes of all volumes from `max_expiry_ms` before its expiry to the third after it. One that was ordered later still is answered `pruned`, which promises nothing.

## Reading without slowing trading

The plan had a hook in the archive, where it answers `pruned`. But its readers hold the desk's permits, which live receipts and pages need too, so a bucket that hung would have stopped those.
The desk now gives the permit back first, and asks the bucket under permits of its own. Exports that begin in the bucket have their own too.

### Under load

Five operators and ten streams shared 16 cores, at 150,000 tx/s in bundles of 30 calls of 76 bytes. One operator uploaded to SeaweedFS on other cores, which was then paused. Each row is one run, in windows of 10 s, and no call was missed.

| Bucket | Its operator's cores | Another's | p50 | p99 |
|---|---|---|---|---|
| Taking uploads | 1.09 to 1.19 | 0.61 | 28 ms | 50 to 52 ms |
| Paused, in the same run | 0.73 | 0.62 | 28 ms | 49 ms |
| None | 0.50 to 0.56 | 0.48 to 0.55 | 22 to 23 ms | 37 to 39 ms |

Pausing changed no wait. The two runs differ by 5 ms, and so do their operators with no bucket, by a fifth of their processor time. The rest of the machine was busy, so that gap is not shown to be the bucket's, nor shown not to be.

## What went wrong

- The uploader and the confirmer kept separate accounts. After a listing that left a name out, the uploader wrote that volume again, over one that was confirmed. Both now share the uploader's.
- Blocks with no certificate before a hole can go in no volume, and were counted as confirmed for good. They now count only while the hole lasts.
- Both came from reading the code after one seed in 40 of the property test failed. Neither was its cause. That was retention's floor, which stayed above history that had been fetched again, and which a tester found at the same time.
- That tester let two bytes rot in a file that was not yet uploaded. Pruning stepped over the hole before peers had mended it, and left the bucket a gap. It now waits for their verdict.
- minio-go takes a reader's `io.ErrUnexpectedEOF` for the end of the object, and would complete half an upload. It ends a listing in silence when its context ends, and limits no answer's size.

## Against S3's documents

These were read in Amazon's page on multipart limits, and in the API's own descriptions.

| They say | Here |
|---|---|
| Up to 10,000 parts of 5 MiB to 5 GiB | Parts of 8 MiB, each with its MD5 |
| Joining parts can take minutes, and fail after status 200 | It gets 5 minutes, and a test sends such a failure |
| A page has up to 1,000 names, and may have fewer than asked | It follows the token until it has 256 |
| Directory buckets list in no order | Such a listing is refused |
| Parts cost money until an upload is aborted | A failed one is aborted. The manual asks for a lifecycle rule, for kills. |

## Cost

The table is one run for each of two sizes of bundle, with 540 MB of feed and no reports, on 8 cores of an AMD EPYC that SeaweedFS shared. A refill counts what it stores: the benchmark's rate over its `read/stored`.

| Job | MB/s | MB for a second of a core |
|---|---|---|
| Upload | 100 to 130 | 83 to 109 |
| Confirm | 261 to 374 | 423 to 465 |
| Refill | 174 to 207 | 78 to 93 |

    go test ./internal/store/bucket -run '^$' -bench SeaweedFS -benchtime 1x

One goroutine uploads, so expect it to fall behind in a burst of over about 300,000 tx/s, and to catch up afterwards.

## Missed

[A refill](#cost) runs at about 190 MB/s, against a target of 400. In its profile, rebuilding and verifying took 9.2 s over all cores, of which signatures were 2.3. Storing took 2.7 s on one goroutine, in 5.7 s of wall time.
Next would be to store from each worker, and to fetch the next volume while the last is synced. It also reads 15% more than it stores, which is not traced.
