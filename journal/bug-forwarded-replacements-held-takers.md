# A flood of forwarded replacements at two operators held every taker, with no overload

| | |
|---|---|
| Found by | A model tester of [the rule that a cancel gets in or takers wait](a-cancel-gets-in-or-takers-wait.md), which had brought it in. No release has it. |
| How it showed | 64 new keys asked two of five real operators to forward urgent bundles of 1,000 calls, at 2.1 MB a second each. No operator shed load, yet no taker was released while that lasted. Under 0.7.0, or with the bundles unmarked, none was held. |
| Cause | The flood filled the two operators' own bounds on forwarded calls. They then refused bundles that were owed room, and counted themselves full. |
| Fix | Takers wait for such a refusal only while the network sheds load. The same run then held no taker. |
| Test | `TestALaneThatRefusesAReplacementHoldsTakersOnlyInAnOverload` |
| Cost | During such a flood, a forwarded replacement beyond its account's places can be refused while takers go on, as in 0.7.0. Its cancel alone has room, and a maker can send to all operators instead. |
