# Passwords in errors, hidden causes, wrong clocks and slow pages

Model testers found these on the release. The rework had mended the clients' part of each, and the outside checks confirm that. Nothing was changed, so nothing was paid.

| Bug | How it showed, and why | What mended it | Tests |
|---|---|---|---|
| V5 | Errors quoted a relay's URL, password and all. | The password is taken off as the URL is read. | `client/secret_test.go`; "a URL's password reaches the relay" |
| M2 | Go said "expected 101 but got 503", and dropped the node's answer. | The answer is read and quoted. | `TestAFailureNamesItsCause`; "a failure to connect names its cause" |
| M3 | Expiries went by a wrong local clock. Proxy variables and a byte order mark were not heeded. | Both sign by the operators' clocks, and heed both. | `TestAWrongClockDoesNotMatterAndIsNamedWhereItDoes`; `untidy.test.js` |
| N27, in a browser | Redials of one dead operator made Chromium delay every new WebSocket by seconds. | A door that failed must first answer a plain call. | Only the outside check, which takes 100 s |
