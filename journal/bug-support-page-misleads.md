# The support page hung, gave false causes, and showed one search above another's result

**Found by** a model tester, in Chromium, on five operators and a follower.

| How it showed | Cause | Fix |
|---|---|---|
| With one operator paused, old calls could not be explained. | The explainer took the last block that was wanted for the last that was held. The follower also waited a minute for that operator whenever its turn came. | `Followed.Last`. A node that hung is asked last. |
| After going back, an ordered ID stood above "Never ordered". | The browser restored the form after the script had filled it. | The forms turn that off. |
| "Working…" for ever, or "Failed to fetch". | Requests had no time limit, and showed the browser's error. | One function limits each, and names the cause. |
| A call that was ordered during the search gave an error. | The proof of never was refused between the two lookups. | The page then looks again. |
| A Hebrew word turned "10 99" into "99 10". Accents drew over other rows. | The bidirectional algorithm, and no limit on marks. | Cells draw left to right, and a third mark in a row is spelt out. |

**Cost.** A payload in a right-to-left script is drawn in the order of its bytes.

**Fixed later.** A receipt's `ref` got "Never ordered", since no call has that ID. Nothing indexes refs, but a ref begins with its expiry. So the follower now reads the entries of that time, for up to 10 s, before the page asks for a proof. If the search cannot finish, the heading says only that no call has this ID. The test is "a receipt's ref finds its call".

A crafted signature that Web Crypto refuses hid its call. The page now checks such a signature again by the cofactored rule, in 40 lines of its own. `vectors.test.js` runs the shared signatures through it.

**Tests.** Four cases of "the support page, in Chromium" in `sdk/typescript/test/follower.test.js`, and `TestAHungNodeDelaysReportsOnlyOnce`, fail without the fixes. `TestAFollowerTakesWhatACopyWithGapsProves` covers `Last`.
