# A client gave up on calls that a relay had admitted

| | |
|---|---|
| Found by | The outside check `forwarded-burst-strands-lane`, after the fix for a client's own order, which caused it. |
| How it showed | Of 8,100 sent through one operator on slow links, up to 5,900 ended as overtaken after 5 s, though most were ordered later. |
| Cause | A forwarded call was given up as soon as a later one of its account had a position, even if nobody had refused it. |
| Fix | As with calls that go to all, that takes a refusal. Otherwise the client waits for the receipt, and marks it if it is out of order. |
| Test | `TestALateReceiptIsAwaitedThoughALaterOneHasCome`, and its twin in `order.test.js` |
| Cost | If a relay swallows a call in silence and a later one is ordered, the caller hears only after the expiry. |
| Tried and failed | Nothing. |
