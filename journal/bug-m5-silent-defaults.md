# Defaults that misled in silence

| | |
|---|---|
| Found by | A model's outside review of release 87afc58. |
| How it showed | A forbidden downgrade started as `ready`. `submit` used a throwaway account, and a POST was forwarded with no fairness, without a word. A passing 404 could be cached. |
| Cause | Each was documented, and not enforced or said. |
| Fix | The owner file refuses an earlier release, `submit` warns, a forwarded POST answers with `Tidewater-Fairness: none`, and answers are `no-store` (42c9e56). The two defaults stay, since released programs rely on them. |
| Test | `TestADowngradeIsRefused`, `TestCommandsWarnOfWhatIsUnwise`, `TestAnswersSayWhatCallersNeedToKnow` |
| Cost | There is no way back to release 87afc58. |
| Tried and failed | Nothing. |
