# The rollup took a failed read for "not found"

**Found by** a model tester, on real processes, with injected read errors and flipped bits.

**How it showed.** One failed read at a start, or one bit in Pebble's manifest, took an executor back to block 0, where it built another chain. A failed read under `BLOCKHASH` gave zero, and split executors for good. Failed reads also hid events and receipts.

**Cause.** go-ethereum's readers drop errors, and its set-up writes block 0 again if it cannot read it. Pebble takes a bad record in its manifest or last log for a torn write. It opens with what came before, and deletes the tables that it no longer knows.

**Fix.**

- One wrapper under go-ethereum remembers the first failure. Every read of the chain reports it, nothing more is written, and the executor stops. The absence of something that must exist counts as a failure.
- `shown.json`, beside the database, names the last block that was shown. A folder without one opens, and gets one. The earlier release ignores it.
- A start first opens the database for reading only. It checks block 0, the head, the mark, the cursor and the latest 786,432 blocks' hashes. A bad manifest can lose blocks from the middle while the log still has the head, and that count is more than Pebble's logs hold.
- A folder that the earlier release had already reset is refused. One that it split under `BLOCKHASH` cannot be told from a sound one, but by comparing hashes with another executor.

**Options not taken.** Keeping the head's hash beside the cursor was the tester's idea. Damage loses both together, so the mark had to be outside. Failing only the one call whose read failed would keep the executor up, but on a disk that is known to be bad.

**Cost.** A passing read error stops the executor. Damage at the end of the log, which a replay used to mend in silence, now needs a copy or a whole replay. A start reads Pebble's log twice.

**Tests.** `evm/rollup/faults_test.go` and `open_test.go`. The latter damages a real folder, and opens one that 5e0f9c8c wrote.
