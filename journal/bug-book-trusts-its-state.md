# The example book trusted a lost or damaged state

**Found by** a model developer, who looked for [the rollup's mistakes](bug-rollup-failed-reads.md) in the book and in grants.

**How it showed.** Without `state.json`, the book began again at position 0 and cut its whole event log away. A flipped digit in that file gave another book, in silence.

**Cause.** A missing state passed for a new folder, and the state had no checksum. Events were already synced before they were printed. `grant.Table` reads no files, and is saved inside the book's state.

**Fix.** A new folder gets its state before any event, so a log without a state is refused. Version 3 of the state has a checksum.

**Cost.** The earlier release refuses a folder of version 3.

**Test.** `TestALostOrDamagedStateIsRefusedAndCostsNoEvent`.
