# Operators that restored their own checkpoints left a needed laggard behind for good

**Found by** a model tester as a lead, from reading, and then shown in the simulator. It was not played on real operators.

**How it showed.** Three of five had each joined, and had yet to fetch what they passed over. A fourth went down, and a liar committed all blocks but checkpoints.
The three restarted, and each restored its last checkpoint with the others' help. Then the liar stopped. The laggard joined from the last certified checkpoint,
and could order nothing after it. Nothing became final in the 25 s that the run waited.

**Cause.** Such a restore ends in the same jump as a join. That let go of all segments, bodies and blocks below the checkpoint, which is right only if peers can join from it.
This one had no certificate.

**Fix.** A jump to a checkpoint without a certificate keeps what the start had retained. Agreement keeps its blocks until the replica says which are needed. No message, format or agreed rule changed.

**Test.** `TestALaggardIsNeededAfterItsPeersRestoreTheirOwnCheckpoints` fails without either half.

**Cost.** Such an operator holds what any other does after a restart. It counts its own checkpoint twice, so it commits only checkpoints after seven without a certificate, in place of eight.
