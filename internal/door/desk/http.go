package desk

import (
	"net/http"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/release"
	"tidewater/protocol"
)

// Handler serves the HTTP calls that read. It trusts deskapi.AddressHeader, so only a door may reach it.
func (d *Desk) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /v1/transactions/{id}", d.Lookup(d.getTransaction))
	mux.Handle("GET /v1/receipts/{id}", d.Lookup(d.getReceipt))
	mux.Handle("GET "+protocol.NeverPath+"/{id}", answer.Call(d.getNever))
	mux.Handle("GET "+protocol.ClockPath, d.clocks)
	mux.Handle("GET /v1/positions/{position}", d.Lookup(d.getPosition))
	mux.Handle("GET /v1/feed", d.feedCalls.Guard(d.Lookup(d.getFeed)))
	mux.Handle("GET "+protocol.CallsPath, answer.Call(func(*http.Request) (any, error) { // a follower answers it before its desk
		return nil, protocol.Errorf(protocol.CodeNotFound, "this is an operator, and only followers filter the feed")
	}))
	d.routeSections(mux)
	mux.Handle("GET "+protocol.CertificatePath, d.Lookup(d.getCertificate))
	mux.Handle("GET "+protocol.ExpiriesPath, answer.Call(d.getExpiries))
	mux.Handle("GET "+protocol.IssuersPath, answer.Call(func(*http.Request) (any, error) {
		issuers := d.passes.Issuers()
		return protocol.Issuers{Free: issuers.Free, List: append([]protocol.Issuer{}, issuers.List...)}, nil
	}))
	mux.Handle("GET "+protocol.ReservedPath, d.feedCalls.Guard(answer.Call(func(*http.Request) (any, error) { // it can be as long as a page
		if rates := d.passes.Reserved(); rates != nil {
			return protocol.Reserved{Rates: rates}, nil
		}
		return nil, protocol.Errorf(protocol.CodeNotFound, "this follower has learnt no reserved rates, and asks for them only among issuers")
	})))
	mux.Handle("GET /v1/genesis", answer.Call(func(*http.Request) (any, error) { return d.config.Genesis, nil }))
	mux.Handle("GET "+protocol.CommitteesPath+"/{epoch}", d.Lookup(d.getHandover))
	mux.Handle("GET /v1/status", answer.Call(d.getStatus))
	mux.Handle("/health/ready", answer.Call(d.getReady))
	mux.Handle("/health/serving", answer.Call(d.getServing))
	mux.Handle("/", answer.Call(func(r *http.Request) (any, error) {
		failure := protocol.Errorf(protocol.CodeMalformed, "there is no call %s %.100q; start with GET /v1/status", r.Method, r.URL.Path)
		return answer.WithStatus{Status: http.StatusNotFound, Body: answer.ErrorBody(failure)}, nil
	}))
	if d.config.Change != nil {
		mux.Handle("POST "+protocol.CommitteesPath, (&answer.Places{Limit: maxChanges, What: "changes of committee"}).Guard(d.config.Change))
	}
	for pattern, handler := range d.config.Exports {
		mux.Handle(pattern, d.guardExport(handler))
	}
	return mux
}

// Lookup wraps a call that seeks something final, so that a node that is behind denies nothing.
func (d *Desk) Lookup(call answer.Call) answer.Call {
	return func(r *http.Request) (any, error) {
		before := d.state()
		found, err := call(r)
		if err != nil {
			return nil, d.readFailure(before, err)
		}
		return found, nil
	}
}

// Status is the answer to GET /v1/status. Nothing in it is signed.
type Status struct {
	Version int           `json:"version"`
	Network protocol.Hash `json:"network"`
	// Epoch is that of the latest committee that the node knows.
	Epoch uint64 `json:"epoch"`
	// Release is the node's version, and Commit what it was built from.
	Release string `json:"release"`
	Commit  string `json:"commit"`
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
	First uint64 `json:"first"`
	// Kept is the positions that the disk or the bucket has.
	Kept            [][2]uint64 `json:"kept"`
	LagMilliseconds int64       `json:"lag_ms"`
	Streams         int64       `json:"streams"`
	// AccountAllowance is how many transactions a second one account may send now.
	AccountAllowance float64 `json:"account_allowance"`
	// AccountAdvice is how many it is asked to keep to.
	AccountAdvice float64 `json:"account_advice"`
	// Node is what Config.Status gives.
	Node any `json:"node,omitempty"`
}

func (d *Desk) getStatus(r *http.Request) (any, error) {
	state := d.state()
	head := d.head(state)
	serving, reason := d.readiness(state)
	status := Status{
		Version: protocol.Version, Network: d.config.Genesis.Network(), Epoch: d.config.Genesis.Latest().Epoch,
		Release: release.Version, Commit: release.Commit(), Serving: serving, Ready: reason == "", Reason: reason, Clock: state.Clock,
		Height: head.Height, Size: head.Size, Time: head.Time, First: d.config.Archive.First(), Kept: d.listKept(),
		LagMilliseconds: state.Lag.Milliseconds(), Streams: deskapi.StreamsOf(r),
		AccountAllowance: d.allowance(), AccountAdvice: d.accountAdvice(),
	}
	if d.config.Status != nil {
		status.Node = d.config.Status()
	}
	return status, nil
}

func (d *Desk) readiness(state State) (serving bool, reason string) {
	if reason = d.unready(state); reason != "" || d.config.Incomplete == nil {
		return reason == "", reason
	}
	return true, d.config.Incomplete()
}

func (d *Desk) getServing(*http.Request) (any, error) {
	if reason := d.Unready(); reason != "" {
		return nil, &protocol.Error{Code: protocol.CodeBehind, Message: reason}
	}
	return map[string]bool{"serving": true}, nil
}

func (d *Desk) getReady(*http.Request) (any, error) {
	if _, reason := d.readiness(d.state()); reason != "" {
		return nil, &protocol.Error{Code: protocol.CodeBehind, Message: reason}
	}
	return map[string]bool{"ready": true}, nil
}

func (d *Desk) getCertificate(*http.Request) (any, error) {
	if head := d.config.Archive.Head(); head != nil {
		return head, nil
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "no block is final yet")
}

func idInPath(r *http.Request) (id protocol.ID, _ error) {
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return id, protocol.Errorf(protocol.CodeMalformed, "%v", err)
	}
	return id, nil
}

// findInPath looks up the ID in r's path.
func (d *Desk) findInPath(r *http.Request) (*protocol.Proven, error) {
	id, err := idInPath(r)
	if err != nil {
		return nil, err
	}
	end, err := d.readers.Await(r.Context(), deskapi.AddressOf(r))
	if err != nil {
		return nil, err
	}
	found, err := d.find(id, NoPosition)
	if end(); d.worthSeeking(id, protocol.CodeOf(err)) {
		fate, miss := d.seek(r.Context(), deskapi.AddressOf(r), Fate{ID: id, Code: protocol.CodeOf(err)}, d.config.Bucket.Lookup)
		if fate.Receipt != nil || miss != nil {
			found, err = fate.Receipt, miss
		}
	}
	if err != nil {
		return nil, err
	}
	return found, nil
}

func (d *Desk) getReceipt(r *http.Request) (any, error) {
	found, err := d.findInPath(r)
	if err != nil {
		return nil, err
	}
	return found.Receipt(0)
}

func (d *Desk) getTransaction(r *http.Request) (any, error) {
	found, err := d.findInPath(r)
	if err != nil {
		return nil, err
	}
	return found.Found(0)
}

func (d *Desk) getPosition(r *http.Request) (any, error) {
	position, err := answer.Parse("position", r.PathValue("position"))
	if err != nil {
		return nil, err
	}
	found, err := d.feed(r.Context(), deskapi.AddressOf(r), pageStart{from: position}, 1)
	if err != nil {
		return nil, err
	}
	return found.Found(0)
}

func (d *Desk) getFeed(r *http.Request) (any, error) {
	from, err := answer.Number(r, "from", 0)
	if err != nil {
		return nil, err
	}
	limit, err := answer.Number(r, "limit", maxFeedLimit)
	if err != nil {
		return nil, err
	}
	if limit == 0 {
		return nil, protocol.Errorf(protocol.CodeMalformed, "limit must be at least 1")
	}
	page, err := d.feed(r.Context(), deskapi.AddressOf(r), pageStart{from: from}, min(limit, maxFeedLimit))
	if err != nil {
		return nil, err
	}
	return page, nil
}
