# A made-up `rationOnlyFrom` gave another chain, with no error

| | |
|---|---|
| Found by | What [naming a ration](bug-naming-a-ration-splits-executors.md) left open. |
| Cause | Nothing in the feed shows which value is right. A chain that 0.5.0 ran unrationed has the same feed as one whose file is mistyped. |
| Fix | Each value that an executor logs or advises comes with `rationOnlyCheck`, a hash of block 0 and the position. A folder takes no new value without it, and says so as it opens. One that has its value already needs none. |
| Test | `TestAWrongRationOnlyFromIsRefused` and `TestAFolderThatHasItsRationOnlyFromNeedsNoCheck` |
| Cost | A replay with a file of 0.7.0 that names the position needs the check from an upgraded executor's log. An executor of 0.7.0 refuses a file that has it. |

The hash of the last unrationed block was the other choice. It can be compared only on reaching the position, so wrong blocks would be served until then, and for ever if the position lies ahead.

The check stops a slip, a guess and another chain's value. It cannot stop someone who takes the lower of two executors' advice, against what the error says.
