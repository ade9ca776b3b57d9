# A full bundle was sent for each of its positions

| | |
|---|---|
| Found by | A model tester of clients and followers. |
| How it showed | For 16 MB of bundles of 256 KiB, a follower read 22 to 24 GB and fell behind. Every replay paid again. |
| Cause | A page's budget went by entries. The first paid for the whole bundle, which left nothing for its other calls. |
| Fix | The budget goes by units, in memory, on disk and in a bucket's volumes. A bundle that is stored in several pieces, as a follower of an older operator stores it, is joined from one copy. A replay's stride no longer cuts a page's first bundle. The same follower now reads 94 MB, with its reports. |
| Test | `TestAReadersBytesStayInProportionToTheFeedsWhateverTheBundlesSizes` |
| Cost | None that shows. No page has more bytes of bodies than before. `/v1/feed` gives at most 1,000 entries, so it carries a longer bundle twice. |
