package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
)

// request is an HTTP request or a WebSocket message. Its caller is charged for it until release.
type request struct {
	*claim
	body []byte
	// undo puts back what its calls took, if there is no room for the answer.
	undo []func()
}

func (r *request) Write(more []byte) (int, error) {
	if err := r.grow(copiesKept * len(more)); err != nil {
		return 0, err
	}
	r.body = append(r.body, more...)
	return len(more), nil
}

func (g *Gateway) readRequest(ctx context.Context, body io.Reader) (*request, error) {
	held, err := g.callers.claim(ctx, baseBytes)
	if err != nil {
		return nil, err
	}
	r := &request{claim: held}
	if _, err := io.CopyBuffer(r, io.LimitReader(body, maxRequestBytes+1), make([]byte, baseBytes/copiesKept)); err != nil {
		r.release()
		return nil, err
	}
	return r, nil
}

// reply keeps an answer, so that a slow reader holds room and no turn.
type reply struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *reply) Header() http.Header    { return r.header }
func (r *reply) WriteHeader(status int) { r.status = status }

// run gives the request to server, as the body of head. It leaves every check of both to that.
func (r *request) run(server http.Handler, head *http.Request) (*reply, error) {
	head = head.WithContext(context.WithValue(head.Context(), batchKey{}, &batch{request: r}))
	head.Body = io.NopCloser(bytes.NewReader(r.body))
	answer := &reply{header: http.Header{}, status: http.StatusOK}
	return answer, r.inTurn(head.Context(), func() error {
		if server.ServeHTTP(answer, head); answer.Len() <= r.bytes { // so the outcomes of sends are always told
			return nil
		}
		err := r.grow(answer.Len())
		if err != nil {
			for _, undo := range r.undo {
				undo()
			}
		}
		return err
	})
}

func (g *Gateway) servePost(server http.Handler, w http.ResponseWriter, head *http.Request) {
	var answer *reply
	r, err := g.readRequest(head.Context(), head.Body)
	if err == nil {
		defer r.release()
		answer, err = r.run(server, head)
	}
	switch {
	case errors.Is(err, errNoRoom) || errors.Is(err, errBusy):
		http.Error(w, err.Error(), http.StatusTooManyRequests)
	case err != nil:
		http.Error(w, err.Error(), http.StatusBadRequest)
	default:
		w.Header()["Content-Type"] = answer.header["Content-Type"]
		w.WriteHeader(answer.status)
		_, _ = answer.WriteTo(w) // the caller has gone
	}
}
