# With long lifetimes a joiner never came back, since each join fetched the whole window again

| | |
|---|---|
| Found by | The developer who mended [the check of a rejoin's memory](bug-unexpired-ids-overran-memory.md#a-check-that-tested-nothing). It had been [noted as a cost](bug-stalled-disk-and-join-overrun-memory.md) before. |
| How it showed | Five operators and a client shared three cores, at 250,000 calls a second that lived for 29 s. One returned after 32 s. Its join took 15 to 30 s, which left the checkpoint too old. The next fetched for 10 s again, and it was not back in 55 s. |
| Cause | A join fetched all of the window that the archive lacked. After a join the ledger remembers most of that, and a restore does not read it. |
| Fix | It fetches only what follows the ledger's last final checkpoint. Later joins then fetched for 2.4 and 1.2 s, and the operator was back in about 42 s. Each figure is of one run. |
| Test | `TestASecondJoinFetchesNothingThatTheFirstBrought` fails without the fix. |
| Cost | None. |
| Left | On those cores the first join alone can take 30 s, to fetch and hash 7 million IDs. |
