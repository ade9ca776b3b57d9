# The gateway gave a hash under a pass that had lapsed

**Found by** a model tester, on five operators.

**How it showed.** The gateway's pass had lapsed, and small transactions went through in the free part. In a stall, one of 120 kB got its hash. It was never executed, and blocked its nonce.

**Cause.** [The test of what may be kept](bug-gateway-outgrew-its-pass.md) read the pass's quota, and not its expiry. It also read the file's last pass, although operators count the one that expires last.

**Fix.** It counts the pass that operators do, and only until its expiry.

**Cost.** None. A pass that lapses after the hash still strands what is kept, until it is renewed.

**Test.** `TestOnlyThePassThatOperatorsCountCoversATransaction`.
