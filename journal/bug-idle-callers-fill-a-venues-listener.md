# Idle callers keep a venue's new readers waiting, with no refusal

A model tester opened 3,000 idle connections to a book that could open 1,024 files. New streams then got no answer while those lasted. Callers that repeat a request each second hold their places for good.

`executor.Listen` stops accepting at its limit. It leaves a sixth of the connections to refuse further streams with, but any caller can take those too. Execution and open streams go on.

**This is open.** The listener cannot tell a stream from an idle caller, so it has none that it may close. The cure is for the executor to mark a connection once it is a stream, and for the listener to close the oldest unmarked one, as a door does. A proxy that limits each address, which the manual asks for, narrows it.

`TestIdleCallersKeepNoReaderWaiting` shows it.
