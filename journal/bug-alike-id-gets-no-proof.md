# An ID that began like an ordered one got no proof of never

| | |
|---|---|
| Found by | A model tester of the core, by reading. |
| How it showed | An ID that differed from an ordered one only in its last seven bytes was answered `not_held` while the ledger remembered the other. |
| Cause | The ledger knows an ID by its expiry and 152 bits of its hash. It gave the other ID's position, and the desk took the mismatch for a hole in its archive. |
| Fix | If the archive has another ID at that final position, the desk denies this one. The ledger would take it for a repeat, so it can never be ordered. |
| Test | `TestAnIDThatOnlyBeginsLikeAnOrderedOneIsDenied` |
| Left | A watch of such an ID that begins before it is closed can still get `not_held`. Only a made-up ID can be such: two real ones would take about 2^76 hashes. |
