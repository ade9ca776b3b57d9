# After an outage, chains went on at their full rate behind dead bundles

**Found** by a model that read the traces of 21 operators. Just after the feed caught up, most operators counted 54,000 to 79,000 bundles a second out of turn, and the feed stalled again.

**Cause.** A chain stops waiting for its bundles once the agreed time has passed them, since proofs of never may take much longer. Its next bundle still names the last one, as it must to keep the client's order. Operators hold such a bundle until their horizon has passed the dead one, which took a second or more. The chain sent all its calls meanwhile.

**Fix** (8511ed88). A chain that was stuck sends one bundle, and holds the rest back until that or the dead one has an outcome. The Go, Python and TypeScript clients do the same. A chain that was not stuck goes on as before, so late receipts alone hold nothing back.

**Tests.** `TestOnlyOneBundleFollowsADeadOneUntilEitherIsDecided` signed 20 bundles without the fix, and one with it. Both SDKs have a twin. In the simulator, with a needed machine at a third, an operator counted about 30 bundles out of turn in a run, against 260.

**What failed.** Admission used to hold the whole network's budget down while the horizon trailed. That limited chains which had lost nothing, and a liar could prolong it. It is gone. Without either cure, the same runs counted up to 1,800.

**Cost.** A chain whose proof is late loses about one wait for a receipt, which is 0.5 s of its calls. Clients of 0.7.0 still send at their full rate, and the gate refuses what it will not hold.
