# Two followers bounced each transaction

| | |
|---|---|
| Found by | A model tester of the Go client. |
| How it showed | With `--via OPERATOR,OTHER` at both, one transaction was read 3,354 times and took 1.7 s. |
| Cause | Each forwarded every copy to its nearest upstream, which was the other. |
| Fix | A follower with several upstreams counts an ID's copies for up to a second. The second goes to all upstreams, so it leaves any ring. A third is refused as `busy`. The same set-up now reads 5 copies, and takes 0.18 s. |
| Test | `internal/follower/backend_test.go` |
| Cost | A client that sends one transaction three times in a second to such a follower gets `busy`, which is not final. |
| Rejected | Dropping repeats: the transaction would wait 1.5 s for a retry, and refusals would never come back. A mark on forwarded frames: it needs a new version of the stream. |
