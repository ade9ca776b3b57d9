# Clients stayed at a hung door, failed on a healthy network, or blamed an honest follower

Model testers found these at 5e0f9c8c.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Behind the nginx example, no trader of a paused door had moved after 30 s. | `least_conn` preferred the door that they had left, and the timeout of an hour also covered the first header. | nginx checks a door, with a timeout of 1 s, before it passes each call. | `TestTheNginxExamplePassesOverADoorThatHangs` |
| Lookups stayed at a name's paused address. Node's also failed at a far node with an IPv6 address. | Requests dialled by name, and streams by address. | Go and TypeScript send requests where the stream is, and repeat those in progress if it moves. Python starts each resolution with another address. | `TestLookupsGoToTheAddressThatTheStreamChose`, `requests.test.js`, `test_connection.py` |
| An idle client's first call was not sent, 3 s after an outage. | It judged by dials that were up to 10 s old. | If some node's last failure is over 0.8 s old, the call waits for new dials. | `TestAnIdleClientDialsBeforeItRefusesACall`, and its twins |
| In Chromium, sixteen account feeds ended with `bad_proof`, and lookups failed. | Waiting requests took all six connections to the host. A failed fetch of a handover then counted as a false proof. | A page keeps three requests waiting at a host, and the other feeds poll. A failed fetch is `unreachable`. | `requests.test.js`, for the error |

## What was rejected

The first fix retried a 503 with no check. A model tester showed that every such call then reached the hung door, so the retry has its own check.

Round robin alone in nginx sends half of all retries back to the hung door, at 5 s each. Short timeouts for each path cannot cover a stream's handshake, or a post that waits for its receipt.

## Costs

- nginx makes one more small request for each call. If no door answers a check within 1 s, twice over, the call gets nginx's 500.
- In a true outage, an idle client's first calls end as not sent at their expiry, and not at once.
- A polling feed sees a call up to 350 ms later, and makes three requests a second.
