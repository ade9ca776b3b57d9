package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// longestHold is how long an HTTP request waits for a gateway that is behind. It is under the 30 s
// of servers and proxies, and ethers's twelve tries then last for all of its own timeout.
const longestHold = 25 * time.Second

// request is an HTTP request or a WebSocket message. Its caller is charged for it until release.
type request struct {
	*claim
	body []byte
	// undo puts back what its calls took, if there is no room for the answer.
	undo []func()
	// patience ends when it may wait no longer for a gateway that is behind. It is nil on a WebSocket, which has no limit.
	patience <-chan struct{}
	// outlasted says that it waited that long in vain.
	outlasted bool
	// covered is the part of its room that was taken for answers.
	covered int
	// crowdedOut is why its answer got no room.
	crowdedOut error
}

// cover holds room for so many bytes of answers. Short ones fit in the request's own.
func (r *request) cover(bytes int) error {
	if bytes > r.bytes && r.crowdedOut == nil {
		r.crowdedOut, r.covered = r.grow(bytes-r.covered), bytes
	}
	return r.crowdedOut
}

// undoFrom puts back what its calls took, but for the first so many things.
func (r *request) undoFrom(first int) {
	for _, undo := range r.undo[first:] {
		undo()
	}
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

// outlastLag repeats ask while it fails for being behind, if a wallet may be waiting for a transaction of
// this gateway. "Pending" could be false, and wallets take an error for that transaction's failure.
func outlastLag(ctx context.Context, awaited bool, ask func() error) error {
	err := ask()
	b, ok := ctx.Value(batchKey{}).(*batch)
	for ok && awaited && errors.Is(err, errBehind) && !b.outlasted && ctx.Err() == nil {
		resume := b.rest()
		select {
		case <-time.After(shortestSend):
		case <-b.patience:
			b.outlasted = true
		case <-ctx.Done():
		}
		resume()
		if !b.outlasted {
			err = ask()
		}
	}
	return err
}

// reply keeps an answer, so that a slow reader holds room and no turn.
type reply struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *reply) Header() http.Header    { return r.header }
func (r *reply) WriteHeader(status int) { r.status = status }

// ask gives a body to server, which makes every check of that and of head.
func ask(server http.Handler, head *http.Request, body []byte) *reply {
	head.Body = io.NopCloser(bytes.NewReader(body))
	answer := &reply{header: http.Header{}, status: http.StatusOK}
	server.ServeHTTP(answer, head)
	return answer
}

// run gives the request to server, as the body of head.
func (r *request) run(server http.Handler, head *http.Request) (answer *reply, err error) {
	b := &batch{request: r, ctx: head.Context()}
	head = head.WithContext(context.WithValue(head.Context(), batchKey{}, b))
	err = r.inTurn(head.Context(), func() error {
		answer = b.serve(server, head)
		err := r.cover(answer.Len())
		if b.sends != nil { // no refusal may hide the outcomes of sends
			return nil
		}
		if r.outlasted {
			err = errBehind
		}
		if err != nil {
			r.undoFrom(0)
		}
		return err
	})
	return answer, err
}

func (g *Gateway) servePost(server http.Handler, w http.ResponseWriter, head *http.Request) {
	head = head.WithContext(context.WithoutCancel(head.Context())) // which ends when a caller shuts only its sending side
	var answer *reply
	r, err := g.readRequest(head.Context(), head.Body)
	if err == nil {
		defer r.release()
		limit := longestHold
		if bytes.Contains(r.body, []byte("eth_sendRawTransaction")) { // whose outcome must beat the wallet's timeout
			limit = longestWait
		}
		patience, cancel := context.WithTimeout(head.Context(), limit)
		defer cancel()
		r.patience = patience.Done()
		answer, err = r.run(server, head)
	}
	switch {
	case errors.Is(err, errBehind): // ethers asks again after this status, and no other
		w.Header().Set("Retry-After", "1")
		fallthrough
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
