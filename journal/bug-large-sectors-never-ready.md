# On sectors over 4 KiB an operator was never ready

| | |
|---|---|
| Found by | A model tester of operators' tools, on ext4 with sectors of 16 KiB. |
| How it showed | The scrub failed with "invalid argument" for ever, so the operator was ready at 0 of 40 probes. |
| Cause | Direct reads were aligned to 4,096 bytes. Direct writes already fell back. |
| Fix | A read that is refused is repeated with twice the alignment, up to Linux's largest sector of 64 KiB. |
| Test | `TestADiskWithLargeSectorsCanBeReadPastTheCache`, with a stand-in for the disk, since a real one needs root. |
| Rejected | Evicting the range and reading through the cache. Linux does not evict a part of a large folio, so the scrub could have checked memory in place of the disk. |
| Cost | On such a disk, up to four refused system calls for each read of 256 KiB. |
