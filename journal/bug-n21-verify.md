# `verify` passed an empty or forged transaction

| | |
|---|---|
| Found by | Two model testers, of field failures and of the Go client. |
| How it showed | `verify --transaction ""`, as after a failed signing step, and a copy with a zeroed signature both gave "valid". |
| Cause | An empty flag was taken for an absent one. And only IDs were compared, which leave out the signature. |
| Fix | A flag that is given is always checked, signature included. |
| Test | `TestTraderCommands` |
| Cost | None. |
| Tried and failed | Nothing. |
