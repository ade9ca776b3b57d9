# A filter lost the events of an answer that was refused

| | |
|---|---|
| Found by | A model tester, by reading. A test then showed it. |
| How it showed | A crowded gateway answered 429, and the filter's next answer began after those events. |
| Cause | [Room for an answer](bug-one-caller-crowds-a-gateway.md) is claimed once it is made, and the filter had moved on by then. |
| Fix | A refused answer puts its filters back. |
| Test | `TestAFilterKeepsItsPlaceIfItsAnswerIsRefused` |
