package follower

import (
	"net/http"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/desk"
	"tidewater/internal/follower/filter"
	"tidewater/internal/follower/support"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// maxAccountPages bounds the long pages of one account's calls that are being sent. Each has up to 512 KiB.
const maxAccountPages = 1024

// routes adds to the desk's calls those that no operator serves.
func (f *follower) routes(inner *desk.Desk) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", inner.Handler())
	pages := &answer.Places{Limit: tune.TableSize(maxAccountPages, f.config.Memory), What: "long pages of calls"}
	mux.Handle("GET "+protocol.CallsPath, pages.GuardLong(inner.Lookup(filter.New(f.accounts, f.archive, inner).Answer)))
	if f.config.Support {
		support.Route(mux, &support.Explainer{Genesis: f.config.Genesis, Archive: f.archive, Reports: f.reports, From: f.config.From}, inner.Lookup)
	}
	return mux
}
