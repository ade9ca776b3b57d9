# Lowering a venue's KeepBytes deleted events that it had to keep

A model tester restarted three copies of the book with `-keep-mib 1`, on a folder that had run with the default. Each then kept 178 kB of its log, in place of 1 MiB. Release 0.7.0 did not have the cause.

`prune` dropped the oldest part whenever the file was over an eighth too large. That rule is for `events.by-owner`, whose blocks of 4 MiB cannot fit a small limit exactly. But a part from before the change is a sixteenth of the old limit, and may hold nearly all that the new one must keep.

Now only a part of a single block gives way early. Any other stays until enough follows it.

**Cost.** After the limit is lowered, a file can exceed it by one old part, until the new limit's worth has been written.

The test is `TestALowerKeepStillKeepsThatMuch`.
