package door

import (
	"cmp"
	"net/http"
	"sync"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/socket"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// submission is a POST of one transaction or one bundle.
type submission struct {
	tx      protocol.Tx
	bundle  protocol.Bundle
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
	g := d.config.Genesis
	if r.URL.Path == bundlesPath {
		tooLarge := protocol.Errorf(protocol.CodeTooLarge, "a bundle may have at most %d bytes", protocol.MaxBundleSize)
		if sub.bundle, err = d.readUnit(r.Body, "bundle", protocol.MaxBundleSize, tooLarge); err != nil {
			return sub, err
		}
		return sub, g.ValidateBundle(sub.bundle)
	}
	tooLarge := protocol.Errorf(protocol.CodeTooLarge, "the payload may have at most %d bytes", g.Params.MaxPayload)
	if sub.tx, err = d.readUnit(r.Body, "transaction", protocol.TxOverhead+g.Params.MaxPayload, tooLarge); err != nil {
		return sub, err
	}
	return sub, g.ValidateTx(sub.tx)
}

// frame returns what a stream would have sent, and the ID that it names.
func (sub *submission) frame(network protocol.Hash) ([]byte, protocol.ID) {
	if sub.bundle != nil {
		return (&protocol.SubmitBundle{Receipts: sub.wait > 0, Forward: sub.forward, Bundle: sub.bundle}).AppendFrame(nil), sub.bundle.Header().ID()
	}
	return (&protocol.Submit{Receipts: sub.wait > 0, Forward: sub.forward, Txs: []protocol.Tx{sub.tx}}).AppendFrame(nil), sub.tx.ID(network)
}

// answerWith gives a bundle the receipt of each call.
func (sub *submission) answerWith(proven *protocol.Proven) (any, error) {
	if sub.bundle == nil {
		return proven.Receipt(0)
	}
	receipts, err := proven.Receipts()
	return map[string][]protocol.Receipt{"receipts": receipts}, err
}

// serveSubmission says in the answer what a forwarded transaction gives up. No default could
// be fair: that takes sending to every operator, which only the caller can do.
func (d *Door) serveSubmission(w http.ResponseWriter, r *http.Request) {
	if forward, _ := answer.Boolean(r, "forward"); forward || d.config.AlwaysForwards {
		w.Header().Set("Tidewater-Fairness", "none: this node saw the transaction first; for a fair position, send it to every operator at once with forward=false")
		w.Header().Set("Access-Control-Expose-Headers", "Tidewater-Fairness")
	}
	answer.Call(d.postSubmission).ServeHTTP(w, r)
}

// postSubmission takes the path of a frame, on a stream that lasts for the call.
func (d *Door) postSubmission(r *http.Request) (any, error) {
	sub, err := d.readSubmission(r)
	if err != nil {
		d.refusals.Count([]protocol.Refusal{{Code: protocol.CodeOf(err)}})
		return nil, err
	}
	read, c := d.config.Now(), &caller{confirmed: make(chan struct{}, 1), answered: make(chan struct{})}
	s := d.newStream(c, addressOf(r), len(d.trays)-1)
	if s == nil {
		return nil, errNoDesk
	}
	defer s.Closed(nil)
	frame, id := sub.frame(d.network)
	s.Read(frame, read)

	confirmed := c.confirmed
	if sub.wait > 0 {
		confirmed = nil
	}
	// The request's context will not do: it ends when a caller shuts only its sending side.
	select {
	case <-confirmed:
	case <-c.answered:
	case <-d.stopping:
		return nil, errStopping
	case <-time.After(cmp.Or(sub.wait, confirmWait)):
		return nil, protocol.Errorf(protocol.CodeTimeout, "no receipt yet; it may still come: GET /v1/receipts/%s", id)
	}
	select {
	case <-c.answered:
		if c.failure != nil {
			return nil, c.failure
		}
	default:
	}
	if sub.wait == 0 {
		return answer.WithStatus{Status: http.StatusAccepted, Body: map[string]protocol.ID{"id": id}}, nil
	}
	return sub.answerWith(c.receipt)
}

// caller is the Conn of an HTTP submission. It keeps the first answer.
type caller struct {
	confirmed, answered chan struct{}
	once                sync.Once
	decoder             protocol.StreamDecoder
	receipt             *protocol.Proven
	failure             *protocol.Error
}

func (c *caller) Send(frames ...[]byte) int {
	for _, frame := range frames {
		decoded, _ := c.decoder.Decode(frame) // the node has just encoded it
		switch decoded := decoded.(type) {
		case *protocol.Receipts:
			c.answer(&decoded.Proven, nil)
		case *protocol.BundleReceipts:
			if proven, err := decoded.VerifyProof(); err != nil {
				c.answer(nil, answer.Coded(err))
			} else {
				c.answer(proven, nil)
			}
		case *protocol.Refusals:
			c.answer(nil, decoded.Items[0].Code.Err())
		case *protocol.Error:
			c.answer(nil, decoded)
		}
	}
	return 0
}

func (c *caller) answer(receipt *protocol.Proven, failure *protocol.Error) {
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

func (c *caller) Confirm() { wait.Wake(c.confirmed) }
