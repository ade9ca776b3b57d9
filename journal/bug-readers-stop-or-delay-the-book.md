# Readers stopped the book, or delayed live ones

**Found by** a model tester (`idle-readers-stop-the-book` and `readers-of-old-events-delay-live-ones`).

**How it showed.** Under a limit of 4,096 files, 4,200 idle streams made the next snapshot fail. And 4,000 readers from event 0 made a live maker's events 1.2 to 1.6 s late.

**Cause.** The listener ignored the limit on files. Any reader of the last five blocks took a live turn.

**Fix.** Connections and streams are fitted to the limit, less 512 files. A reader takes live turns once it has caught up. Before that, it does only until one message cannot take all its events.

**Cost.** A process with few files serves fewer streams.

**Test.** `TestReadersLeaveFilesForTheFolder` and `TestAReaderOfOldEventsInMemoryTakesNoLiveTurns`.
