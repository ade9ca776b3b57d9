# Who may make a first block

## The problem

A model tester rebuilt five operators from the runbook's backup, which has the key and the genesis. They began a second history, and one genesis verified two receipts for position 0.
[The earlier fix](bug-n1-second-history.md) keeps a signed report beside the key, but a restore loses that note too. The lack of a file meant "new", and losing files is what a disaster does.

## Options

None of these touches a running network's path, so they were judged by their failures and not timed. Only the last was built.

| Option | Verdict |
|---|---|
| Back up `operator.key.signed` too | It does not exist when most people make their one backup. |
| A setting that allows a first start | It stays in the unit or the config file, and comes back with the restore. |
| A deadline in the genesis | It changes the genesis format, and protects no network that exists. |
| A marker that `keygen` leaves and the node removes | Chosen. Losing a file now makes a node more careful. |

## The details that matter

- **The order of the two writes.** The log first holds the end of the start-up exchange, then the marker goes, and then signatures leave. With the marker removed at the start of the process, any restart while 21 companies gather would need a person.
  So a disk that has finished the exchange may go on to the first block with no marker.
- **One unmarked key stops all.** Its answer forbids the others to begin. If it only abstained, a quorum of careless backups that held the marker would be enough for a second history. Now it takes all n.
  The cost: an operator that loses its disk after its own exchange, and before the others have finished theirs, must mark its key again.
- **It asks again.** A start keeps a peer's answer for good, so a key that waited for a history would never have seen the first certificate. It drops answers that hold none.
- **The marker names its key.** A script that runs `keygen` on a new machine, and then restores the old key over it, would leave the old key marked. An empty marker is taken at its word.
- **A marker that cannot be removed does not count,** or one in a read-only secret would call its key new for ever. `start --mark-new-key` writes one in the data folder, and exits, so that it cannot stay in a unit.
- **The unit no longer makes the data folder.** The node takes an empty folder as deliberate, and `StateDirectory=` made one at every start.

## What is left

Old copies of the data are another matter: a quorum that restores them, with no newer `operator.key.signed`, still continues from the copies. That remains a known issue.
