# The C library aborted a correct program

A model tester passed `tw_receipt` and `tw_await` the address of a pointer that had no value yet. Go's runtime ended the program within seconds, with "found bad pointer in Go heap".

Go's store of a pointer shows the collector the value that it overwrites. On the caller's stack, that is often a stale pointer into Go's heap. All three results that are pointers now go through `give`, which stores a number.

A reading of the whole wrapper against cgo's rules found one more of the kind. Go's runtime also aborts when it finds a small number in a pointer on its own stack, and C may give any pointer for an empty array. The header forbade that, and the Rust crate worked round it. Now the library never loads the pointer of an empty array or payload, and the rule and the crate's helper are gone.

`sdk/c/test/process.c` gives the result a value that Go's collector always refuses, so it fails at once without the fix. `sdk/c/check` now builds with `GOEXPERIMENT=cgocheck2`, and runs its programs with `GOGC=1`. The fix has no cost.
