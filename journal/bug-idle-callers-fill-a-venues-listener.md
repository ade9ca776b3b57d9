# Idle callers kept a venue's new readers waiting, with no refusal

A model tester opened 3,000 idle connections to a book that could open 1,024 files. New streams then got no answer while those lasted. Callers that repeat a request each second hold their places for good.

`executor.Listen` stopped accepting at its limit. It left a sixth of the connections to refuse further streams with, but any caller could take those too. Execution and open streams went on.

Now the executor marks a connection once it is a stream, and a full listener dismisses the oldest that has no mark. That is package `lobby`, which the admin port shares. Under 3,000 idle or repeating callers, new streams opened at once and the old ones stayed.

**Cost.** When the listener is full, it also closes a venue's own long requests. The mark passes through TLS, but not through another wrapper that hides its connection. Behind one of those a flood can close streams, whose readers reconnect and lose nothing.

`TestIdleCallersKeepNoReaderWaiting` now runs a server, with a stream from before the idle callers and one from after. As an expected failure it had only called `Accept`, with a limit of 200 ms.
