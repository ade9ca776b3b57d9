# One operator's URL stops all clients from starting (open)

| | |
|---|---|
| Found by | A model tester of the clients and followers. |
| How it showed | A quorum approved a move to `http://HOST:PORT/@op0`. No client then started with the new genesis file, no follower restarted, and `committee submit` could not send the correction. A trailing `#` stops TypeScript and Python, and `HTTP://` stops Python. |
| Cause | A card's check of its URL is laxer than the clients', and one bad seat fails a whole client. |
| Fix to try | Count such a seat as down in all three clients, and share one rule for URLs, with vectors. |
| Test | `TestACardTakesNoURLThatClientsRefuse`, expected to fail. |
