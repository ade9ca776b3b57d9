# In an outage the support page said that a dead call may yet be ordered

A model tester found four faults in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| In an outage, a call that had expired unsent "may still be ordered". | Being behind came before having expired, and the page asked for the reports only beside a proof. | It says that it can get no proof, and shows what the follower's reports say. |
| A comparison in an outage waited 31 s, and ended with a raw code. | It waited for reports that could not come, and printed each error as a program sees it. | It waits only while the follower is in step, and prints an error's words. |
| An ID that expires in thousands of years "may still be ordered". | The warning came after the verdict. | It is "not a call's ID". |
| The plot shrank to nothing at 390 px, and one payload filled a list. | | The plot scrolls, and a list shows 320 characters of a payload. |

The tests are in `sdk/typescript/test/follower.test.js`. The test of false answers now looks for the words that replace `bad_proof`. Nothing else has a cost.
