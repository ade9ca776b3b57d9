# TypeScript let a batch expire behind one signal, and missed a relay's receipt

- **Found by** a model tester of the TypeScript client. The third part, a backlog that expired unsent, has [its own entry](bug-r3-backlog-dropped.md).
- **How it showed.** 60,000 calls with one `AbortSignal` froze the program for 29 s, and none got a receipt. Through a relay, a call ended with `no_receipt` though the relay had held the receipt for 12 s.
- **Cause.** Each call added a listener, and Node walks the whole list for each. And a node that refuses a copy watches for only 5 s, while the client sent nothing more once the transaction had expired. The rework had hidden the second in the tester's case, and left it open after `busy`.
- **Fix.** A signal gets one listener, with a set of callers. Both clients send one more Watch when a frame has expired.
- **Tests.** "calls that share a signal add one listener to it" in `network.test.js`, and `TestWhatExpiresIsWatchedAnew`.
- **Cost.** One Watch for each frame that expires without a receipt. Not measured.
