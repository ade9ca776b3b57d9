# A release's checksums depended on the builder's umask

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | With umask 077 the TypeScript client's archive differed, so operators' `SHA256SUMS` did not match. |
| Cause | `npm pack` keeps the files' modes. |
| Fix | The release rewrites the archive with one mode. Setting the umask would not do, since the checkout has its modes already. |
| Test | `deploy/release/check` builds under umask 077, and reads the modes. |
| Cost | None. |
