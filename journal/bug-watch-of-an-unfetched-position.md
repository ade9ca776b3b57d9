# A watch at a new disk waited until its ID lapsed

| | |
|---|---|
| Found by | The model that checked a record against every promise. |
| How it showed | A watch of a final transaction, sent to an operator that had joined but not yet fetched its position, got its receipt only 10 s after the expiry: up to 30 s after that operator was ready. |
| Cause | The matching had passed the hole while nobody watched. The one lookup for the new watch then failed in silence. |
| Fix | That lookup now refuses, as one for a resend does, so the client asks another node. |
| Test | `TestAWatchOfAPositionThatIsYetToBeFetchedIsRefused` |
| Cost | None measured. |
| Tried and failed | Nothing. |
