# An expired issuer went unnoticed, and a one-day certificate always paged

| | |
|---|---|
| Found by | A model tester, with OpenSSL and Prometheus. |
| How it showed | Clients refused a chain whose issuer had expired, while the metric gave it 90 days. A certificate that was issued seconds ago, for one day, raised a page that no renewal could end. |
| Cause | The log and the metric read only the leaf. The alerts had fixed thresholds. |
| Fix | Both follow the chain's first certificate to expire. A new metric gives its lifetime, and the alerts wait for the last sixth and the last twenty-fourth of that. |
| Test | `TestAnIssuerThatEndsBeforeItsLeafIsNoticed`, and the instance `daily` in `alerts_test.yml` |
| Cost | An expired issuer that no client needs now pages too. It does not stop a start. |
