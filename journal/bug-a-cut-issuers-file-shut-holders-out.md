# An issuers file that stayed cut shut the later issuers' holders out

| | |
|---|---|
| Found by | A model, by reading the journal, after [the first fixes to that file](bug-issuers-file-and-shared-group.md). |
| How it showed | A file that was cut between two issuers, or inside a number, parsed. The operator took it with no error. At half of the operators, that removes an issuer. |
| Cause | The file has no mark at its end, so a cut and a removal are the same bytes. |
| Fix | A file that stops before the last good one, in its bytes or its issuers, changes nothing and is logged, also after a restart. It counts if its last line is `# end`, or if it is another file than the one last read, since a rename follows a whole write. |
| Test | `TestAnIssuersFileThatStaysCutShutsNoIssuerOut` tries every cut, and fails without the fix. `TestTheLastIssuersStandThroughARestartAndAHalfWrittenFile` asked that a cut file count after a second, which was the bug. It now asks for the mark. |
| Rejected | Requiring the mark always. No file of 0.7.0 has one. |
| Cost | To delete the last of several issuers in place, you must add the mark. 0.7.0 reads it as a comment. |
| Left | A cut that falls within new text, such as an issuer that is being added, looks like a smaller change. So does a cut in a new file. The first fix also [ignored some renames](bug-a-renamed-issuers-file-removed-nobody.md). |
