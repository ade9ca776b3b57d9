# A false alarm, and two faults of the simulator's judge

[Fresh seeds](seeds-of-edition-8.md) showed all three. A seed moves with any change of timing, so each now has a test of its own, which fails without the fix.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 910009083 | An operator lost its power as the network began, before it had stored any promise, so its disk was blank. Beside one stale disk, the others said that two had halted the network. But a blank disk that nobody proves stale needs one voucher less, and this one waited only for an operator that was down. | A blank disk is named only if the current disks are too few to vouch for it. The alarm and the start share that count. | `TestABlankDiskIsNamedAsStaleOnlyIfTheRestCannotVouchForIt` |
| 1259, at 273be3e9 | Two empty disks and a dead operator among nine halt until the dead one returns, as [documented](../docs/operators.md#stale-disks). The judge excuses a stale disk that lacks a quorum of others, but counted the second stale disk among them. | It no longer does. With one stale disk its rule is the same. | `TestTwoEmptyDisksAmongNineComeBackOnceAllTheRestAreUp` |
| 772001819 with `--seams`, at db567dc0 | A door was so slow that a call died before its lane could list it. A later frame repeated the call and was listed whole, which the judge took for a late report. | It excuses that if a final horizon has passed the call, and most of the frame is in time. | `TestADeadRepeatInALaterFrameIsNoLateReport` |
