# Two IDs that ended alike stopped all ordering

| | |
|---|---|
| Found by | A model tester of the core. |
| How it showed | A client with no key sent two operators of five a frame of 1,100 transactions, and two bundles whose IDs ended in the same five bytes. No receipt came until one of the two was restarted. |
| Cause | The first bundle was listed by its short name before the second came. Peers asked for that name, and the holder, which now had two such runs, answered nothing. It served the segment again with the same short names, since it spelt out only 1,024 transactions. The peers had no candidate, so they never said that the name was unclear. |
| Also found | Requests in bulk were remembered by short name, even for whole names, and the links' lookup saw only the first run of each short name. So an operator that lacked hundreds of clashing runs asked for one of each group over and over. |
| Fix | A fetched segment always has whole names. A holder that is asked for a clashing name sends its open segments again. An asker that gets no answer says that the name is unclear, and says so again before each request for that segment, which is all that a holder of the last release needs. Requests in bulk and the links' lookup tell whole names apart. [The design](short-names.md) has the options. |
| Test | `TestAHolderCanGiveWhatItListsWhateverClashes`, with one group of three and with 1,200 pairs more. The numbers in its `testdata/clashes.txt` came from sorting the short names of the first 2^28 numbered stubs. |
| Cost | A fetched segment takes 34 bytes an entry where it took 6, and so does a request for its runs. Segments that arrive unasked are as before. Against a holder of the last release, a clash holds up a lane for about 3 s. |
