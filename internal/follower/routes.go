package follower

import (
	"net/http"

	"tidewater/internal/door/desk"
	"tidewater/internal/follower/filter"
	"tidewater/internal/follower/support"
	"tidewater/protocol"
)

// routes adds to the desk's calls those that no operator serves.
func (f *follower) routes(inner *desk.Desk) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", inner.Handler())
	mux.Handle("GET "+protocol.CallsPath, inner.Paged(filter.New(f.accounts, f.archive, inner).Answer))
	if f.config.Support {
		support.Route(mux, &support.Explainer{Genesis: f.config.Genesis, Archive: f.archive, Reports: f.reports}, inner.Lookup)
	}
	return mux
}
