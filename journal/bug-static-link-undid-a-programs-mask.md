# A static link undid the signal mask that a program's constructor had set

**Found by** a model tester, by reading, and then in a C++ program.

**How it showed.** A global object blocked SIGTERM, so that `main` could read it. With `libtidewater.a` the signal killed the program. With the shared library, or under 0.7.0, it was read.

**Cause.** [Signals are held while Go starts](bug-signals-in-the-c-library.md). The hold had a priority, so in a static link the program's own constructors ran between it and the release.

**Fix.** If the linker has put `entry.c` before Go's object, the hold has no priority, and so comes just before Go starts. The order is read from the table of constructors. That was tried with GNU ld, gold and lld, with `-static` and `--gc-sections`, from Rust, and under `dlopen`.

**What is left.** A linker that keeps the archive's own order, as `--whole-archive` does, puts Go's object first. Only the priority gets before it, so such a program must block its signals in `main`.

**Cost.** None.

**Test.** `block_early` in `sdk/c/test/process.c`.
