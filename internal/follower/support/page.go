// Package support serves a follower's page for support staff, and the explanations that it shows.
package support

import (
	"embed"
	"net/http"

	"tidewater/internal/door/answer"
)

// page/app.min.js is built from sdk/typescript/support, by `npm run support` in sdk/typescript.
//
//go:embed page
var files embed.FS

// policy makes sure that no payload could run or load anything, even if the script took one for markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Route adds the page and its explanations to mux. lookup is the desk's Lookup.
func Route(mux *http.ServeMux, explainer *Explainer, lookup func(answer.Call) answer.Call) {
	mux.Handle("GET /v1/explanations/{id}", lookup(explainer.explain))
	mux.Handle("GET /v1/explanations/{id}/{other}", lookup(explainer.explain))
	mux.Handle("GET /v1/refs/{id}", lookup(explainer.findRef))
	for pattern, name := range map[string]string{"{$}": "index.html", "app.js": "app.min.js", "style.css": "style.css"} {
		mux.HandleFunc("GET /support/"+pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			w.Header().Set("Cache-Control", "no-cache")
			http.ServeFileFS(w, r, files, "page/"+name)
		})
	}
}
