# A crash loop raised no alert

| | |
|---|---|
| Found by | A model tester of the operator's tools, with a real Prometheus. |
| How it showed | An operator died 24 times in 220 s, and no alert fired. |
| Cause | Each return reset the timer of `TidewaterDown`, and each death that of `TidewaterNotInStep`. |
| Fix | `TidewaterRestarting` counts starts. |
| Test | Its case in `deploy/monitoring/alerts_test.yml`. |
| Cost | Four planned restarts in ten minutes page too. |
| Tried and failed | Nothing. |
