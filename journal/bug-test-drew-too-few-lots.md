# A test of the door failed once in 40 runs

| | |
|---|---|
| Found by | A model that reviewed the tests, in ten runs of the package. |
| How it showed | `TestAStreamsRefusalsShareWritesAndKeepTheirOrder`: "only 36 frames were refused unchecked". It failed 6 of 200 more runs. |
| Cause | Its set-up needed 40 of 100 transactions to lose a fair lot. The lot goes by the ID, whose expiry comes from the wall clock. |
| Fix | It draws 220. What it demands of the 40 is unchanged. |
| Test | The same. |
| Cost | None. |
