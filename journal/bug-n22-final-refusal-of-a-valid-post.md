# A valid POST got a final refusal

| | |
|---|---|
| Found by | Model testers in the field, of stress and of the web client. |
| How it showed | A body that stalled for 10 s got a final `malformed`, and a padded one a final `too_large`. The same transaction was then ordered. A caller that shut its sending side got no wait. `?from=%zz` served from 0, and the body took repeated keys. |
| Cause | A failure to read was folded into the failure to decode. The wait used the request's context, which ends at EOF. The standard parsers pass over what they cannot read. |
| Fix | A body that does not arrive gets `timeout`, and a padded one `limit`. The wait ends only with its answer, its time or the node. Queries and bodies are read strictly. |
| Test | `TestAValidTransactionGetsNoFinalRefusalForHowItCame`, `TestACallerThatShutsItsSendingSideGetsItsReceipt`, `TestARequestThatCanBeReadInTwoWaysIsRefused` |
| Cost | A caller that has gone holds its place until its transaction is ordered or its wait ends. Not measured. |
| Tried and failed | Nothing. |
