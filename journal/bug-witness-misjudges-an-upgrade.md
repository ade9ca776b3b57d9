# The witness misjudged an upgrade

| | |
|---|---|
| Found by | A model's run of the witness with `-old`, from 87afc58. |
| How it showed | Hundreds of breaches of `batch-order`, `undisputed` and `ahead-everywhere` in each of four networks, and one of `old-clients`. |
| Cause | In a second run, in all 686 breaches the transaction that was passed had two signatures, each sent to half the operators. The ledger counts those apart until [the naming](../internal/core/ledger/naming.go), as 87afc58 did, and the witness took them for one. It also had the old `audit` read blocks of a rule that it cannot know. The changelog's upgrade steps said both. |
| Fix | The witness works out the naming from the reports. The old `audit` must pass its own blocks, and refuse the rest by their version. The first stays a known issue, since promise 3 has no such exception. |
| Test | `go run ./lab/witness -seed 3692016680 -old PATH`, which now passes. |
| Cost | None. |
| Left | For `max_expiry_ms` and 10 s after an upgrade, a signer who sends different signatures to different operators splits its own reports. A transaction cannot be known by two names, and nothing shows whether one with such an expiry was listed before the upgrade. `TestEverySignatureReportsItsIDJustAfterAnUpgrade` shows it. |
| Why no rule can fix it | Those blocks come before the approval of a new edition, so released rules order them. Another order of the same reports would contradict stored feeds and released audits. Doors could only refuse all that expires in that time, which is 40 s by default, and breaks the promise to admit a light load 3 s after a restart. That was not built. |
