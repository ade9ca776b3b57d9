package gateway

import (
	"net/http"

	"tidewater/protocol"
)

// Status is the answer to GET /v1/status. Nothing in it is signed.
type Status struct {
	Version int           `json:"version"`
	Network protocol.Hash `json:"network"`
	// Serving says that the node is in step and admits transactions, and Ready
	// that it also holds all the history that it ought to.
	Serving bool `json:"serving"`
	Ready   bool `json:"ready"`
	// Reason says why the node is not ready.
	Reason string         `json:"reason,omitempty"`
	Clock  protocol.Stamp `json:"clock"`
	// Height, Size and Time are those of the last final block.
	Height uint64         `json:"height"`
	Size   uint64         `json:"size"`
	Time   protocol.Stamp `json:"time"`
	// First is the lowest position that retention has not deleted.
	First           uint64 `json:"first"`
	LagMilliseconds int64  `json:"lag_ms"`
	Streams         int64  `json:"streams"`
	// AccountAllowance is how many transactions a second one account may send now.
	AccountAllowance float64 `json:"account_allowance"`
	// AccountAdvice is how many it is asked to keep to.
	AccountAdvice float64 `json:"account_advice"`
	// Node is what Config.Status gives.
	Node any `json:"node,omitempty"`
}

func (s *Server) getStatus(*http.Request) (any, error) {
	state, head := s.backend.State(), s.head()
	serving, reason := s.readiness(state)
	status := Status{
		Version: protocol.Version, Network: s.network,
		Serving: serving, Ready: reason == "", Reason: reason, Clock: state.Clock,
		Height: head.Height, Size: head.Size, Time: head.Time, First: s.archive.First(),
		LagMilliseconds: state.Lag.Milliseconds(), Streams: s.streams.Load(),
		AccountAllowance: s.admission.Level(), AccountAdvice: s.admission.Advice(),
	}
	if s.nodeStatus != nil {
		status.Node = s.nodeStatus()
	}
	return status, nil
}

func (s *Server) readiness(state State) (serving bool, reason string) {
	if reason = s.unready(state); reason != "" || s.incomplete == nil {
		return reason == "", reason
	}
	return true, s.incomplete()
}

func (s *Server) getServing(*http.Request) (any, error) {
	if reason := s.unready(s.backend.State()); reason != "" {
		return nil, &protocol.Error{Code: protocol.CodeBehind, Message: reason}
	}
	return map[string]bool{"serving": true}, nil
}

func (s *Server) getReady(*http.Request) (any, error) {
	if _, reason := s.readiness(s.backend.State()); reason != "" {
		return nil, &protocol.Error{Code: protocol.CodeBehind, Message: reason}
	}
	return map[string]bool{"ready": true}, nil
}

// findInPath looks up the ID in r's path.
func (s *Server) findInPath(r *http.Request) (*protocol.Proven, error) {
	var id protocol.ID
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformed, "%v", err)
	}
	before := s.backend.State()
	found, err := s.find(id, NoPosition)
	if err != nil {
		return nil, s.readFailure(before, err)
	}
	return found, nil
}

func (s *Server) getReceipt(r *http.Request) (any, error) {
	found, err := s.findInPath(r)
	if err != nil {
		return nil, err
	}
	return found.Receipt(0)
}

func (s *Server) getTransaction(r *http.Request) (any, error) {
	found, err := s.findInPath(r)
	if err != nil {
		return nil, err
	}
	return withReceipt(found)
}

func (s *Server) getPosition(r *http.Request) (any, error) {
	position, err := number("position", r.PathValue("position"), 0)
	if err != nil {
		return nil, err
	}
	before := s.backend.State()
	found, err := s.feed(position, 1)
	if err != nil {
		return nil, s.readFailure(before, err)
	}
	return withReceipt(found)
}

// withReceipt describes the one transaction in found.
func withReceipt(found *protocol.Proven) (any, error) {
	receipt, err := found.Receipt(0)
	return struct {
		Transaction protocol.Tx       `json:"transaction"`
		Receipt     *protocol.Receipt `json:"receipt"`
	}{found.Txs[0], receipt}, err
}

// serveFeed counts a call until its answer is sent, as that is what takes memory.
func (s *Server) serveFeed(w http.ResponseWriter, r *http.Request) {
	defer s.feedCalls.Add(-1)
	if s.feedCalls.Add(1) > maxFeedCalls {
		writeError(w, protocol.Errorf(protocol.CodeLimit, "this node sends at most %d pages at once over HTTP; use the stream", maxFeedCalls))
		return
	}
	call(s.getFeed).ServeHTTP(w, r)
}

func (s *Server) getFeed(r *http.Request) (any, error) {
	from, err := Number(r, "from", 0)
	if err != nil {
		return nil, err
	}
	limit, err := Number(r, "limit", maxFeedLimit)
	if err != nil {
		return nil, err
	}
	if limit == 0 {
		return nil, protocol.Errorf(protocol.CodeMalformed, "limit must be at least 1")
	}
	before := s.backend.State()
	page, err := s.feed(from, min(limit, maxFeedLimit))
	if err != nil {
		return nil, s.readFailure(before, err)
	}
	if page.Proof == nil { // the page is the whole tree
		whole := *page
		whole.Proof = []protocol.Hash{}
		return &whole, nil
	}
	return page, nil
}
