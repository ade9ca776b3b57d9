# A second reading of the vector verifier

## The problem

One verdict that differs from the library's forks the network, and random tests cannot find a carry that fails once in 2^50. So every line of `protocol/internal/verify`
was read by someone who had not written it, and each bound was worked out again. No fault was found, and no code changed. This is a reading and tests, not a proof, and it ran on one kind of processor.

## What was checked

| Subject | Finding |
|---|---|
| Limbs | A product's limb 0 is the largest, below 267 × 2^52. That is under the limbs of 1024p, and no subtraction takes more than one product. Every factor has been through `CARRY`. |
| Normalizing | After `CARRY` the value is below 2p, so one subtraction is enough. It precedes every test for zero, equality or sign. |
| Decoding | Non-canonical encodings are refused beforehand, by the library's own function. When y is ±1 both roots match, and x is zero either way. No later step names a point that is off the curve. |
| The rule | The screening is the library's under `AllowSmallOrderR`. Both k and the merged scalars are reduced mod L, which the cofactor makes harmless for keys of mixed order. |
| Reduction mod L | Each step's remainder is above -2^182, so adding L once is enough. A total stays below 2^396. |
| Digits | At every width the groups cover two bits more than the scalar, and the last read stays inside `digits`. A bucket's index is at most half. |
| Weights | They are drawn after the batch is fixed. The search's choice of parts to try depends on them, but the parts do not, so the bound of 2^-125 stands. |
| Scratch space | Spare lanes hold old values and are never read for a verdict. `totals` is left zero. A comb's first use takes a second scratch from the pool, so R survives it. |
| Instructions | F, DQ (`KMOVB`, `VPMULLQ`), BW (`VPSHUFB`) and IFMA, and none that needs VL. All four are tested for, and `x/sys/cpu` sets them only if the system saves the registers. |
| Calling | The temporaries take 2,560 bytes and up to 63 of alignment, in a frame of 2,624 with a stack check. No function calls another or keeps a pointer there. Go restores X15 after each call. |

## New tests

`edges_test.go` adds what the first tests left to chance: whole signatures at every length of padding, a bad signature and a point off the curve in every place of a batch,
the exact check with extreme digits in k and S, parts swapped between the keys A, -A and A+T, and stacks that move while the collector runs. All passed at once, on both engines.

The fuzzers found nothing in 78,000 runs of `FuzzBatch`, 50,000 of `FuzzArithmetic`, 200,000 of `FuzzDecoding` and 2,000,000 of `FuzzReduction`.

## The fuzzer that once failed at its time limit

The likely cause is in Go 1.26's fuzzing engine. At the deadline it compares the error with that of a child context, which may not have been cancelled yet, and then reports
`context deadline exceeded` as a failure. A target with an empty body failed so in 5 of 500 runs of 0.2 s. A wrong verdict would have left its input in `testdata/`, and there was none.
The message was lost, and `FuzzBatch` itself passed 130 of 130 short runs, so this is an inference. A limit by count, such as `-fuzztime 60000x`, sets no deadline.
