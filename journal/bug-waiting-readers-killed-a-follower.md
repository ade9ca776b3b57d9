# Readers that waited for a topic killed a follower

A model tester had 6,000 readers wait for one busy topic. A follower that was sized for 1 GiB reached 1.8, and died.

Readers take turns at making excerpts, and each went to the back of the line between two. So all their answers grew side by side, to 512 KiB each, before any reached the places that bound what is being sent.

An answer of over 32 KiB now waits for nothing more. It keeps its turn, takes the sections that are ready, and is sent. So only as many long answers are being made as there are cores. The follower now takes 634 MiB, and answers all 6,000.

Taking a place before the first long excerpt was the tester's cure. Idle readers gather proofs of absence for a second, so they would have held places too, and a full table would refuse an answer that could simply end sooner.

**Cost.** A turn can last for a whole answer. A reader of a rare topic in the past gets shorter answers when the next section is not ready.

The test is `TestAReaderWithALongAnswerWaitsForNoFurtherTurn`. The outside check is `waiting-readers-overrun-follower-memory`.
