# Exports behind a proxy

## The problem

By default nginx asks its backend in HTTP/1.0, where only the end of the connection ends an answer. A model tester stopped an operator during an export, and `curl --fail` exited with 0 on 0.26 of 15.3 MB.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse HTTP/1.0 | It breaks downloads that work. |
| Send chunks all the same | The standard forbids it, and a client that obeys would save the framing as data. |
| Reset the connection | The next hop, or the end of TLS, turns a reset into a clean end. |
| Spool the export to disk | A range has no bound, and anyone may ask for one. |
| Encode it twice, first only to count | Chosen. A length survives every hop and every kind of death. |

With the length, the same `curl` exits with 18 on 0.26 of 15.8 MB. Only HTTP/1.0 callers pay for the second pass, which takes turns with other exports as the real one does.
They wait for the count before the first byte, so a long range can outlast the proxy's patience. That is a failure, and not a wrong answer.
JSON answers now state their length too.
