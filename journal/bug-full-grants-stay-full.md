# A venue never recovered from full grants

**Found by** a model that read the journal.

**How it showed.** Strangers could fill the grants in hours. No wallet could then add a key, and `Open` refused to raise the limit.

**Cause.** A full table refused revocations in advance too. After a rise, a thief could have sent the grant that one was meant to stop.

**Fix.** Those revocations have room past the limit, and it can rise freely until one is refused. After that it can rise together with a new name for the venue. Grants are signed for a name, so every withheld one is then void. Revocations count under former names too.

A filter of refused revocations was argued. The flood that fills the table would fill 32 MB of it in a day. A grant has no time of signing, so only its name can tell a new one from an old.

**Cost.** The spare room is one of [the new rules](changing-a-venues-rules.md), and can add half to the largest file. After a new name, pages must sign for it. A folder that was full under 0.7.0 always needs one.

**Test.** `TestAFullShelfTakesNoNewKeyAndLetsNoRevokedOneTrade` and `TestAVenueThatRefusedARevocationTakesNewKeysUnderANewName`.
