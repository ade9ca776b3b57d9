package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"tidewater/protocol"
)

// submission is a POST of one transaction.
type submission struct {
	tx      protocol.Tx
	forward bool
	wait    time.Duration // zero for no wait
}

func (s *Server) readSubmission(r *http.Request) (sub submission, err error) {
	wait, err := boolean(r, "wait")
	if err != nil {
		return sub, err
	}
	if sub.forward, err = boolean(r, "forward"); err != nil {
		return sub, err
	}
	timeout, err := Number(r, "timeout_ms", uint64(defaultWait.Milliseconds()))
	if err != nil {
		return sub, err
	}
	if wait {
		sub.wait = time.Duration(min(timeout, uint64(maxWait.Milliseconds()))) * time.Millisecond
	}
	limit := 2*(protocol.TxOverhead+s.genesis.Params.MaxPayload) + 1024 // hex, and room for the JSON
	text, err := io.ReadAll(io.LimitReader(r.Body, int64(limit)+1))
	if len(text) > limit {
		return sub, protocol.Errorf(protocol.CodeTooLarge, "the payload may have at most %d bytes", s.genesis.Params.MaxPayload)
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
	return sub, s.genesis.ValidateTx(sub.tx)
}

func (s *Server) postTransaction(r *http.Request) (any, error) {
	sub, err := s.readSubmission(r)
	if err != nil {
		s.metrics.refused[coded(err).Code].Inc()
		return nil, err
	}
	in := intake{server: s, source: &s.httpSource, box: newInbox(), door: door{strict: true}}
	in.submit(s.backend.Receive(), &protocol.Submit{Receipts: sub.wait > 0, Forward: sub.forward, Txs: []protocol.Tx{sub.tx}})
	id, _ := sub.tx.Names(s.network)
	defer s.watches.remove(in.box, id)

	waiting, cancel := context.WithTimeout(r.Context(), sub.wait)
	defer cancel()
	for {
		found, err := s.outcome(in.box)
		switch {
		case err != nil:
			return nil, err
		case found != nil:
			return found.Receipt(0)
		case sub.wait == 0:
			return withStatus{http.StatusAccepted, map[string]protocol.ID{"id": id}}, nil
		}
		select {
		case <-in.box.wake:
		case <-waiting.Done():
			return nil, protocol.Errorf(protocol.CodeTimeout, "no receipt yet; it may still come: GET /v1/receipts/%s", id)
		}
	}
}

// outcome reads the mail about one transaction. It returns neither a receipt nor
// an error if there is no news.
func (s *Server) outcome(box *inbox) (*protocol.Proven, error) {
	m := box.take()
	if len(m.positions) > 0 {
		found, err := s.feed(m.positions[0], 1)
		if err != nil {
			return nil, s.readFailure(s.backend.State(), err)
		}
		return found, nil
	}
	for _, l := range m.lookups {
		if found, code := s.resolve(box, l); found != nil {
			return found, nil
		} else if code != 0 {
			return nil, code.Err()
		}
	}
	if len(m.refusals) > 0 {
		return nil, m.refusals[0].Code.Err()
	}
	return nil, nil
}
