# A config file that named two data folders, or two sizes

| | |
|---|---|
| Found by | A model tester of field failures. |
| How it showed | `data_dir = "../data"` named another folder when the file was reached through a link, so the operator began on an empty disk. `Retain` after `retain = "all"` won in silence. `~/data` made a folder called `~`. |
| Cause | Paths were joined as text. The TOML library ignores the case of keys. |
| Fix | A path that leaves the file's folder starts at the real folder. If the other reading exists too, the start is refused, since an earlier release may have put the data there. Keys that are not lower-case and `~/` are refused by name. |
| Test | `TestAConfigFileNamesOneDataFolderThroughAnyLink`, `TestImpossibleSettingsAreRefusedByName` |
| Cost | Such files need an edit, which the changelog gives. |
| Tried and failed | Nothing. |
