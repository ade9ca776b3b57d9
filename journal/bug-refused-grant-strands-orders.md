# Orders behind a refused grant rested for the bare key

**Found by** a model tester.

**How it showed.** They were outside the wallet's stream, and no other key of the wallet could cancel them.

**Cause.** A key with no grant trades for itself.

**Fix.** A key whose first grant is refused trades for nobody, until it sends a valid one.

**Cost.** It is one of [the new rules](changing-a-venues-rules.md). Such a key takes a place among the keys. Past `Keys` it is a guest, and is forgotten within minutes.

**Test.** `TestAKeyWhoseGrantWasRefusedTradesForNobody`.
