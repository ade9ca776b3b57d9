# `committee submit` claimed to know that a change had failed

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. Its [first cause](bug-change-waited-for-a-hung-operator.md) was in the client. |
| How it showed | It said "it has not taken effect" of a change that had. |
| Cause | The command took silence for a no, both of the handover and of the operators that it handed the change to. And its checks beforehand used up the timeout. |
| Fix | The timeout begins once the change is handed in. The command looks for the handover whatever the operators answered, and if it sees none it says that it does not know. |
| Test | `TestAChangeThatTakesEffectSucceedsThoughNoOperatorSaidThatItTookIt`, `TestTheTimeoutOfAChangeBeginsOnceItIsHandedInAndClaimsNothing` |
| Cost | If every operator refuses the change, the command says so at once but fails only at the timeout. |
| Tried and failed | Nothing. |
