package door

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"sync"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/socket"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

var errCutShort = protocol.Errorf(protocol.CodeTimeout, "the body did not arrive whole within %v; send it again", requestTimeout)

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
	if sub.tx, err = d.readTransaction(r.Body); err != nil {
		return sub, err
	}
	return sub, d.config.Genesis.ValidateTx(sub.tx)
}

var transactionField = regexp.MustCompile(`"transaction"\s*:\s*"([[:xdigit:]]*)`)

// readTransaction gives a final refusal only for what the body says, and not for how it came.
func (d *Door) readTransaction(body io.Reader) (tx protocol.Tx, _ error) {
	payload := d.config.Genesis.Params.MaxPayload
	digits := 2 * (protocol.TxOverhead + payload)
	text, err := io.ReadAll(io.LimitReader(body, int64(digits+jsonRoom)+1))
	if err != nil {
		return nil, errCutShort
	}
	if len(text) > digits+jsonRoom {
		if field := transactionField.FindSubmatch(text); field != nil && len(field[1]) > digits {
			return nil, protocol.Errorf(protocol.CodeTooLarge, "the payload may have at most %d bytes", payload)
		}
		return nil, protocol.Errorf(protocol.CodeLimit, "the body may have at most %d bytes; leave out what is not the transaction", digits+jsonRoom)
	}
	var fields map[string]json.RawMessage
	if err = protocol.DecodeStrictly(text, &fields); err == nil && fields["transaction"] != nil {
		err = json.Unmarshal(fields["transaction"], &tx)
	}
	if err == nil && tx == nil {
		err = errors.New("the field is missing")
	}
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformed, `the body must be {"transaction": "<hex>"}: %v`, err)
	}
	return tx, nil
}

// serveSubmission says in the answer what a forwarded transaction gives up. No default could
// be fair: that takes sending to every operator, which only the caller can do.
func (d *Door) serveSubmission(w http.ResponseWriter, r *http.Request) {
	if forward, _ := answer.Boolean(r, "forward"); forward || d.config.AlwaysForwards {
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
	read, c := d.config.Now(), &caller{confirmed: make(chan struct{}, 1), answered: make(chan struct{})}
	s := d.newStream(c, addressOf(r), len(d.trays)-1)
	if s == nil {
		return nil, errNoDesk
	}
	defer s.Closed(nil)
	s.Read((&protocol.Submit{Receipts: sub.wait > 0, Forward: sub.forward, Txs: []protocol.Tx{sub.tx}}).AppendFrame(nil), read)
	id, _ := sub.tx.Names(d.network)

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
	return c.receipt.Receipt(0)
}

// caller is the Conn of an HTTP submission. It keeps the first answer.
type caller struct {
	confirmed, answered chan struct{}
	once                sync.Once
	decoder             protocol.StreamDecoder
	receipt             *protocol.Receipts
	failure             *protocol.Error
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

func (c *caller) Confirm() { wait.Wake(c.confirmed) }
