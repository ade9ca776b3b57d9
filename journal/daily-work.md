# Slips that an operator makes on an ordinary day

Each of these was met by following the manual. The tests are in `test/daily_test.go` and `test/certificate_test.go`, on real processes.

## A mistyped data folder

A slip in `data_dir` looked like a lost disk, and two of those halt a network of five. Yet an operator whose disk is really empty must rejoin with nobody there.

| Option | Why not |
|---|---|
| A flag or command for the first start | An empty disk would need a person. |
| Never make the folder | It breaks a first start by the released manual, and a new disk mounted above the folder. |
| Remember the path beside the key | The systemd unit made that place read-only, and a container's secrets are. |
| Ask the peers whether it has voted | They say yes after a slip and after a lost disk alike. |
| **Look for the data nearby** | Chosen. |

The one difference is that after a slip the data still exists. So a start with no data looks in the default folder, and at each path one name, level or slash away.
It needs no state, and cannot stop an operator whose data is gone. It misses two slips at once, a slip that names an existing empty folder, and a `data_dir` left out.
Those get only a warning. It also stops an operator whose folder is gone while a copy lies beside it, until someone makes the folder.

## A volume that is not mounted

It looked like a lost disk, or like an old one if a copy lay under the mount point, and drew at most a warning.

| Option | Why not |
|---|---|
| Refuse an empty folder once there has been data | A new disk would need a person. |
| Read `/etc/fstab` | It misses mount units and mounts by hand. |
| Look the folder up in the table of mounts | Under systemd every writable folder is a mount. |
| **Note beside the key where the device changes** | Chosen. A new disk at the same place passes, and the disk beneath does not. |

The key therefore has a folder of its own that the unit may write, which also lets the node erase a retired key. The settings and the genesis stay read-only.
It misses a bind mount from the same device, and a key whose folder is read-only gets a warning.

## Downgrades

Five operators of 87afc58, started on data of this release, all came up `ready` with no complaint. But 87afc58 compares the `owner` file byte for byte, and quotes it if it differs.
So the file now says `version 2` and has a sentence that explains the refusal, which the old program prints. It opens its log first; this release checks before it does.
Raising the log's own version would have meant a second file format to read, for no change in it. The price is that one start of this release rules out going back.
Followers have no such file, and rely on the version in each record.

## Certificates

The files are read each second. A signal would need a hook in every renewal tool, and `SIGHUP` is ignored on purpose. Reading at each handshake would let strangers drive the disk.
An expired certificate fails `--check` but not a start: refusing would turn a fault that locks out clients into one that also costs a vote.

## The plain HTTP submit

No default is fair. With `forward=false` and one call, the node still sees the transaction first, and released callers would lose the forwarding that they rely on.
So the default stays, and the answer and the OpenAPI file say what it gives up.

## Smaller findings

- The OpenAPI file gave responses and schemas the same names, which oapi-codegen cannot keep apart.
- Close frames and the followers' socket options came with the rebuilt door. A stream that is still opening when the node stops can be reset with no frame, as the first form of the test showed.
- Untidy forms of settings, genesis, cards, keys and receipts showed one silent change: a space or another spelling in a genesis's name gives another network. That now draws a warning.
