# Restarting after a blackout

## The problem

After all 21 operators lost power at 150,000 tx/s, [25,000 transactions](fault-runs-on-real-machines.md#the-breach) became final more
than 5 s after the restart. That entry blamed start-up. Reproduced on one machine, with start-up under half a second, the last of
the backlog still took over 3 s. So there were three causes, and the largest was the one that had not been timed.

| Cause | Change |
|---|---|
| A transaction that only f+1 to 2f lanes had synced needs relays. Segments read from the log were never queued for relay, and nothing was relayed until a new block was final. The sweep then asked for 8,192 bodies at one checkpoint and listed them at the next. | They are queued at start. A node that has missed at most 2 s of blocks relays what f+1 lanes list at once, and sends its unacknowledged segments as each link comes up. |
| The blocks above the checkpoint had every signature checked again, with no vouches to share the work. | What has a position in the archive is valid. The rest is checked while the peers are awaited. |
| The window was hashed on two cores and the log on one, and only then were peers dialled. | All cores hash, and links and clocks come up meanwhile. |

## Figures

`tidelab run` on the world map of `workloads/faults.json`, with 30% of clients retrying, all operators losing power for 5 s, and their logs dropped from
the page cache. All operators and the generator shared seven cores of a busy AMD EPYC virtual machine. Old (06ef611) and new ran alternately.
Each figure is the time from the restart until the last transaction that f+1 operators had stamped was final.

| Network | Old | New |
|---|---|---|
| 21 operators, 2,000 tx/s | 3.6, 3.1, 4.0 s | 1.4, 2.0, 1.9 s |
| 9 operators, 15,000 tx/s | 3.9, 3.6, 3.2 s | 1.7, 2.1, 2.1 s |
| 5 operators, 55,000 tx/s, 1.6 million IDs in the window | 7.2, 5.1, 5.3 s | 3.4, 3.9, **5.2 s** |
| The same, less the slowest start-up | 2.9, 2.7, 3.1 s | 0.8, 1.0, 0.9 s |
| Opening one of those five folders, alone on the seven cores | 1.84, 1.09, 1.08 s | 0.72, 0.66, 0.52 s |

The run of 5.2 s broke promise 4. Start-up does as much work as before, 2.3 s of processor time, so five operators on seven cores gain nothing from
spreading it. The kernel's share on top of that varied from 0.2 to 2.2 s, old and new alike, most of it the first touch of fresh memory. Without huge
pages it was 0.8 s in each of three runs. They stay, since a running node needs them.

## Options not taken

These are estimates from a profile. Neither was built.

| Option | Gain | Cost |
|---|---|---|
| Store the window's IDs and references | 1.9 of the 2.3 s of processor time, and the reading of bodies older than the log's mark | 50 bytes a transaction: 22% more log for good, or a second file that must be synced to survive a power cut. |
| Rejoin and prepare while the window is rebuilt | 0.2 to 0.4 s, since ordering the old blocks again must wait for the window too | Damage in the window would be found after the node had begun to vote. |

The first is the next step if a disk reads too slowly, or if clients use the full 30 s of expiry at 150,000 tx/s, which triples the window.

## Two costs that other changes added

The own lane's [room](lonely-cap.md) was zero until a block was published, which undid the early relay whenever the last final block took a checkpoint. It now comes from the checkpoint.
And if that checkpoint had no certificate, a start rebuilt a second window to learn what was pending at the one on offer. It now reads only that one's snapshot.
Both were found by reading, and neither was timed.

## A wrong guess

I first queued only the segments beyond the checkpoint's cut, and left the rest to the sweep. The regression test happened to cut the power just
after a checkpoint, and still took 2.15 s. What is pending in the checkpoint is now queued too.
