package gateway

import "net/http"

// Refuse answers a call to one of Config.Routes with an error, as the gateway's
// own calls do.
func Refuse(w http.ResponseWriter, err error) { writeError(w, coded(err)) }

// Number reads a query parameter that is a whole number, or absent.
func Number(r *http.Request, name string, fallback uint64) (uint64, error) {
	return number(name, r.URL.Query().Get(name), fallback)
}
