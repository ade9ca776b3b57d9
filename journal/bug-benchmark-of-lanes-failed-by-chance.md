# BenchmarkLanes failed in about half of its runs

| | |
|---|---|
| Found | A model saw it fail [beside another benchmark](real-atomics-in-the-pool.md), with its output cut. |
| Showed | "19 segments had to wait", or a multiple of about that. |
| Cause | It let the pool's table grow only when that was nearly full. By the pool's random salt, a run then sometimes found all 16 slots of its bucket taken. A link cannot guess such a run, so a segment of each lane went by way of a stage, as it should. In six runs, the three that failed had 1, 1 and 4 such runs, and the others none. |
| Fix | It reserves a table as an operator does (5422f7eb). Its check is unchanged. Nine runs of nine then passed. |
| Cost | None to the product. With small pages the larger table made each entry about 40 ns dearer, so the benchmark now has an operator's huge pages. |
