# A page that failed its check vouched for forged ones before it

| | |
|---|---|
| Found by | A model that tested [the check of old pages](bug-nodes-took-pages-of-retired-keys.md). |
| How it showed | A peer with three retired keys of five answered a refill with forged pages, and took the votes off the last. The refilled operator then gave false receipts, 6 of 406 sampled, in two runs on real processes. With those votes left on, or with the fix, it gave none. Only the peer was a changed build. |
| Cause | A page needs no path to the seam if a later one of its answer vouches for it. That was settled before any was verified, and a certificate with no votes raises no doubt. Backfill then stored page by page, and failed only at the last. |
| Fix | An import of several pages stores all or none. Answers with bundles, the bucket and the client already verified first. |
| Test | `TestAPageThatFailsVouchesForNoForgedOne` |
| Cost | The sound pages of a false answer are fetched again. |
