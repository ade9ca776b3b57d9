# A liar could halt the network for good if keys were rotated while an operator was away

**Found by** a model tester, on five real operators, from reading which offers a joiner refuses. Only the liar ran a patched program.

**How it showed.** One honest operator was down. The liar sent each commit of a checkpoint to only one of the other three, in turn. Those three then rotated their keys, and the liar stopped.
The fourth came back and fetched nothing. No receipt came in 53 s, in both runs. After the same change of committee without new keys, receipts resumed in 0.9 s.

**Cause.** A joiner takes a checkpoint that retired keys could have forged only if f+1 peers offer it. A peer offers only those whose own certificates it has, and no two had the same. A later checkpoint needed the joiner's vote.

**Fix.** In a halt, an operator sends its peers the certificate of its newest offer, if that could be such a forgery. A peer keeps its last eight checkpoints that lack one, across restarts too. It offers the one whose block and result it has computed alike.
So all come to offer the highest, and each still vouches only for what it has ordered itself. The message is one that release 0.7.0 reads and ignores, so it takes f+1 upgraded peers.

**Not built.** The joiner could have passed the offers round. But a peer that was itself joining would have counted that as one more voucher for a forgery.

**Test.** `TestALaggardIsNeededAfterALiarDealtOutCertificatesAndKeysWereRetired` fails without the fix. On real operators, receipts then resumed in 2.9 s, and in 2.6 s after all had crashed.

**Cost.** After a restart, up to eight checkpoints stay in memory until a later one has a certificate, as they do without a restart. No format changed.

A second model tester found that an operator which restored its own checkpoint held it twice, and so forgot the oldest. `TestACheckpointThatIsHeldAgainPushesOutNoOther` shows that. With two of three honest peers on 0.7.0, the network still halted.
