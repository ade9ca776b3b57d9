# Two processes with one key raised no alert

| | |
|---|---|
| Found by | A model tester of the operators' tools. |
| How it showed | A second process ran on a copy of a running operator's folder, and the two took each other's links about 18 times a second. Nothing fired. With the first seat, they also displaced each other in turn, so neither was out of step for the 2 minutes that the alert needs. |
| Cause | No metric counted a link's connections. |
| Fix | `tidewater_peer_connections_total`, and `TidewaterPeerLinkChurn`, which fires at both ends. Neither process stops, since neither can tell which is the one that is meant to run. In two runs of 20 s, on the first seat and the fourth, no receipt was lost, no fork was reported, and the one that was left was ready at once. |
| Test | `TestEachNewLinkToAPeerIsCounted`, and `PeerLinkChurn` in the alerts' tests |
| Cost | One series for each operator. |
| Tried and failed | Nothing. |
