# Long posts stalled a door, and short headers filled its memory

| | |
|---|---|
| Found by | A model tester who tried to break the earlier limits on HTTP posts. |
| How it showed | One address posted a 250 kB bundle 1,000 times a second, and a bystander got no answer in 20 s. 9,000 waiting posts with 1,500 empty headers each took a door with 512 MiB to 1,363 MiB. |
| Cause | Parsing such a body takes 12 ms. That came before any charge, and after the body had given up its place. The limit on headers counted bytes, and each header takes far more memory than its bytes. |
| Fix | Long bodies wait for a quarter of the processors, up to 32 MiB of them. An address first pays by the byte, from a budget of its own. A request may have 100 headers. |
| Test | `TestAnAddressPaysForLongBodiesBeforeTheyAreParsed`, `TestARequestWithVeryManyHeadersIsRefused` |
| Cost | Long bundles over HTTP get a quarter of a door's processors, or about 5 MB of bundles a second for each core. Streams are not affected. |
| Tried and failed | Keeping a body's place among the 64 until it was parsed. A second model tester sent 100 honest bundles of 7 kB at once, and 21 were refused. Only that tester's script shows this. |
