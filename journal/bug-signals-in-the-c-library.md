# A signal corrupted a Rust program, or killed a C maker

A model tester found both. A handler with no `SA_ONSTACK`, as Rust's usual crates install, ran on a goroutine's small stack and overwrote its neighbour: 10 makers of 10 crashed. And Go's threads start before `main` with no signal blocked, so one of them took a SIGTERM that the program had blocked in order to read it: 20 of 20 died before they could cancel.

Both come from the program's signals reaching Go. Now they do not:

- A constructor blocks signals while Go starts, and Go gives that mask to every thread that it ever makes. A second constructor restores the program's own.
- Each function is a C wrapper that blocks signals, calls Go, and restores the mask.
- A function that waits does so in C, on the caller's own stack and with its own mask. A goroutine does the waiting in Go.

## What was considered

| Design | Why not |
|---|---|
| Block signals for the whole call | With Go's threads blocking them too, nothing could stop a program of one thread in `tw_wait`. |
| Add `SA_ONSTACK` to all handlers at the start | It misses later handlers, and does nothing for blocked signals. |
| Run every call on a thread of the library | Each send would wait for two switches of thread. |
| Replace `sigaction` | It fails under `dlopen`, and clashes with sanitizers. |

The second constructor must run after Go's, which has no priority. In an archive the order is that in which the linker takes the members. So it sits in a file that only Go's object refers to. The test links both ways.

## What is left

Go's runtime unblocks SIGCHLD, SIGURG, SIGPROF and SIGRTMIN on each of its threads, and has no hook after that. Each call adds `SA_ONSTACK` to their handlers, and leaves them unblocked on the caller's thread, which the kernel prefers. One of those handlers is thus unguarded only from its installation to the next call, and only if the kernel picks a thread of Go's. A program that blocks one of the four in order to read it still loses it. The test shows that for SIGCHLD, as a known bug.

## Cost

A call makes six more system calls. On a virtual machine, in three alternating runs, `tw_send` of one call went from 0.6–0.9 µs to 2.6 µs, and `tw_allowance` from 0.15 to 2.3 µs. A send of 500 calls is mostly signing, and took 145 to 343 µs before and 409 to 448 after, on two cores that five operators shared. A wait that has no answer yet costs one more switch of thread.

The test is `sdk/c/test/process.c`. The outside checks are `rust-signal-corrupts-memory` and `c-library-takes-blocked-signals`.
