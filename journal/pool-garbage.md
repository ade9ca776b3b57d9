# The pool's cost to the garbage collector

> **Replaced** by [A flat pool, and segments with no pointers](flat-pool.md).

**Problem.** At 220,000 tx/s on real machines, allocation and marking took about 2 µs a transaction, and half of the marking was in finding the object behind a pointer.

**Choice.** The pool's hash slots hold a number, and the pointers lie in pages in about the order of arrival, so the collector meets neighbours together (9093b6c).
It costs one more load on a hit. `BenchmarkMarking`, in ns for each of two million held transactions, four runs each on a shared machine at a load average of 70 to 130:

| Pointers in the slots | Pointers in pages |
|---|---|
| 352, 530, 185, 263 | 133, 76, 85, 86 |

In the same commit a frame's transactions are built once, on its connection's goroutine, from items that the gateway only lends. That drops two copies, of 96 and 88 bytes
a transaction. `BenchmarkPool` was no slower in any of the four pairs of runs.

**Not built.** Reusing transactions through a free list: five goroutines hold them, and one stale pointer would be a wrong verdict.
