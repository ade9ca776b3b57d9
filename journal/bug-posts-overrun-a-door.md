# HTTP posts took a door past its memory and its processors

| | |
|---|---|
| Found by | A model tester of strain. |
| How it showed | Posts that hung up took a door with 512 MiB to 1,656 MiB, and slow readers of long answers took it to 796. Repeats of a final bundle of 1,024 calls cost a light load 10 to 22% of its calls. |
| Cause | A post went on waiting once its caller had gone, with its body, and nothing counted it. Each answer was built whole. Each post had a new stream's budget. |
| Fix | A waiting post keeps no body. Those whose callers have stopped sending share a table by address, since a caller that shuts only its sending side looks the same and is owed its answer. Receipts are written one at a time, and long answers need a place. An address pays for each call that it posts again, from a budget that nothing else uses, so its neighbours' new trades and reads go on. |
| Test | `TestPostsThatHaveHungUpAreBounded`, `TestAnAddressPaysForTheBundlesThatItPostsAgain`, `TestASlowReaderOfReceiptsKeepsLittleMemory` |
| Cost | A bundle's receipts are encoded twice, since the length comes first. |
