# One node could strand, fill or throttle a Python client

Model testers and a model reviewer found these at 5e0f9c8c.

| How it showed | Cause | Fix |
|---|---|---|
| A node that gave only the first of two handovers left the client at closed addresses for good. | It never asked a former address, and never repeated a failed fetch. TypeScript asked only former addresses. | While more than f operators are down or behind, both ask present and former addresses every 5 s, as Go does. |
| After an invalid frame, memory grew without limit. | aiohttp went on reading while it waited to write its closing frame. | Closing drops the connection at once. |
| With `via`, the harshest advice counted. | The rule for operators was applied with f = 0. | Named nodes must all agree. Such a client only reads, so nobody was yet slowed. |
| An error hung a process pool. | Unpickling called `__init__` with the wrong arguments. | `__reduce__` |
| An accented password got 401. | aiohttp encodes it as Latin-1. | The header is made from the URL's bytes. |
| A web page could not read `Retry-After`. | Doors did not expose the header. | They do. |

`test_nodes.py`, `test_connection.py` and `test_errors.py` show the first five, and `TestBrowsersMayCallEveryRoute` the last. The cost is a timer in each Python client, twice a second.
