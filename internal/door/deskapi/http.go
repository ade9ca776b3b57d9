package deskapi

import (
	"net/http"
	"strconv"
)

// A door sets these on each HTTP call that it gives to the desk, whatever the client sent.
const (
	// AddressHeader is the caller's Event.Address.
	AddressHeader = "Tidewater-Address"
	// StreamsHeader is how many streams the door has open.
	StreamsHeader = "Tidewater-Streams"
	// UnchunkedHeader is "true" if the caller speaks HTTP/1.0.
	UnchunkedHeader = "Tidewater-Unchunked"
)

// AddressOf reads AddressHeader.
func AddressOf(r *http.Request) uint32 { return uint32(number(r, AddressHeader)) }

// StreamsOf reads StreamsHeader.
func StreamsOf(r *http.Request) int64 { return number(r, StreamsHeader) }

// Unchunked reads UnchunkedHeader.
func Unchunked(r *http.Request) bool { return r.Header.Get(UnchunkedHeader) == "true" }

func number(r *http.Request, header string) int64 {
	value, _ := strconv.ParseInt(r.Header.Get(header), 10, 64) // zero if it is absent
	return value
}
