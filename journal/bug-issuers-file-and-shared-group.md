# A lost issuers file opened a network, and a shared group could read a key

A model found these by reading the journal. Each was then shown by a test.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| An operator that restarted without `issuers.toml` named no issuer. At a majority, that opened the network to spam. | Only the running process remembered that there had been a file. | The last list is noted beside the key, and stands until the file says `issuer = []`. The start and `--check` warn. | `TestTheLastIssuersStandThroughARestartAndAHalfWrittenFile` |
| A file that was being written could parse, with fewer issuers or smaller numbers. | Each reading counted at once. | A change counts once the file has been left alone for a second. | The same |
| If most operators named issuers, but no one issuer had a majority, the network took everything. Cut files could do that, and so could replacing the only issuer while one operator named none. | An empty result meant the same as a wish for no passes. | The issuers in force then stay. | `TestOperatorsThatAgreeOnNoIssuerOpenNothing` |
| A key with mode 0640 passed if its group was one that all users share. | 0.7.0 asked only whether the process was in the group, for the sake of Kubernetes. | The group may have no other account in `/etc/passwd`. Unless root owns the file, it must also bear the user's name, since a directory service lists no members there. A TLS key may still be shared with system accounts, as Debian's `ssl-cert` does. | `TestAGroupThatOtherUsersShareKeepsNoSecret` |
| No alert fired for an operator that was in step and never voted. | None looked at `tidewater_voting`. | `TidewaterNotVoting` | `alerts_test.yml` |

**Rejected.** Refusing to start without the file would turn one slip in a shared deployment into a halt. A mark at the file's end would show every cut, but no file of 0.7.0 has one.

**Cost.** A change of issuers takes up to a second longer. To turn passes off, deleting the file is no longer enough. A key in a shared group now stops a start.

**Left.** A file that stayed cut between two issuers [counted as written](bug-a-cut-issuers-file-shut-holders-out.md). A file of root's passes in a group whose members only a directory service knows.
