package gateway

import (
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"tidewater/protocol"
)

// A call returns the value to send as JSON, or an error.
type call func(*http.Request) (any, error)

// withStatus is an answer whose status is not 200.
type withStatus struct {
	status int
	body   any
}

func (c call) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := c(r)
	if err != nil {
		writeError(w, coded(err))
	} else if answer, ok := body.(withStatus); ok {
		writeJSON(w, answer.status, answer.body)
	} else {
		writeJSON(w, http.StatusOK, body)
	}
}

func (s *Server) routes(extra map[string]http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+protocol.StreamPath, s.serveStream)
	mux.Handle("POST /v1/transactions", call(s.postTransaction))
	mux.Handle("GET /v1/transactions/{id}", call(s.getTransaction))
	mux.Handle("GET /v1/receipts/{id}", call(s.getReceipt))
	mux.Handle("GET /v1/positions/{position}", call(s.getPosition))
	mux.HandleFunc("GET /v1/feed", s.serveFeed)
	mux.Handle("GET /v1/genesis", call(func(*http.Request) (any, error) { return s.genesis, nil }))
	mux.Handle("GET /v1/status", call(s.getStatus))
	mux.Handle("GET /health/live", call(func(*http.Request) (any, error) { return map[string]bool{"live": true}, nil }))
	mux.Handle("GET /health/ready", call(s.getReady))
	mux.Handle("GET /health/serving", call(s.getServing))
	mux.Handle("/", call(func(r *http.Request) (any, error) {
		failure := protocol.Errorf(protocol.CodeMalformed, "there is no call %s %.100q; start with GET /v1/status", r.Method, r.URL.Path)
		return withStatus{http.StatusNotFound, errorBody(failure)}, nil
	}))
	for pattern, handler := range extra {
		mux.Handle(pattern, handler)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !s.calls.TryRLock() {
			writeError(w, errStopping)
			return
		}
		defer s.calls.RUnlock()
		// Every answer is public, and nothing rests on cookies.
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if r.Method != http.MethodOptions {
			mux.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Access-Control-Allow-Methods", "GET, POST")
		w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	})
}

var errStopping = protocol.Errorf(protocol.CodeBehind, "this node is stopping")

func writeJSON(w http.ResponseWriter, status int, body any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // it fails only if the client has gone
}

func errorBody(err *protocol.Error) any {
	type fields struct {
		Code    protocol.Code `json:"code"`
		Message string        `json:"message"`
		Retry   bool          `json:"retry"`
		Final   bool          `json:"final"`
	}
	return map[string]fields{"error": {err.Code, err.Message, err.Retry(), err.Final()}}
}

func writeError(w http.ResponseWriter, err *protocol.Error) {
	status := statusOf(err.Code)
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, status, errorBody(err))
}

func statusOf(code protocol.Code) int {
	switch code {
	case protocol.CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case protocol.CodeRateLimited:
		return http.StatusTooManyRequests
	case protocol.CodeBusy, protocol.CodeBehind, protocol.CodeNotHeld, protocol.CodeLimit:
		return http.StatusServiceUnavailable
	case protocol.CodeNotFound:
		return http.StatusNotFound
	case protocol.CodePruned:
		return http.StatusGone
	case protocol.CodeTimeout:
		return http.StatusGatewayTimeout
	case protocol.CodeInternal:
		return http.StatusInternalServerError
	}
	return http.StatusBadRequest
}

// number reads a parameter, which is fallback if it is absent.
func number(name, text string, fallback uint64) (uint64, error) {
	if text == "" {
		return fallback, nil
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, protocol.Errorf(protocol.CodeMalformed, "%s must be a whole number, not %.40q", name, text)
	}
	return value, nil
}

// boolean reads a query parameter, which is true if it is absent.
func boolean(r *http.Request, name string) (bool, error) {
	text := r.URL.Query().Get(name)
	if text != "" && text != "true" && text != "false" {
		return false, protocol.Errorf(protocol.CodeMalformed, "%s must be true or false, not %.40q", name, text)
	}
	return text != "false", nil
}
