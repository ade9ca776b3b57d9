# Lowering Keys crashed every copy

**Found by** a model tester (`lowered-keys-crash-every-copy`).

**How it showed.** A venue with 15,000 keys was reopened with room for 10,000. Offers from 6,000 new keys made it panic, at every restart too.

**Cause.** Guests were bounded, but the table that they share with lasting keys was not. The accounts had the same fault with `Limit`.

**Fix.** `Open` refuses limits below what the tables hold. A full table also refuses a call, so a folder that 0.7.0 left in that state runs again.

**Cost.** None.

**Test.** `TestLimitsCannotFallBelowWhatIsHeld`.
