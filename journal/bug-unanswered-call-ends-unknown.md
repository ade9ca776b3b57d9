# A format 1 call that expired unanswered never got its proof

**Found by** a model tester, in TypeScript. Go had it too.

**How it showed.** All operators were down for 3 s, and calls lived 2 s. About 10 of 60 waited on for 8 s of a healthy network, and ended with no outcome.

**Cause.** A client sought a proof only for a call that was refused or overtaken. One that never left, or was lost with its connections, was neither.

**Fix.** Any format 1 call gets a [sequel](bug-format-1-ends-on-a-refusal.md) once the agreed time passes its expiry, or 5 s later if it was sent. A first draft waited 2 s, and a test of late receipts then asked about each call nine times.

**What has no cure.** A proof needs a running network. The manual promises an end 10 s after the expiry, so a call ends as unknown if outages fill those seconds. That answer is true, and `Await` gives the outcome later.

**Tests.** `TestACallThatExpiresUnansweredGetsItsProof`, and its twin in `sequel.test.js`.
