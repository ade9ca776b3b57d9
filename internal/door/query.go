package door

import (
	"net/http"
	"net/url"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// adviceParameter asks for Advice frames, which every stream gets.
const adviceParameter = "advice"

// orderedParameter is ignored. Clients of release 0.6.0 send it.
const orderedParameter = "ordered"

// parameters lists, by path, the query parameters of every call that has any.
var parameters = map[string][]string{
	protocol.ClockPath:     {"nonce", "hops"},
	protocol.StreamPath:    {protocol.QuietParameter, protocol.BlocksParameter, protocol.NeverParameter, protocol.SettledParameter, adviceParameter, orderedParameter},
	transactionsPath:       {"wait", "timeout_ms", "forward"},
	bundlesPath:            {"wait", "timeout_ms", "forward"},
	"/v1/feed":             {"from", "limit"},
	protocol.CallsPath:     {"account", "from", "before", "wait"},
	protocol.SectionsPath:  {"from", "to", "hops"},
	protocol.SelectionPath: {"account", "topic", "from", "wait"},
	"/v1/reports":          {"from", "to", "partial", "copy"},
}

// checkQuery refuses a query of which the call would ignore a part.
func checkQuery(r *http.Request) error {
	if err := answer.CheckQuery(r, parameters[r.URL.Path]...); err != nil || r.URL.Path != protocol.StreamPath {
		return err
	}
	for name, given := range r.URL.Query() {
		if name == adviceParameter && given[0] != "1" {
			return protocol.Errorf(protocol.CodeMalformed, "advice can only be 1: every stream gets it")
		}
		if given[0] != "0" && given[0] != "1" {
			return protocol.Errorf(protocol.CodeMalformed, "%s must be 0 or 1, not %.40q", name, given[0])
		}
	}
	return nil
}

// streamFlags has the flag that each parameter of a stream puts on all its frames.
var streamFlags = map[string]deskapi.Flags{
	protocol.BlocksParameter:  deskapi.ByBlock,
	protocol.NeverParameter:   deskapi.Never,
	protocol.SettledParameter: deskapi.Settled,
}

func streamOptions(query url.Values) (quiet bool, options deskapi.Flags) {
	for name, flag := range streamFlags {
		if query.Get(name) == "1" {
			options |= flag
		}
	}
	return query.Get(protocol.QuietParameter) == "1", options
}
