package answer

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"tidewater/protocol"
)

// CheckQuery refuses a parameter that is not among the known ones, and whatever url.URL.Query would pass over.
func CheckQuery(r *http.Request, known ...string) error {
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return protocol.Errorf(protocol.CodeMalformed, "the query: %.100v", err)
	}
	for name, given := range values {
		if !slices.Contains(known, name) {
			return protocol.Errorf(protocol.CodeMalformed, "%.100q has no parameter %.40q; it takes %s", r.URL.Path, name, cmp.Or(strings.Join(known, ", "), "none"))
		}
		if len(given) > 1 {
			return protocol.Errorf(protocol.CodeMalformed, "the query gives %q more than once", name)
		}
	}
	return nil
}

// WithoutQuery guards a handler that takes no parameters.
func WithoutQuery(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := CheckQuery(r); err != nil {
			Error(w, err)
			return
		}
		handler.ServeHTTP(w, r)
	})
}
