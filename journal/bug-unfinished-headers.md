# Headers that were still arriving, and trailers, were not counted

| | |
|---|---|
| Found by | A model developer, reading the limit of 100 headers. |
| How it showed | A request that never finished its head could hold thousands of short headers for 10 s, at about 100 bytes each. One `Trailer` header could declare as many names. Shown in a test, and not measured on a door. |
| Cause | The count ran in the handler, over `Header` alone. net/http bounds only a head's bytes. |
| Fix | The socket server owns the limit. It counts lines as net/http reads a head, above TLS, and counts declared trailers. A post drops the trailers that it has read. The answer is HTTP's 431, as for too many bytes: `limit` had invited a retry that could never work. |
| Later | The count of lines wrote a 431 of its own, beside the handler's, and only at the next read. So a head of many folded lines was served or refused by how it was cut into reads. The count now ends the head with too many headers, and only the handler answers. That gives a HEAD no body, so the second test below now ends with a GET. It also demands the first request's 200. |
| Test | `TestARequestWithVeryManyHeadersIsRefused`, `TestHeadersCannotWaitBehindAnotherRequest` |
| Tried and failed | Counting from each idle moment of the connection, and closing it if the last read had many lines, which might be the next request's. A model tester's indented JSON then lost every second request. The count now runs from a request's first line to the empty one. See `TestABodyOfManyLinesLeavesItsConnectionOpen`. |
