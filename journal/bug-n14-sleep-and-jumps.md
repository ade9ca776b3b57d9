# Sleep or a jump of the clock halted the network or killed a lane

| | |
|---|---|
| Found by | A model tester of field failures. The case of a wrong wall clock was found by seed 8421 of the simulator, and then taken out of it. |
| How it showed | Three of five suspended for 10 s halted the network for minutes. After a laptop slept, `localnet` was `ready` and refused everything. A woken operator denied old receipts. One whose clocks jumped an hour signed a frontier an hour ahead. One that was suspended with a wrong wall clock stayed out of step. |
| Cause | The clock ran on a monotonic time that stands still in sleep, and believed any jump in it. It stepped forward only to the peers' median, which sleepers drag down, and only if its own wall clock agreed. |
| Fix | It runs on the time since boot. A gap of over 3 s is left out, and the node is behind, until f+1 peers' clocks confirm it. A frozen machine steps to a time that 2f+1 peers have reached, or f+1 peers and its own wall clock. The simulator draws suspensions with wrong wall clocks again. |
| Test | `TestSuspendedMachinesStepForward`, `TestASuspendedMachineNeedsNoRightWallClock`, `TestAllMachinesSleepTogether`, `TestAJumpOfBothClocksIsNeverTold`. No test in the project can put its machine to sleep; the outside checks cover that. Their stand-in clock does not reach the time since boot, so it plays a sleep rightly but no longer a jump. A model tester repeated the jumps and freezes with one that does, and they held. |
| Cost | Reading the clock is a system call: 0.36 us on a busy machine. After a pause of over 3 s an operator refuses until 2f+1 peers have answered a probe. |
| Tried and failed | Stepping whenever most wall clocks agree was rejected: one bad time server could then push the network's time ahead for good. So if n-f or more machines are frozen with their clocks, the network runs on, but returns to UTC at only 1% (`TestAllMachinesFrozenWithTheirClocksReturnToUTC`, expected to fail). No rule can mend that: after a freeze of all, every clock and probe reads just as after a time server's step of the same length, which `TestRestartsUnderABadTimeServerStepNobody` forbids following. Of the two mistakes this is the one that a restart of all undoes. A jump of 1 to 3 s is slewed away, which keeps that operator out for up to 200 s. |
