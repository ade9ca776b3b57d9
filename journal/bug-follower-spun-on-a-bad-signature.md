# A follower closed its door and spun, a minute after a badly signed bundle

A model tester had a follower's only upstream keep giving one badly signed bundle. The follower [asked again](bug-one-upstreams-word.md) for 60 s, and then passed over it. From then on it served nothing, used a whole core, and never exited.

**Cause.** The fetch of the new hole met the same bundle, and ended the follower with `bad_signature`. The loop that asks again took that cause of its context's end for one more bad copy. No test had waited out the stall.

**Fix.** A hole of which upstreams have only a bad copy counts as lost, and is asked for again each minute. The loop ends with its context. That costs nothing.

**Test.** `TestABundleThatStaysBadlySignedIsLostAndTheFollowerGoesOn`, which hangs without the fix.
