package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"tidewater/internal/archive"
	"tidewater/internal/config"
	"tidewater/internal/history"
	"tidewater/internal/ledger"
	"tidewater/internal/peer"
	"tidewater/internal/wal"
	"tidewater/protocol"
)

type versionCommand struct{}

func (*versionCommand) Run(out *console) error {
	commit, changed := "unknown (build in a git checkout, with -buildvcs=true)", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = setting.Value
			case setting.Key == "vcs.modified" && setting.Value == "true":
				changed = " with uncommitted changes"
			}
		}
	}
	fmt.Fprintf(out.out, "commit   %s%s\nbuilt    %s %s/%s\n", commit, changed, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	fmt.Fprintf(out.out, "formats  protocol %d, peer %d, ledger %d, log %d, archive %d, reports %d, card %d\n",
		protocol.Version, peer.Version, ledger.Edition, wal.FormatVersion, archive.FormatVersion, history.Version, config.CardVersion)
	return nil
}
