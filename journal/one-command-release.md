# One command for a release

An operator's trial found no binaries, package, image or version.

| Option | Verdict |
|---|---|
| GoReleaser | It is built round tags and publishing, and we have neither. Not tried. |
| `dpkg-deb` and an image written by hand | It would run only on Debian, and the format would be ours to keep right. |
| nfpm and go-containerregistry as libraries | Taken, in a module of its own, so that the client's importers get neither. |

The first build said `commit unknown`: Go stamps nothing in a git worktree, even with `-buildvcs=true`. The command now fails then.

The image has no root certificates. The build machine's would differ between builders, and any copy grows stale.

## What was run

- The package was installed twice in a fresh Debian 12 from debootstrap, ran the demo as `tidewater`, and was purged.
- skopeo read the image both as an OCI archive and as Docker's. Unpacked by umoci, it ran the demo in a chroot as user 65532.
- The arm64 program printed its version under QEMU.
- `docker-compose config` accepts the compose file. No Docker engine or systemd ran any of it.
