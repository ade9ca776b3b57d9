# Every epoch pinned the tables of all its keys

A model tester made 600 changes of committee with no restart. Operators with `memory` at 256 MiB took 340, and then refused 56% of a light load.

Each committee has its own verifying keys, each key builds about 86 kB of tables when it is first used, and every epoch is kept for good.

When a handover is learned, the old committee's keys now hold their tables only weakly. An audit of an old epoch builds them again, and shares them until the next collection. Reusing an unchanged key was not enough, since rotations change keys. One table of limited size for all keys would thrash where many networks share a process, as in the simulator.

**Cost.** A reader of a past epoch rebuilds a key's tables once for each collection.

The test is `TestPastEpochsPinNoTablesOfTheirKeys`. Without the fix each key of each epoch holds 86,608 bytes. A first version passed without the fix, since certificates are checked in batches, which build no tables.
