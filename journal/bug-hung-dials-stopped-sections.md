# Hung dials stopped a follower's sections for good

A model tester put a proxy between a follower with 1,024 open files and its upstream. For 12 s the proxy held new connections and passed nothing on. Afterwards the follower said `ready`, and still gave no section 36 s later. Release 0.7.0 recovered in 2 s.

The cause came with [the limit on connections for sections](bug-sections-used-up-open-files.md). Go's transport lets a dial and its TLS handshake outlast the request, and ours had no timeout for either. Each that hung kept one of the host's places. With many files it takes a longer outage to fill them.

Each step now has 5 s for sections, and a minute for other requests, where hung ones only leaked files. The same follower recovers in 2 s.

The test is `TestHandshakesThatHangGiveUpTheirPlaces`.
