# `HTTPS://` was served without TLS

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | A card with `HTTPS://` passed the ceremony. Its operator served plain HTTP, and refused TLS files. |
| Cause | One test of the scheme compared text, where all others parse the URL. |
| Fix | It ignores case, as they do. |
| Test | `TestImpossibleSettingsAreRefusedByName` |
| Cost | None. |
| Tried and failed | Nothing. |
