// Package release says which build of tidewater is running.
package release

import (
	"runtime/debug"
	"sync"

	"tidewater/protocol"
)

// Version is the release's. Only a program that stands in for another release changes it.
var Version = protocol.ReleaseVersion

// Commit is the commit that the program was built from, with "+changes" if the
// checkout had any, or "unknown".
var Commit = sync.OnceValue(func() string {
	commit, changes := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = setting.Value
			case setting.Key == "vcs.modified" && setting.Value == "true":
				changes = "+changes"
			}
		}
	}
	return commit + changes
})
