# A liar could draw out a halt for minutes by letting out old certificates one by one

**Found by** a model tester, on five real operators, from reading [the cures for a needed laggard](bug-a-needed-laggard-could-not-catch-up.md). Only the liar ran a patched program.

**How it showed.** While one honest operator was down, the liar kept its commits to itself, and so gathered up to 512 certificates. When that operator returned, the liar sent out one every 260 ms. The honest operators gave no new call a receipt meanwhile.

| The laggard | No receipt for | Without the trickle |
|---|---|---|
| Was over 1,024 blocks behind, and fetched none | Over 53 s at a tick of 10 ms, and 21 s at the default | Resumed |
| Had the certificate that its peers needed, and was never asked for it | Over 70 s, and 47 s. A third run resumed. | Resumed in 3.9 s |

**Cause.** Both cures begin once nothing has become final for a resend interval, and any certificate started that wait again.

**Fix.** Only a certificate of the last 2 s does so. No message or format changed.

**Tests.** The two that begin `TestATrickleOfOldCertificates` fail without the fix. On real operators, three runs then resumed within 3.4 s.

**Cost.** An operator whose feed is over 2 s behind repeats its latest votes about three times a second, as it does in a halt.
