# A venue could take its last addresses, and crash before it said so

| | |
|---|---|
| Found by | CI, where `TestTheBookReadsAGenesisInUTF16AndNamesRefusedAddresses` failed once. |
| How it showed | Under `ulimit -v`, the book ended with the runtime's "cannot allocate memory", and not with the message that names the limit. |
| Cause | By reading, its tables reserved addresses until almost none were left, and the runtime then needed some. |
| Fix | A reservation is refused unless it leaves 256 MiB. |
| Test | `TestAReservationThatWouldLeaveTheRuntimeNoAddressesIsRefused` |
| Cost | A venue needs that much more of its limit on addresses. |
