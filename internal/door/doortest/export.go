package doortest

import "net/http"

// Export is a desk.Export that needs no bucket.
type Export http.HandlerFunc

func (e Export) ServeHTTP(w http.ResponseWriter, r *http.Request) { e(w, r) }

// NeedsBucket implements desk.Export.
func (Export) NeedsBucket(*http.Request) bool { return false }
