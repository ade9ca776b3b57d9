# One broken connection ended Go's FollowAccount

A model tester found it. The only follower's connection broke in mid-answer, and Go returned "the node sent an invalid answer: unexpected EOF".

**Cause.** Every failure of the JSON decoder counted as a forgery, its read errors too. A forgery from every follower ends the reader.

**Fix.** The body is read first, and then decoded. That covers every HTTP answer, handovers among them. It costs nothing.

**Test.** `TestAnAnswerThatIsCutOffIsAskedForAgain`. The tester's script passes.
