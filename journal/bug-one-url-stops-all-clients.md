# One operator's URL stopped all clients from starting

| | |
|---|---|
| Found by | A model tester of the clients and followers. |
| How it showed | A quorum approved a move to `http://HOST:PORT/@op0`. No client then started with the new genesis file, no follower restarted, and `committee submit` could not send the correction. A trailing `#` stops TypeScript and Python, and `HTTP://` stops Python. |
| Cause | A card's check of its URL is laxer than the clients', and one bad seat fails a whole client. |
| Fix | All three clients count such a seat as down, until a handover moves it. Cards and proposals refuse any `@`, `?` or `#`. Python takes a scheme in any case. A URL that the caller names is still an error. |
| Test | `TestACardTakesNoURLThatClientsRefuse`, `TestAnOperatorWithAnUnusableURLIsOnlyDown`, and its twin in each SDK |
| Cost | None. |
