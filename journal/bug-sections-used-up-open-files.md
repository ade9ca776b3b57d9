# Readers of sections used up an operator's open files

A model tester had 380 callers ask `/v1/sections` for different ranges, at an operator that could open 512 files. It could not write its notes, and stopped. A follower with that limit failed its health checks and its reads of the bucket. The same crowd on four other paths did no harm, and operators with 1,024 files or more survived among five.

Clients may take three quarters of the files. Each gathering of signatures also opens a connection to each other operator, and nothing counted those. Their number grows with the committee.

Requests for sections now have their own connections, which take at most a sixteenth of the files, and at least two for each operator. The rest wait, within the gathering's time. With the packaged service's limit that is 780 for each of 21, so nothing changes there. The same crowd now leaves the operator at 420 files.

**Cost.** With few files, a crowd can delay the node's own gatherings.

The test is `TestRequestsForSectionsKeepToTheLimitOnOpenFiles`.
