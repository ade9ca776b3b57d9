package cli

import (
	"fmt"
	"runtime"
	"strings"

	"tidewater/internal/config"
	"tidewater/internal/core/rules"
	"tidewater/internal/door/doorlink"
	"tidewater/internal/net/peer"
	"tidewater/internal/release"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/history"
	"tidewater/internal/store/owner"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

type versionCommand struct{}

func (*versionCommand) Run(out *console) error {
	commit := strings.NewReplacer("unknown", "unknown (build in a git checkout, with -buildvcs=true)", "+changes", " with uncommitted changes").Replace(release.Commit())
	fmt.Fprintf(out.out, "release  %s\ncommit   %s\nbuilt    %s %s/%s\n", release.Version, commit, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	fmt.Fprintf(out.out, "formats  protocol %d, peer %v, ledger %d, log %d, archive %d, reports %d, card %d, door link %v, data %d\n",
		protocol.Version, peer.Versions, rules.Known.Newest(), wal.FormatVersion, archive.FormatVersion, history.Version, config.CardVersion, doorlink.Versions, owner.Version)
	return nil
}
