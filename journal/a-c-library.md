# A C library, and Rust over it

## The problem

Makers who write C++ or Rust had no client, and a port would redo 3,300 to 7,900 lines of the sender. Three senders already have to be kept alike.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| The sender | Go's, behind cgo | A port to Rust with a C interface | No fourth sender. The price is Go's runtime in the maker's process. |
| Outcomes and pages | The caller waits for them | Callbacks | A callback would run on Go's threads and hold up later receipts. With none, the crate needs no closures across the boundary. |
| Handles | Numbers in a table, never used twice | `cgo.Handle` | That panics on a wrong number, which ends the maker's process. Now a freed ticket gives an error. |
| Errors | A struct that the caller passes | A last error for each thread | No state, and nothing to free. |
| A page | One allocation | Accessors for each call | One crossing for each page. |
| The header | Written by hand, and included by the Go files | The one that cgo writes | It has comments and `const`, and the compiler still checks it against each function. |
| Rust's link | Static | Shared | `cargo run` then needs no library path. |

A send takes its handle before it sends. Otherwise a full table would report a failure for calls that had left.

## What failed

- **Rust gives an empty slice a made-up address,** such as 8. Go's runtime aborted when it grew a stack that held one. The C test had passed, since C uses NULL. The crate now passes NULL, and the header says so.
- **The library's folder was first named by `TIDEWATER_LIB_DIR`.** The program refuses settings with that prefix that it does not know, so it would not start in such a shell. The release's check found that.

## Figures

These are single runs of `sdk/rust/examples/speed.rs`. Five operators and the client shared eight busy Zen 4 cores, and every call was ordered.

| Calls a second | In each send | Payload, bytes | A send takes, µs | Wait at p50, ms | Calls read a second |
|---|---|---|---|---|---|
| 10,000 | 1 | 89 | 54 | 54 | 213,000 |
| 100,000 | 1 | 89 | 11 | 43 | 1,760,000 |
| 100,000 | 100 | 89 | 401 | 35 | 1,420,000 |
| 2,000 | 1 | 4,000 | 55 | 24 | 131,000 |

A send on an idle Stream signs in the caller's thread, so the rarer sends take longer.
