# A Solidity verifier

## The problem

A rollup could neither settle a receipt on Ethereum nor punish an operator there. A prototype checked 15 Ed25519 votes for 4,827,962 gas, but needed each point's x as a hint, and parsed nothing.

| Option | Gas for 15 votes | Verdict |
|---|---|---|
| A second signature in secp256k1 | 96,372 | It changes an agreed rule, and gives each operator a second key. |
| The same in BLS | 184,912 | The same. |
| Ed25519 with hints | 4,827,962 | Every caller needs curve arithmetic. |
| Ed25519 on the wire's own bytes | 4,873,523 | Chosen. The modexp precompile finds each x. |
| The same, doubling twice in one function | 4,707,218 | Kept. |

## Gas

`go test ./contracts -run Gas -v` in `evm` prints the gas of whole transactions, from go-ethereum's state transition under Osaka's rules. It uses 21 operators with test keys, and a path of 40 levels. The compiler is solc 0.8.39, by way of its IR. Deploying takes 4.4 million.

A vote costs about 310,000. Its three blocks of SHA-512 take 47,000 each, so unrolling those rounds is what to try next. Ethereum caps a transaction at 2^24 gas, and a handover among 69 operators takes 99% of that. The first test held every method to the certificate's target of 5 million. `verifyCall` takes 5.04 and `handOver` 5.27, and neither has a target.

The tests do not use go-ethereum's simulated backend, whose 130 further packages took 67 s of processor time to build. One test deploys the contract on the rollup instead, and gives it the bytes of the network below. Tried once by hand, a certificate from a localnet of 21 took 4,699,918 gas both on that backend and in the tests' harness.

## Which votes are faults

| Pair by one key | Verdict |
|---|---|
| Two prepares of one view and height | A fault. An honest operator's prepares rise, whatever it is sent. |
| Two commits of one view and height | A fault while fewer than 2q-n operators lie, for a quorum of q. |
| Votes of different views | No fault. A new view may replace a block that was not final. |
| A prepare and a commit | No fault. An operator commits the certified block, even if it prepared another. |
| A timeout that hides a commit, or a forked lane | Not built. |

The first guess was that two commits always convict. Reading `order` in `internal/core/consensus/chain.go` showed otherwise: an operator undoes an ordered block for any higher certified one, even of the same view, and commits again. That takes two conflicting quorums of prepares, which convict 2q-n others. `TestConflictingQuorumsOfPreparesGetOneCommitForEachRank` plays it. Refusing the second commit would make two conflicting certificates enough to slash on.

## What a handover checks

The contract follows the reader's rule in the wire format. Go also refuses weak or reused keys, and over f replacements. A quorum that signs those could as well hand over to sound keys of its own, so the contract spends no gas on them.
