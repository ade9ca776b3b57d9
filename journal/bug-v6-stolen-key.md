# A stolen key could not be replaced

| | |
|---|---|
| Found by | A model's outside review of release 87afc58. |
| How it showed | The manual said so: the seat was faulty for life. |
| Cause | The committee was fixed in the genesis. |
| Fix | A quorum can change keys and replace operators (42c9e56). [Changing the committee](epochs.md) has the design. |
| Test | `TestEveryKeyRotatesUnderLoad`, `TestANewcomerTakesASeatAndItsClients` |
| Cost | Clients must be upgraded before the first change. |
| Tried and failed | Nothing. |
