# The Solidity verifier could not follow a large committee

**Found by** a model tester, reading 5e0f9c8c.

**How it showed.** The constructor takes 125 operators. A vote costs 310,000 gas, so above about 69 no certificate fits in a transaction. The verifier then stayed in its first epoch for good, and went on believing retired keys.

**Fix.** `recordVotes` checks 32 votes of a certificate, and stores a bit for each under the commit's hash. `verifyCertificate` passes over those signatures, and still counts the voters. `encode` adds the calls. Refusing large committees in the constructor was rejected, since it takes the verifier from them.

**Cost.** One more read of storage for each certificate, which is about 2,500 gas.

**Tests.** `TestTheLargestCommitteesHandOverWithinTheCapOnGas` and `TestARecordedVoteCountsOnlyForItsCommitAndItsVoter`.
