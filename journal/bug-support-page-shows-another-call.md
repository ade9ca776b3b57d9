# The support page showed another account's call for a ref, and judged by the browser's clock

**Found by** a model tester, in Chromium, at 0.6.0. It extends [the earlier entry](bug-support-page-misleads.md).

| How it showed | Cause | Fix |
|---|---|---|
| The ref in a bundled call's receipt showed the bundle's first call, and explained that one. | A bundle's ref is also the ID of its first call. The test asked only for "Ordered at position". | The page reads the count of calls from the verified header, and lists them all. `tidewater receipt` and `audit --explain` warn, and give the positions. |
| With the browser 2 minutes out, a live call had "No proof", or was "too far ahead". | `Date.now`. | The clock in `/v1/status`. The script no longer reads the browser's. |
| In an outage, a search ended with a raw `behind`. | Only `not_found` counted as a miss. | `behind` is a state of its own, and the search goes on to refs and proofs. |
| A follower with `--from` said that reports were "no longer kept". | The store has one code for left out and deleted. | The explainer compares the block with that of `--from`. |
| An ID of zeros gave "the audit failed". | An expiry of 0 precedes the naming by ID, even on a new network. | An ID that does not begin with a likely date is not audited, and the page offers it as an account. The reverse hint serves an ID in the account's field. |
| An error stayed after the retry that worked. | `attempt` only appended. | It removes its last failure. |
| All untidy pastes got one message. | One pattern. | Quotes, line breaks and invisible characters are dropped. A stray character or a wrong count is named. |
| At 640 px a payload had one letter a line. | Three columns did not wrap. | Below 56 rem a call's fields go one below another. |

**Not chosen.** `tidewater receipt` could print every call's receipt for a ref. But it cannot tell that from the first call's ID, and scripts read one receipt from it. Spaces inside a position are refused, not dropped: "1 2" is more likely two positions than position 12.

**Tests.** Each row has a case in "the support page, in Chromium", in `sdk/typescript/test/follower.test.js`.
