# Requests for a future block's reports stopped audits and the rollup

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | Eight addresses asked every operator for block 999,999,999. Audits failed. With a little junk, a paid transfer took 37 s. |
| Cause | An export waited 2 s for its block in one of eight places, and only slow readers lose theirs. An executor needs an export at its first junk, to prove the edition. |
| Fix | An export gives up its place while it waits. Up to 64 wait so. Others wait in their places, and count as slow readers. In one run, the transfer then took 0.5 s. |
| Tried and failed | At first those others did not wait. A second model tester took all 64 turns from one address, and most plain exports then got `not_found`. The same run now serves 30 of 30. |
| Left | An export that loses its place while it waits is cut off like a slow reader, with no error code. A third model tester saw that for 13 of 89 beside 100 addresses, where none was served before. Eight addresses that really download, and quickly, still hold the places. Proving the edition ahead of need would narrow that for executors, and was not tried. The same tester saw an executor wait because its genesis file named only followers that keep no reports. The manual now asks for `--keep-reports`. |
| Tests | `TestCallersThatWaitForABlockKeepNoExportOut`. `TestLongDownloadsKeepNoShortExportOut` is expected to fail. |
