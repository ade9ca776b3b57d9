package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"go.uber.org/goleak"

	"tidewater/client"
	"tidewater/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// conduct is how a fake operator misbehaves. The zero value is honest.
type conduct struct {
	refuse    protocol.Code // answers every transaction so
	spurn     protocol.ID   // refuses this one as busy
	punctual  bool          // refuses what has expired, and looks for it first only if asked for the receipt
	swallow   bool          // ignores transactions
	withhold  bool          // sends heartbeats, and no receipts or pages
	hide      protocol.ID   // sends every receipt but this one
	deaf      bool          // stops reading
	down      bool          // closes connections
	starting  bool          // its heartbeats say that it is not ready
	frozen    bool          // its present connections take frames, and do nothing
	mute      bool          // keeps its refusals for later
	strict    bool          // closes a connection that carries a forgery
	pruned    bool
	deny      *protocol.Never        // answers every Watch of an ID
	moved     uint64                 // the epoch that it names in a Moved frame
	allowance float32                // sent with each heartbeat
	headLag   protocol.Stamp         // by which its heartbeats trail
	size      *uint64                // that its heartbeats claim
	clock     protocol.Stamp         // by which its clock is ahead of the client's
	lateness  protocol.Stamp         // by which it is early to take a transaction for expired
	drip      bool                   // sends a page every 100 ms
	tamper    func(*protocol.Proven) // changes receipts, pages and lookups
	idle      func(*protocol.Result) // changes a block that adds nothing, before it is signed
	pageShift int                    // serves another page than the one that is due
}

// fakeNetwork is operators that share one ledger, which orders whatever any of
// them admits.
type fakeNetwork struct {
	genesis *protocol.Genesis
	keys    []*protocol.PrivateKey
	account *protocol.PrivateKey
	nonce   uint64

	mu            sync.Mutex
	conduct       []conduct
	frames        [][]*protocol.Submit // by operator
	read, written []int                // all frames, by operator
	watches       []int                // Watch frames that ask for something, by operator
	lookups       int
	waiting       []protocol.Tx
	edge          protocol.Edge
	pages         []fakePage
	positions     map[protocol.ID]uint64
	// firstFeed, if set, becomes the conduct of the first operator to be followed.
	firstFeed *conduct
	feeder    int // the operator that was followed last
}

type fakePage struct {
	protocol.Proven
	span *protocol.Span
}

func newFakeNetwork(t testing.TB, n int) *fakeNetwork {
	f := &fakeNetwork{
		account:   protocol.KeyFromSeed([32]byte{0xff}),
		conduct:   make([]conduct, n),
		frames:    make([][]*protocol.Submit, n),
		read:      make([]int, n),
		written:   make([]int, n),
		watches:   make([]int, n),
		positions: make(map[protocol.ID]uint64),
	}
	ctx, cancel := context.WithCancel(context.Background())
	draft := protocol.Genesis{Name: "fake"}
	for i := range n {
		routes := http.NewServeMux()
		routes.HandleFunc(protocol.StreamPath, func(w http.ResponseWriter, r *http.Request) { f.stream(ctx, i, w, r) })
		routes.HandleFunc("/v1/receipts/{id}", func(w http.ResponseWriter, r *http.Request) { f.receipt(i, w, r) })
		server := httptest.NewServer(routes)
		t.Cleanup(server.Close)
		f.keys = append(f.keys, protocol.KeyFromSeed([32]byte{byte(i)}))
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint(i), Key: f.keys[i].Public(), ClientURL: server.URL})
	}
	var err error
	if f.genesis, err = protocol.NewGenesis(draft); err != nil {
		t.Fatal(err)
	}
	go func() {
		for ctx.Err() == nil {
			time.Sleep(5 * time.Millisecond)
			f.order(nil)
		}
	}()
	t.Cleanup(cancel)
	return f
}

// dial returns a client that waits for no statements, since these operators sign none.
func (f *fakeNetwork) dial(t testing.TB, config client.Config) *client.Client {
	config.EndOnRefusal, config.Unordered = true, true
	return f.dialAsIs(t, config)
}

func (f *fakeNetwork) dialAsIs(t testing.TB, config client.Config) *client.Client {
	config.Genesis = f.genesis
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func (f *fakeNetwork) sign(t testing.TB, count, size int, lifetime time.Duration) []protocol.Tx {
	txs := make([]protocol.Tx, count)
	for i := range txs {
		var err error
		f.nonce++
		if txs[i], err = protocol.SignTx(f.genesis.Network(), f.account, f.nonce, protocol.StampOf(time.Now().Add(lifetime)), make([]byte, size)); err != nil {
			t.Fatal(err)
		}
	}
	return txs
}

func (f *fakeNetwork) tx(t testing.TB) protocol.Tx { return f.sign(t, 1, 8, 20*time.Second)[0] }

// set changes the conduct of the given operators, or of all.
func (f *fakeNetwork) set(c conduct, operators ...int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.conduct {
		if len(operators) == 0 || slices.Contains(operators, i) {
			f.conduct[i] = c
		}
	}
}

func (f *fakeNetwork) conductOf(operator int) conduct {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.conduct[operator]
}

func (f *fakeNetwork) received(operator int) []*protocol.Submit {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.frames[operator])
}

func (f *fakeNetwork) ordered(id protocol.ID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, ok := f.positions[id]
	return ok
}

// order appends what is waiting, and then txs, as one page, dated by the caller's clock.
func (f *fakeNetwork) order(txs []protocol.Tx) { f.orderAt(protocol.StampOf(time.Now()), txs) }

func (f *fakeNetwork) orderAt(now protocol.Stamp, txs []protocol.Tx) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var page fakePage
	for _, tx := range append(f.waiting, txs...) {
		id, ref := tx.Names(f.genesis.Network())
		if _, repeat := f.positions[id]; !repeat {
			position := uint64(len(f.positions))
			f.positions[id] = position
			page.Entries = append(page.Entries, protocol.Entry{Position: position, Batch: position, Time: now, ID: id, Ref: ref})
			page.Txs = append(page.Txs, tx)
		}
	}
	if f.waiting = nil; len(page.Entries) == 0 {
		return
	}
	page.span = f.edge.Extend(protocol.Leaves(page.Entries))
	page.Proof = page.span.ProveRange(page.Start(), page.End())
	page.Certificate = f.certify(protocol.Result{Size: f.edge.Size(), Root: f.edge.Root(), Time: now})
	f.pages = append(f.pages, page)
}

func (f *fakeNetwork) certify(result protocol.Result) *protocol.Certificate {
	certificate := &protocol.Certificate{Commit: protocol.Commit{Result: result}}
	for i, key := range f.keys[:f.genesis.Quorum()] {
		certificate.Votes = append(certificate.Votes, protocol.Vote{Operator: i, Signature: f.genesis.Sign(key, protocol.PurposeCommit, certificate.Message())})
	}
	return certificate
}

// prove needs f.mu. The positions must be in one page.
func (f *fakeNetwork) prove(operator int, positions []uint64, bodies bool) *protocol.Proven {
	page := f.pageOf(positions[0])
	certificate := *page.Certificate
	certificate.Votes = slices.Clone(certificate.Votes)
	proven := &protocol.Proven{Certificate: &certificate, Proof: page.span.Prove(positions)}
	for _, position := range positions {
		proven.Entries = append(proven.Entries, page.Entries[position-page.Start()])
		if bodies {
			proven.Txs = append(proven.Txs, slices.Clone(page.Txs[position-page.Start()]))
		}
	}
	if tamper := f.conduct[operator].tamper; tamper != nil {
		tamper(proven)
	}
	return proven
}

func (f *fakeNetwork) pageOf(position uint64) *fakePage {
	i, _ := slices.BinarySearchFunc(f.pages, position, func(page fakePage, position uint64) int {
		if page.End() <= position {
			return -1
		}
		return 1
	})
	return &f.pages[i]
}

func (f *fakeNetwork) receipt(operator int, w http.ResponseWriter, r *http.Request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lookups++
	if f.conduct[operator].refuse == protocol.CodeBusy {
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(map[string]any{"error": protocol.CodeBusy.Err()})
		return
	}
	var id protocol.ID
	_ = id.UnmarshalText([]byte(r.PathValue("id")))
	position, ok := f.positions[id]
	if !ok || f.conduct[operator].withhold {
		w.WriteHeader(http.StatusNotFound)
		_ = json.NewEncoder(w).Encode(map[string]any{"error": protocol.CodeNotFound.Err()})
		return
	}
	proven := f.prove(operator, []uint64{position}, false)
	_ = json.NewEncoder(w).Encode(protocol.Receipt{Entry: proven.Entries[0], Certificate: proven.Certificate, Path: f.pageOf(position).span.Path(position)})
}

// fakeSession is one connection. The network's lock guards it.
type fakeSession struct {
	*fakeNetwork
	operator         int
	watched          []protocol.ID
	submits, tallied uint64
	following        bool
	settled          bool
	dismissed        bool
	probed           bool
	moved            uint64
	recent           []time.Time // when its last eight frames came
	next             uint64
	lastPage         time.Time
	out              []protocol.Frame
}

func (f *fakeNetwork) stream(ctx context.Context, operator int, w http.ResponseWriter, r *http.Request) {
	if f.conductOf(operator).down {
		return
	}
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{OnPingReceived: func(context.Context, []byte) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.read[operator]++
		return true
	}})
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	socket.SetReadLimit(protocol.MaxClientFrame)
	s := &fakeSession{settled: r.URL.Query().Has(protocol.SettledParameter), fakeNetwork: f, operator: operator, probed: true, out: []protocol.Frame{
		&protocol.Hello{Version: protocol.Version, Network: f.genesis.Network()}, &protocol.Unknown{Kind: 200, Fields: []byte("of a later version")},
	}}
	if doors, ok := r.Context().Value(doorsKey{}).([]string); ok {
		s.out = append(s.out, &protocol.Doors{URLs: doors})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for !f.conductOf(operator).deaf {
			_, message, err := socket.Read(ctx)
			if err != nil {
				cancel()
				return
			}
			if frame, err := protocol.DecodeClientFrame(message); err == nil {
				s.handle(frame)
			}
		}
	}()
	for turn := 0; ctx.Err() == nil && !f.conductOf(operator).down; turn++ {
		for _, frame := range s.due(turn%20 == 0) {
			if socket.Write(ctx, websocket.MessageBinary, frame.AppendFrame(nil)) != nil {
				return
			}
			if protocol.Frame(errForgery) == frame {
				return
			}
		}
		time.Sleep(2 * time.Millisecond)
	}
}

// doorsKey holds, in a request's context, the list for a Doors frame.
type doorsKey struct{}

var errForgery = protocol.CodeBadSignature.Err()

func (f *fakeNetwork) forged(tx protocol.Tx) bool {
	id, _ := tx.Names(f.genesis.Network())
	return !tx.Verify(f.genesis.Network(), id)
}

func (s *fakeSession) handle(frame protocol.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	conduct := s.conduct[s.operator]
	if s.read[s.operator]++; conduct.frozen {
		return
	}
	s.recent = append(s.recent[max(len(s.recent)-7, 0):], time.Now())
	switch frame := frame.(type) {
	case *protocol.Submit:
		s.submits++
		s.frames[s.operator] = append(s.frames[s.operator], frame)
		if s.dismissed = s.dismissed || conduct.strict && slices.ContainsFunc(frame.Txs, s.forged); s.dismissed {
			s.out = append(s.out, errForgery)
			return
		}
		var refusals protocol.Refusals
		for _, tx := range frame.Txs {
			id, _ := tx.Names(s.genesis.Network())
			if frame.Receipts {
				s.watched = append(s.watched, id)
			}
			if code := s.judge(id, frame.Receipts); code != 0 {
				refusals.Items = append(refusals.Items, protocol.Refusal{ID: id, Code: code})
			} else if !conduct.swallow && !conduct.down {
				s.waiting = append(s.waiting, tx)
			}
		}
		if len(refusals.Items) > 0 {
			s.out = append(s.out, &refusals)
		}
	case *protocol.Watch:
		s.watched, s.probed = append(s.watched, frame.IDs...), s.probed || len(frame.IDs) == 0
		s.watches[s.operator] += min(len(frame.IDs), 1)
		if conduct.deny != nil && len(frame.IDs) > 0 {
			s.out = append(s.out, conduct.deny)
		}
	case *protocol.Follow:
		if s.feeder = s.operator; s.firstFeed != nil {
			s.conduct[s.operator], s.firstFeed = *s.firstFeed, nil
		}
		if s.following, s.next = !s.conduct[s.operator].pruned, frame.From; !s.following {
			s.out = append(s.out, protocol.CodePruned.Err())
		}
	}
}

func (s *fakeSession) judge(id protocol.ID, asked bool) protocol.Code {
	conduct := s.conduct[s.operator]
	switch _, ordered := s.positions[id]; {
	case id == conduct.spurn:
		return protocol.CodeBusy
	case !conduct.punctual || id.Expiry() >= protocol.StampOf(time.Now())+conduct.lateness:
		return conduct.refuse
	case asked && conduct.pruned:
		return protocol.CodePruned
	case asked && ordered:
		return 0
	}
	return protocol.CodeExpired
}

func (s *fakeSession) due(heartbeat bool) (out []protocol.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	out, conduct := s.out, s.conduct[s.operator]
	if conduct.frozen {
		return nil
	}
	defer func() { s.written[s.operator] += len(out) }()
	if s.out = nil; conduct.mute {
		for _, frame := range out {
			if _, refusal := frame.(*protocol.Refusals); refusal {
				s.out = append(s.out, frame)
			}
		}
		out = slices.DeleteFunc(out, func(frame protocol.Frame) bool { return slices.Contains(s.out, frame) })
	}
	busy := len(s.recent) == 8 && time.Since(s.recent[0]) < time.Second
	if s.probed || heartbeat && (busy || s.following || len(s.watched) > 0) {
		s.probed = false
		now := protocol.StampOf(time.Now()) + conduct.clock
		if !conduct.mute {
			s.tallied = s.submits
		}
		out = append(out, &protocol.Tally{Submits: s.tallied}, &protocol.Head{Size: *cmp.Or(conduct.size, new(s.edge.Size())), Time: now - conduct.headLag, Clock: now, Ready: !conduct.starting}, &protocol.Allowance{Rate: conduct.allowance})
	}
	if s.moved != conduct.moved {
		s.moved, out = conduct.moved, append(out, &protocol.Moved{Epoch: conduct.moved})
	}
	if conduct.withhold {
		return out
	}
	byPage := make(map[*fakePage][]uint64)
	s.watched = slices.DeleteFunc(s.watched, func(id protocol.ID) bool {
		position, ok := s.positions[id]
		if ok && id != conduct.hide {
			byPage[s.pageOf(position)] = append(byPage[s.pageOf(position)], position)
		}
		return ok
	})
	for _, positions := range byPage {
		slices.Sort(positions)
		proven := s.prove(s.operator, slices.Compact(positions), false)
		out = append(out, proven.Certificate, &protocol.Receipts{Proven: *proven})
	}
	if s.following && s.next < s.edge.Size() && (!conduct.drip || time.Since(s.lastPage) > 100*time.Millisecond) {
		from := uint64(min(max(int(s.next)+conduct.pageShift, 0), int(s.edge.Size())-1))
		positions := []uint64{from}
		for next := from + 1; next < s.pageOf(from).End() && !conduct.drip; next++ {
			positions = append(positions, next)
		}
		s.next, s.lastPage = positions[len(positions)-1]+1, time.Now()
		proven := s.prove(s.operator, positions, true)
		out = append(out, proven.Certificate, &protocol.Page{Proven: *proven})
	} else if s.following && s.settled && heartbeat {
		out = append(out, s.idleBlock(conduct), &protocol.CaughtUp{})
	}
	return out
}

// forgeries are answers that a client must not believe.
var forgeries = map[string]func(*protocol.Proven){
	"unproven committee": func(p *protocol.Proven) { p.Certificate.View += 1 << 40 },
	"moved":              func(p *protocol.Proven) { p.Entries[0].Batch++ },
	"short quorum":       func(p *protocol.Proven) { p.Certificate.Votes = p.Certificate.Votes[1:] },
	"false vote":         func(p *protocol.Proven) { p.Certificate.Votes[0].Signature[0] ^= 1 },
	"double vote":        func(p *protocol.Proven) { p.Certificate.Votes[0] = p.Certificate.Votes[1] },
}

func source(c *client.Client) int {
	return slices.IndexFunc(c.Status(), func(node client.NodeStatus) bool { return node.Source })
}

// within returns a context that only a hang outlasts.
func within(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for ctx := within(t); !done(); time.Sleep(2 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
