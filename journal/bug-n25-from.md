# `follow --from` was not stored

| | |
|---|---|
| Found by | Three model testers: of odd set-ups, of recorded histories, and of the Go client. |
| How it showed | On an existing archive the flag cut a lasting gap. Left out at a restart, it fetched all that had been skipped. At the end of a quiet feed the follower denied every receipt, and later cast doubt on IDs made long after the skipped part. |
| Cause | The flag was read at each start. An empty archive had no certificate, so it knew of no hole. A hole was dated by the newest entry of the table after it. |
| Fix | The start is kept in the file `from`, and never lies above the first position held. Until the feed reaches it, the follower keeps the certificates. A hole is dated by the entry that follows it. |
| Test | `internal/follower/open_test.go`, and `TestWhatWasLeftOutCastsNoDoubtOnLaterIDs` |
| Cost | Dropping the flag no longer fetches the older history. Deleting the file does. |
