// Package answer has what a door and a desk share in answering clients: the JSON
// of calls and failures, and the count of refusals.
package answer

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"tidewater/protocol"
)

// Timeout is how long a client may take to read an answer.
const Timeout = 20 * time.Second

// A Call returns the value to send as JSON, or an error.
type Call func(*http.Request) (any, error)

// WithStatus is an answer whose status is not 200.
type WithStatus struct {
	Status int
	Body   any
}

// Binary is an answer that Places.GuardLong sends as it is.
type Binary []byte

func (c Call) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := c(r)
	if err != nil {
		Error(w, err)
	} else if answer, ok := body.(WithStatus); ok {
		JSON(w, answer.Status, answer.Body)
	} else {
		JSON(w, http.StatusOK, body)
	}
}

// Coded hides the text of an error that was not meant for clients.
func Coded(err error) *protocol.Error {
	if failure, ok := errors.AsType[*protocol.Error](err); ok {
		return failure
	}
	return protocol.CodeInternal.Err()
}

// JSON sends body.
func JSON(w http.ResponseWriter, status int, body any) {
	text, err := json.Marshal(body)
	if err != nil {
		Error(w, err)
		return
	}
	sendJSON(w, status, text)
}

func sendJSON(w http.ResponseWriter, status int, text []byte) {
	beginJSON(w, status, int64(len(text))+1)
	_, _ = w.Write(append(text, '\n')) // it fails only if the client has gone
}

// LongJSON sends what write makes, without holding it all. It calls write twice, since the length comes first.
func LongJSON(w http.ResponseWriter, write func(io.Writer) error) {
	trial := counter{pause: func() error { return nil }}
	if err := write(&trial); err != nil {
		Error(w, err)
		return
	}
	beginJSON(w, http.StatusOK, trial.bytes)
	_ = write(w) // it fails only if the client has gone
}

func sendBinary(w http.ResponseWriter, body Binary) {
	begin(w, http.StatusOK, "application/octet-stream", int64(len(body)))
	_, _ = w.Write(body) // it fails only if the client has gone
}

func beginJSON(w http.ResponseWriter, status int, length int64) {
	begin(w, status, "application/json", length)
}

func begin(w http.ResponseWriter, status int, contentType string, length int64) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(Timeout))
	w.Header().Set("Content-Type", contentType)
	// A cache may keep a 404 or a 410 unless told not to, and what is missing now may be there in a moment.
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	w.WriteHeader(status)
}

// ErrorBody is the JSON of a failure.
func ErrorBody(err *protocol.Error) any {
	type fields struct {
		Code    protocol.Code `json:"code"`
		Message string        `json:"message"`
		Retry   bool          `json:"retry"`
		Final   bool          `json:"final"`
	}
	return map[string]fields{"error": {err.Code, err.Message, err.Retry(), err.Final()}}
}

// Error sends a failure.
func Error(w http.ResponseWriter, failure error) {
	err := Coded(failure)
	status := Status(err.Code)
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	JSON(w, status, ErrorBody(err))
}

// Status returns a code's HTTP status.
func Status(code protocol.Code) int {
	switch code {
	case protocol.CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case protocol.CodeRateLimited, protocol.CodeNoPass, protocol.CodeOverPass, protocol.CodeOverIssuer:
		return http.StatusTooManyRequests
	case protocol.CodeBusy, protocol.CodeBehind, protocol.CodeNotHeld, protocol.CodeLimit, protocol.CodeNotEnabled:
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

// Parse reads a parameter that is a whole number.
func Parse(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, protocol.Errorf(protocol.CodeMalformed, "%s must be a whole number, not %.40q", name, text)
	}
	return value, nil
}

// Boolean reads a query parameter, which is true if it is absent.
func Boolean(r *http.Request, name string) (bool, error) {
	query := r.URL.Query()
	text := query.Get(name)
	if query.Has(name) && text != "true" && text != "false" {
		return false, protocol.Errorf(protocol.CodeMalformed, "%s must be true or false, not %.40q", name, text)
	}
	return text != "false", nil
}

// Number reads a query parameter that is a whole number, or absent.
func Number(r *http.Request, name string, fallback uint64) (uint64, error) {
	if query := r.URL.Query(); query.Has(name) {
		return Parse(name, query.Get(name))
	}
	return fallback, nil
}
