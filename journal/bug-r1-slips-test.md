# A test that edited a random key

| | |
|---|---|
| Found by | CI, which refused a submission for it. |
| How it showed | `TestSlipsInFilesAreNamedInTheFilesTerms` got "line 14 is not valid JSON". |
| Cause | It put quotation marks round the first `4096` in a genesis. Five random keys and ten ports come before `max_payload`, and hold those digits in about one run of 200. |
| Fix | It edits the field by its name. Every other test that edits or searches such text was read: they use fixed keys, or text that no key, port, ID or time can hold. |
| Test | The same. |
| Cost | None. |
| Tried and failed | Nothing. |
