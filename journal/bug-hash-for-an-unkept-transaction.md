# The gateway gave a hash for a transaction that it had not kept

A model tester posted transfers while the gateway's lines were held, and shut the sending side of each connection, as `nc -N` does. All 12 got their hash in half a second. None had been synced, and all ended as `never`.

Go's HTTP server cancels a request's context when its caller shuts that side. The send took a cancelled context to mean that nobody would read the answer, and fell through to the hash. The same cancellation made one in four such sends "too busy" on an idle gateway.

A POST now runs to its end whatever its connection does, as at a door. On a WebSocket, where a closed socket does end the wait, the answer is `unknown`.

**Cost.** A wallet that hangs up on a POST cannot be told from one that half-closes. So after 8 s with no outcome its transaction is kept and resent, as Ethereum's pools would. A read whose caller has gone holds its room until it ends, for 25 s at most.

The tests are `TestACallerWhoseSocketClosesGetsNoHash` and `TestAHalfClosedPostGetsTheHashOfWhatIsKept`. The outside check `half-closed-send-gets-unkept-hash` now sees 12 of 12 executed.
