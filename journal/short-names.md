# What to do when a short name clashes

> **Partly replaced** by [Old editions admit nothing, and old peers get no code](old-editions.md). What served peers before 0.6.0 is gone.

A lane mentions most runs by five bytes of their digest. A client finds two runs with one short name in about a second, and thousands of pairs in a minute: 2^28 hashes gave 32,686 pairs and one group of three. It chooses who gets each, and when. One pair [halted the network](bug-short-names-halt.md).

The cure had to work beside peers of the last release, in either role, and for segments that are already in logs.

| Option | Outcome |
|---|---|
| Longer short names, or a salt for each link | Not built. It needs a new form of message, which old peers cannot read. A salt also needs a table for each link. |
| Answer a clashing name with every candidate | Not built. An asker reads no more transactions than it asked for, and takes the first answer only. A lying operator can make any number of candidates out of bare references. |
| Serve only the clashing entries by whole names | Not built. The clash may arise after the answer, or exist only at the asker. |
| Whole names in every fetched segment | Chosen. It depends on neither pool, nor on timing, and old askers need no change. |

With that alone, a lane waits about 0.6 s, until the asker fetches the segment. So a holder that is asked for a clashing name also resends its open segments at once. Over a link of 5 ms, every case in the test then takes under 200 ms.

## Old holders

An old holder gives whole names for 5 s after it is told that a name is unclear. An asker tells it after 2 s with no answer, when it drops the segment anyway. Telling it sooner would lengthen every segment whenever answers are late, which is when links are full.

An asker takes its holders two at a time, up to 800 ms apart. Among 21 it would return to the first only after the 5 s. So it repeats the word before each request for that segment.

## Requests in bulk

Keying the table of requests by whole names alone would ask twice for a run that one lane names short and another whole. So the first whole name shares the short name's mark, and any others get marks of their own.

The first try let that shared mark hold back the whole name for a second, because the same holder had just been asked for the short one. The test with 1,200 pairs showed it.
