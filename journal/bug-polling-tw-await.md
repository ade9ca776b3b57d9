# Polling `tw_await` never gave an outcome

A model tester asked about an ordered ID 200 times with a timeout of 0, as the header offers, and never got its position. Each call began a watch and dropped it at the timeout, so any timeout under a round trip failed for ever. Rust's `outcome` shared that, and `tw_connect` with 0 could only fail.

A search now belongs to the client, and outlasts the call that began it. It ends when a call has read its outcome. A client keeps 16,384. Past that, an outcome that nobody has read makes room, or else the call is refused with the limit. `tw_connect` with 0 gives a client that connects in the background.

**Cost.** A search that was given up goes on until its ID has an outcome, and unread receipts can hold some tens of megabytes.

The test is `polling_gives_an_outcome` in `sdk/c/test/process.c`. A first version polled with no pause, and passed without the fix, since a thread that is held up mid-call lets the answer in.

## Files from Windows

`tw_carry` refused a pass with a byte order mark, which the command line takes. So did `tw_key_from_pem` and `tw_verify_receipt`. All now take it. `FuzzAKeyOrAPassReadsTheSameAsWindowsSavesIt` and `sdk/c/test/network.c` show that.
