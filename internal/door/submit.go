package door

import (
	"cmp"
	"net/http"
	"sync"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/socket"
	"tidewater/internal/net/budget"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// submission is a POST of one transaction or one bundle.
type submission struct {
	tx      protocol.Tx
	bundle  protocol.Bundle
	pass    *protocol.Pass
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
	if sub.pass, err = passOf(r); err != nil {
		return sub, err
	}
	g := d.config.Genesis
	if r.URL.Path == bundlesPath {
		tooLarge := protocol.Errorf(protocol.CodeTooLarge, "a bundle may have at most %d bytes", protocol.MaxBundleSize)
		if sub.bundle, err = d.readUnit(r, "bundle", protocol.MaxBundleSize, tooLarge); err != nil {
			return sub, err
		}
		if len(sub.bundle) >= protocol.BundleHeaderSize && !d.affordsPost(r, sub.bundle.Header()) {
			return sub, errManyCalls
		}
		return sub, g.ValidateBundle(sub.bundle)
	}
	tooLarge := protocol.Errorf(protocol.CodeTooLarge, "the payload may have at most %d bytes", g.Params.MaxPayload)
	if sub.tx, err = d.readUnit(r, "transaction", protocol.TxOverhead+g.Params.MaxPayload, tooLarge); err != nil {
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

// serveSubmission says in the answer what a forwarded transaction gives up. No default could
// be fair: that takes sending to every operator, which only the caller can do.
func (d *Door) serveSubmission(w http.ResponseWriter, r *http.Request) {
	if forward, _ := answer.Boolean(r, "forward"); forward || d.config.AlwaysForwards {
		w.Header().Set("Tidewater-Fairness", "none: this node saw the transaction first; for a fair position, send it to every operator at once with forward=false")
	}
	body, err := d.postSubmission(w, r)
	if receipts, bundled := body.(*protocol.BundleReceipts); bundled {
		d.posts.sendReceipts(w, r, receipts)
		return
	}
	answer.Call(func(*http.Request) (any, error) { return body, err }).ServeHTTP(w, r)
}

// postSubmission takes the path of a frame, on a stream that lasts for the call.
func (d *Door) postSubmission(w http.ResponseWriter, r *http.Request) (any, error) {
	d.setAddress(r)
	inDebt, err := d.awaitTurn(r, frameCost)
	if err != nil {
		return nil, err
	}
	sub, err := d.readSubmission(r)
	if err != nil {
		d.refusals.Count([]protocol.Refusal{{Code: protocol.CodeOf(err)}})
		return nil, err
	}
	read, c := d.config.Now(), &caller{confirmed: make(chan struct{}, 1), answered: make(chan struct{})}
	s := d.newStream(c, budget.AddressOf(r), len(d.trays)-1)
	if s == nil {
		return nil, errNoDesk
	}
	defer s.Closed(nil)
	if inDebt {
		d.meters.distrust(s, read)
	}
	if sub.pass != nil {
		s.Read((&protocol.ShowPass{Pass: *sub.pass}).AppendFrame(nil), read)
	}
	frame, id := sub.frame(d.network)
	s.Read(frame, read)
	sub.tx, sub.bundle = nil, nil // no limit counts them while the call waits

	if err := d.awaitAnswer(w, r, c, id, sub.wait); err != nil {
		return nil, err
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
	if c.bundle != nil {
		return c.bundle, nil
	}
	return c.receipt.Receipt(0)
}

// awaitAnswer returns nil once a caller has been answered or confirmed.
func (d *Door) awaitAnswer(w http.ResponseWriter, r *http.Request, c *caller, id protocol.ID, patience time.Duration) error {
	confirmed, timeout, silent := c.confirmed, time.After(cmp.Or(patience, confirmWait)), r.Context().Done()
	if patience > 0 {
		confirmed = nil
	}
	var ousted <-chan struct{}
	leave := func() {}
	defer func() { leave() }()
	for {
		select {
		case <-confirmed:
			return nil
		case <-c.answered:
			return nil
		case <-d.stopping:
			return errStopping
		case <-silent: // the caller has gone, or has shut only its sending side
			silent = nil
			ousted, leave = d.posts.deserted.Linger(w, r)
			continue
		case <-ousted:
		case <-timeout:
		}
		return protocol.Errorf(protocol.CodeTimeout, "no receipt yet; it may still come: GET /v1/receipts/%s", id)
	}
}

// caller is the Conn of an HTTP submission. It keeps the first answer.
type caller struct {
	confirmed, answered chan struct{}
	once                sync.Once
	decoder             protocol.StreamDecoder
	receipt             *protocol.Proven
	bundle              *protocol.BundleReceipts
	failure             *protocol.Error
}

func (c *caller) Send(frames ...[]byte) int {
	for _, frame := range frames {
		decoded, _ := c.decoder.Decode(frame) // the node has just encoded it
		switch decoded := decoded.(type) {
		case *protocol.Receipts:
			c.answer(func() { c.receipt = &decoded.Proven })
		case *protocol.BundleReceipts:
			c.answer(func() { c.bundle = decoded })
		case *protocol.Refusals:
			c.fail(decoded.Items[0].Code.Err())
		case *protocol.Error:
			c.fail(decoded)
		}
	}
	return 0
}

func (c *caller) fail(failure *protocol.Error) { c.answer(func() { c.failure = failure }) }

func (c *caller) answer(keep func()) {
	c.once.Do(func() {
		keep()
		close(c.answered)
	})
}

func (c *caller) Close(socket.Code, string) { c.fail(errNoDesk) }
func (c *caller) Backlog() int              { return 0 }
func (c *caller) Behind() time.Duration     { return 0 }
func (c *caller) Pause()                    {}
func (c *caller) Resume()                   {}

func (c *caller) Confirm() { wait.Wake(c.confirmed) }
