package door

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/socket"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// submission is a POST of one transaction.
type submission struct {
	tx      protocol.Tx
	forward bool
	wait    time.Duration // zero for no wait
}

func (d *Door) readSubmission(r *http.Request) (sub submission, err error) {
	wait, err := answer.Boolean(r, "wait")
	if err != nil {
		return sub, err
	}
	if sub.forward, err = answer.Boolean(r, "forward"); err != nil {
		return sub, err
	}
	timeout, err := answer.Number(r, "timeout_ms", uint64(defaultWait.Milliseconds()))
	if err != nil {
		return sub, err
	}
	if wait {
		sub.wait = time.Duration(min(timeout, uint64(maxWait.Milliseconds()))) * time.Millisecond
	}
	limit := 2*(protocol.TxOverhead+d.config.Genesis.Params.MaxPayload) + 1024 // hex, and room for the JSON
	text, err := io.ReadAll(io.LimitReader(r.Body, int64(limit)+1))
	if len(text) > limit {
		return sub, protocol.Errorf(protocol.CodeTooLarge, "the payload may have at most %d bytes", d.config.Genesis.Params.MaxPayload)
	}
	var body struct {
		Transaction protocol.Tx `json:"transaction"`
	}
	if err == nil {
		err = json.Unmarshal(text, &body)
	}
	if err == nil && body.Transaction == nil {
		err = errors.New("the field is missing")
	}
	if err != nil {
		return sub, protocol.Errorf(protocol.CodeMalformed, `the body must be {"transaction": "<hex>"}: %v`, err)
	}
	sub.tx = body.Transaction
	return sub, d.config.Genesis.ValidateTx(sub.tx)
}

// serveSubmission says in the answer what a forwarded transaction gives up. No default could
// be fair: that takes sending to every operator, which only the caller can do.
func (d *Door) serveSubmission(w http.ResponseWriter, r *http.Request) {
	if forward, _ := answer.Boolean(r, "forward"); forward {
		w.Header().Set("Tidewater-Fairness", "none: this node saw the transaction first; for a fair position, send it to every operator at once with forward=false")
		w.Header().Set("Access-Control-Expose-Headers", "Tidewater-Fairness")
	}
	answer.Call(d.postTransaction).ServeHTTP(w, r)
}

// postTransaction takes the path of a frame, on a stream that lasts for the call.
func (d *Door) postTransaction(r *http.Request) (any, error) {
	sub, err := d.readSubmission(r)
	if err != nil {
		d.refusals.Count([]protocol.Refusal{{Code: protocol.CodeOf(err)}})
		return nil, err
	}
	read, c := d.config.Now(), &caller{judged: make(chan struct{}, 1), answered: make(chan struct{})}
	s := d.newStream(c, addressOf(r), len(d.trays)-1)
	if s == nil {
		return nil, errNoDesk
	}
	defer s.Closed(nil)
	s.Read((&protocol.Submit{Receipts: sub.wait > 0, Forward: sub.forward, Txs: []protocol.Tx{sub.tx}}).AppendFrame(nil), read)
	id, _ := sub.tx.Names(d.network)

	waiting, cancel := context.WithTimeout(r.Context(), sub.wait)
	defer cancel()
	select {
	case <-c.judged:
	case <-c.answered:
	case <-r.Context().Done():
		return nil, errStopping
	}
	select {
	case <-c.answered:
	case <-waiting.Done():
	}
	select {
	case <-c.answered:
		if c.failure != nil {
			return nil, c.failure
		}
		return c.receipt.Receipt(0)
	default:
		if sub.wait == 0 {
			return answer.WithStatus{Status: http.StatusAccepted, Body: map[string]protocol.ID{"id": id}}, nil
		}
		return nil, protocol.Errorf(protocol.CodeTimeout, "no receipt yet; it may still come: GET /v1/receipts/%s", id)
	}
}

// caller is the Conn of an HTTP submission. It keeps the first answer.
type caller struct {
	judged, answered chan struct{}
	once             sync.Once
	decoder          protocol.StreamDecoder
	receipt          *protocol.Receipts
	failure          *protocol.Error
}

func (c *caller) Send(frames ...[]byte) int {
	for _, frame := range frames {
		decoded, _ := c.decoder.Decode(frame) // the node has just encoded it
		switch decoded := decoded.(type) {
		case *protocol.Receipts:
			c.answer(decoded, nil)
		case *protocol.Refusals:
			c.answer(nil, decoded.Items[0].Code.Err())
		case *protocol.Error:
			c.answer(nil, decoded)
		}
	}
	return 0
}

func (c *caller) answer(receipt *protocol.Receipts, failure *protocol.Error) {
	c.once.Do(func() {
		c.receipt, c.failure = receipt, failure
		close(c.answered)
	})
}

func (c *caller) Close(socket.Code, string) { c.answer(nil, errNoDesk) }
func (c *caller) Backlog() int              { return 0 }
func (c *caller) Behind() time.Duration     { return 0 }
func (c *caller) Pause()                    {}
func (c *caller) Resume()                   {}

func (c *caller) confirm() { wait.Wake(c.judged) }
