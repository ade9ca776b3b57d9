# A follower could pass over a watch that began in the middle of a block

| | |
|---|---|
| Found by | A model tester of odd set-ups, from reading. |
| How it showed | Not on real processes. The receipt would have come only when the watch lapsed. |
| Cause | With nobody watching, the cursor jumped to the certified size. A follower has a block's certificate with its first page. |
| Fix | The cursor stops before a hole at the end of the feed. |
| Test | `TestTheCursorWaitsForPagesThatAreCertifiedAndStillToCome` |
| Cost | Not measured. |
| Left | A hole at which the cursor has stood for a second is still passed over. |
