package crowd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"tidewater/client"
	"tidewater/lab/link"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// stage is five operators with two doors each, which do only what a test tells them to.
type stage struct {
	*testing.T
	scene    *scene.Scene
	crowd    *Crowd
	shut     [5][2]atomic.Bool // such a door keeps its port, or another test's might answer there
	streams  [5]chan *stream
	outcomes chan client.Outcome
}

// stream is a door's end of a connection.
type stream struct {
	net.Conn
	door int
}

func newStage(t *testing.T, shaped bool, upgrader ws.Upgrader) *stage {
	w, err := workload.Parse([]byte(`{"name": "x", "seed": 1, "operators": 5, "accounts": 1, "payload_bytes": [[32, 1]],
		"phases": [{"seconds": 1, "tx_per_s": 1}], "crowd": {"retail_clients": 1, "tls": true},
		"sites": {"near": 1, "next": 1, "far": 3}, "rtt_ms": {"near-near": 40, "near-next": 90, "near-far": 100, "next-far": 10}}`))
	check(t, err)
	var addresses []scene.Address
	for i := range 5 {
		addresses = append(addresses, scene.Address{Host: "127.0.0.1", Port: 1 + scene.Ports*i}) // replaced below
	}
	s := &stage{T: t, outcomes: make(chan client.Outcome, 2000)}
	s.scene, err = scene.New(w, addresses, shaped)
	check(t, err)
	s.scene.Clock.SetStart(time.Now())
	for operator := range s.shut {
		s.scene.Doors[operator], s.streams[operator] = nil, make(chan *stream, 100)
		for door := range s.shut[operator] {
			listener, err := tls.Listen("tcp", "127.0.0.1:0", scene.ServerTLS(w))
			check(t, err)
			t.Cleanup(func() { listener.Close() })
			s.scene.Doors[operator] = append(s.scene.Doors[operator], listener.Addr().String())
			go s.accept(listener, upgrader, operator, door)
		}
	}
	s.crowd, err = New(Config{Scene: s.scene, Operators: 5, Loops: 2, Certificates: client.NewCertificateCache(s.scene.Genesis)})
	check(t, err)
	t.Cleanup(s.crowd.Close)
	return s
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *stage) accept(listener net.Listener, upgrader ws.Upgrader, operator, door int) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		if s.shut[operator][door].Load() {
			conn.Close()
			continue
		}
		if _, err := upgrader.Upgrade(conn); err != nil {
			conn.Close()
			continue
		}
		context.AfterFunc(s.Context(), func() { conn.Close() })
		opened := &stream{conn, door}
		opened.say(&protocol.Hello{Version: protocol.Version, Network: s.scene.Genesis.Network()}, new(protocol.Tally), head())
		s.streams[operator] <- opened
	}
}

func head() *protocol.Head {
	now := protocol.StampOf(time.Now())
	return &protocol.Head{Ready: true, Time: now, Clock: now}
}

func (c *stream) say(frames ...protocol.Frame) {
	for _, frame := range frames {
		_ = wsutil.WriteServerBinary(c, frame.AppendFrame(nil)) // the test notices what does not come
	}
}

func take[T any](s *stage, from <-chan T) (item T) {
	s.Helper()
	select {
	case item = <-from:
	case <-time.After(30 * time.Second):
		s.Fatal("nothing came")
	}
	return item
}

// join connects a client next to operator 0.
func (s *stage) join(number int) (member *Client, streams [5]*stream) {
	member = s.crowd.Add(number, 0, 1)
	check(s.T, s.crowd.Connect(s.Context()))
	for operator := range streams {
		streams[operator] = take(s, s.streams[operator])
	}
	return member, streams
}

func (s *stage) hear(c *stream) protocol.Frame {
	s.Helper()
	check(s.T, c.SetReadDeadline(time.Now().Add(30*time.Second)))
	message, err := wsutil.ReadClientBinary(c)
	check(s.T, err)
	frame, err := protocol.DecodeClientFrame(message)
	check(s.T, err)
	return frame
}

// hearSubmit skips the requests of a client that has become overdue.
func (s *stage) hearSubmit(c *stream) *protocol.Submit {
	for {
		if submit, ok := s.hear(c).(*protocol.Submit); ok {
			return submit
		}
	}
}

func (s *stage) send(member *Client, nonce uint64, size int) Batch {
	network := s.scene.Genesis.Network()
	tx, err := protocol.SignTx(network, s.scene.Key(0), nonce, protocol.StampOf(time.Now().Add(time.Minute)), make([]byte, size))
	check(s.T, err)
	id, _ := tx.Names(network)
	batch := Batch{
		At: s.scene.Clock.Now(), Txs: []protocol.Tx{tx}, IDs: []protocol.ID{id}, Handed: make([]link.Moment, 5), Sent: func(time.Duration) {},
		Done: func(outcomes []client.Outcome) { s.outcomes <- outcomes[0] },
	}
	check(s.T, member.Send(batch))
	return batch
}

// receipt proves that id is the whole feed, in a batch by which a test can tell receipts apart.
func (s *stage) receipt(id protocol.ID, batch uint64) (*protocol.Certificate, *protocol.Receipts) {
	g, entry := s.scene.Genesis, protocol.Entry{ID: id, Batch: batch}
	c := &protocol.Certificate{Commit: protocol.Commit{Result: protocol.Result{Size: 1, Root: entry.Leaf()}}}
	for operator := range g.Quorum() {
		c.Votes = append(c.Votes, protocol.Vote{Operator: operator, Signature: g.Sign(s.scene.OperatorKey(operator), protocol.PurposeCommit, c.Message())})
	}
	return c, &protocol.Receipts{Proven: protocol.Proven{Entries: []protocol.Entry{entry}}}
}

func TestAFrameGoesToAllAndOneIsAskedOverTheMapsDelays(t *testing.T) {
	s := newStage(t, true, ws.Upgrader{})
	member, streams := s.join(0)
	batch := s.send(member, 1, 10)
	for operator, c := range streams {
		if submit := s.hearSubmit(c); submit.Receipts != (operator == 0) || !slices.Equal(submit.Txs[0], batch.Txs[0]) {
			t.Fatalf("operator %d got %+v", operator, submit)
		}
	}
	answered := time.Now()
	streams[0].say(s.receipt(batch.IDs[0], 7))
	if outcome := take(s, s.outcomes); outcome.Err != nil || outcome.Entry.Batch != 7 || time.Since(answered) < 20*time.Millisecond {
		t.Fatalf("%+v after %v", outcome, time.Since(answered))
	}
	if handed, ok := batch.Handed[4].Get(); !ok || handed < batch.At+50*time.Millisecond {
		t.Fatalf("sent at %v, and handed to a far operator at %v", batch.At, handed)
	}
}

func TestAFrameTakesItsClientsDetour(t *testing.T) {
	s := newStage(t, true, ws.Upgrader{})
	s.scene.Workload.Detour = 600
	member, streams := s.join(3)
	batch := s.send(member, 1, 10)
	for _, c := range streams {
		s.hearSubmit(c)
	}
	streams[0].say(s.receipt(batch.IDs[0], 7))
	take(s, s.outcomes)
	for operator := range streams {
		detour := link.Detour(s.scene.Workload, 3, operator)
		if handed, _ := batch.Handed[operator].Get(); detour == 0 || handed < batch.At+20*time.Millisecond+detour {
			t.Errorf("sent at %v, and handed to operator %d at %v, with a detour of %v", batch.At, operator, handed, detour)
		}
	}
}

// A Head that waited for the start would set the client's clock back by as long.
func TestFramesCrossTheMapBeforeTheStart(t *testing.T) {
	s := newStage(t, true, ws.Upgrader{})
	s.scene.Clock.SetStart(time.Now().Add(time.Hour))
	member, streams := s.join(0)
	batch := s.send(member, 1, 10)
	s.hearSubmit(streams[0])
	streams[0].say(s.receipt(batch.IDs[0], 7))
	if outcome := take(s, s.outcomes); outcome.Err != nil {
		t.Fatal(outcome.Err)
	}
}

func TestAnIdleClientSendsNothingAndExpectsNothing(t *testing.T) {
	t.Parallel()
	s := newStage(t, false, ws.Upgrader{})
	member, streams := s.join(0)
	check(t, streams[0].SetReadDeadline(time.Now().Add(deadAfter+time.Second)))
	n, err := streams[0].Read(make([]byte, 1))
	if timeout, ok := errors.AsType[net.Error](err); n > 0 || !ok || !timeout.Timeout() || member.Connections() != 5 {
		t.Fatalf("read %d bytes and %v, with %d connections left", n, err, member.Connections())
	}
}

func TestAnOverdueClientAsksOneMoreThanCanLieAndKeepsToWhoAnswers(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	member, streams := s.join(0)
	batch := s.send(member, 1, 10)
	s.hearSubmit(streams[1])
	if probe, ok := s.hear(streams[1]).(*protocol.Watch); !ok || len(probe.IDs) > 0 {
		t.Fatalf("the call came with %+v, and no probe", probe)
	}
	if watch, ok := s.hear(streams[1]).(*protocol.Watch); !ok || !slices.Equal(watch.IDs, batch.IDs) {
		t.Fatalf("the next operator got %+v", watch)
	}
	streams[1].say(s.receipt(batch.IDs[0], 1))
	check(t, take(s, s.outcomes).Err)
	next := s.send(member, 2, 10)
	for {
		if submit := s.hearSubmit(streams[1]); slices.Equal(submit.Txs[0], next.Txs[0]) {
			if !submit.Receipts {
				t.Fatal("the operator that answered was not asked next")
			}
			return
		}
	}
}

func TestAFalseReceiptCountsForNothing(t *testing.T) {
	for name, spoil := range map[string]func(*protocol.Certificate, *protocol.Receipts){
		"vote":  func(c *protocol.Certificate, _ *protocol.Receipts) { c.Votes[0].Signature[0]++ },
		"entry": func(_ *protocol.Certificate, r *protocol.Receipts) { r.Entries[0].Batch++ },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, false, ws.Upgrader{})
			member, streams := s.join(0)
			batch := s.send(member, 1, 10)
			s.hearSubmit(streams[0])
			certificate, receipts := s.receipt(batch.IDs[0], 100)
			spoil(certificate, receipts)
			streams[0].say(certificate, receipts)
			take(s, s.streams[0]) // the client has dropped the liar
			streams[1].say(s.receipt(batch.IDs[0], 1))
			if outcome := take(s, s.outcomes); outcome.Err != nil || outcome.Entry.Batch != 1 {
				t.Fatalf("%+v", outcome)
			}
		})
	}
}

func TestClientsSpreadOverDoorsAndMoveInOrder(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	member, streams := s.join(0)
	if _, others := s.join(1); streams[2].door != 0 || others[2].door != 1 {
		t.Fatalf("the clients are at doors %d and %d", streams[2].door, others[2].door)
	}
	var batches []Batch
	for nonce := range uint64(20) {
		batches = append(batches, s.send(member, nonce, 10))
		s.hearSubmit(streams[0])
	}
	streams[0].say(s.receipt(batches[3].IDs[0], 1))
	take(s, s.outcomes)
	s.shut[2][0].Store(true)
	streams[2].Close()
	moved := take(s, s.streams[2])
	for nonce := range uint64(20) {
		if nonce == 3 {
			continue
		}
		if got := s.hearSubmit(moved).Txs[0].Nonce(); got != nonce || moved.door != 1 {
			t.Fatalf("door %d got %d in place of %d", moved.door, got, nonce)
		}
	}
}

func TestAClientLeavesADoorThatHangs(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	s.scene.Workload.Doors = 2
	member, streams := s.join(0)
	batch := s.send(member, 1, 10)
	moved := take(s, s.streams[2])
	if got := s.hearSubmit(moved); moved.door == streams[2].door || !slices.Equal(got.Txs[0], batch.Txs[0]) {
		t.Fatalf("door %d got %+v after door %d hung", moved.door, got, streams[2].door)
	}
}

func TestAFullSocketLosesAndReordersNothing(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	member, streams := s.join(0)
	const frames = 1600 // more than the kernel holds, and under maxBacklog even if all are sent again
	for nonce := range uint64(frames) {
		s.send(member, nonce, s.scene.Genesis.Params.MaxPayload)
	}
	for nonce := range uint64(frames) {
		if got := s.hearSubmit(streams[3]).Txs[0].Nonce(); got != nonce {
			t.Fatalf("got %d in place of %d", got, nonce)
		}
	}
}

func TestARefusalNeedsAllButTheFaulty(t *testing.T) {
	for refusers, refused := range map[int]bool{3: false, 4: true, 5: true} {
		t.Run(fmt.Sprint(refusers), func(t *testing.T) {
			s := newStage(t, false, ws.Upgrader{})
			member, streams := s.join(0)
			batch := s.send(member, 1, 10)
			for _, c := range streams[:refusers] {
				s.hearSubmit(c)
				c.say(&protocol.Refusals{Items: []protocol.Refusal{{ID: batch.IDs[0], Code: protocol.CodeBusy}}})
			}
			if !refused {
				s.hear(streams[1]) // it is overdue, and has not given up
				streams[1].say(s.receipt(batch.IDs[0], 1))
			}
			if outcome := take(s, s.outcomes); (protocol.CodeOf(outcome.Err) == protocol.CodeBusy) != refused {
				t.Fatalf("%+v", outcome)
			}
		})
	}
}

func TestAnAllowanceNeedsOneMoreThanCanLie(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	member, streams := s.join(0)
	nonce := uint64(0)
	for advisers := 1; advisers <= 2; advisers++ {
		// The receipt that follows the allowance shows that it has been read.
		nonce++
		marker := s.send(member, nonce, 10)
		for heard := uint64(0); heard != nonce; {
			heard = s.hearSubmit(streams[advisers-1]).Txs[0].Nonce()
		}
		certificate, receipts := s.receipt(marker.IDs[0], 1)
		streams[advisers-1].say(&protocol.Allowance{Rate: 1e-9}, &protocol.Tally{Submits: nonce}, certificate, receipts)
		check(t, take(s, s.outcomes).Err)
		nonce++
		s.send(member, nonce, 10)
	}
	s.send(member, nonce+1, 10) // the first under any allowance goes
	if outcome := take(s, s.outcomes); !errors.Is(outcome.Err, client.ErrNotSent) {
		t.Fatalf("%+v", outcome)
	}
	s.crowd.Close()
	if outcome := take(s, s.outcomes); !errors.Is(outcome.Err, client.ErrClosed) {
		t.Fatalf("what was sent under one operator's allowance ended with %v", outcome.Err)
	}
}

func TestConnectSaysThatTheOperatorsAreFull(t *testing.T) {
	t.Parallel()
	s := newStage(t, false, ws.Upgrader{OnRequest: func([]byte) error {
		return ws.RejectConnectionError(ws.RejectionStatus(http.StatusTooManyRequests))
	}})
	s.crowd.Add(0, 0, 1)
	if err := s.crowd.Connect(t.Context()); !errors.Is(err, ErrTurnedAway) {
		t.Fatal(err)
	}
}

func TestAnOutageKeepsEveryFlight(t *testing.T) {
	t.Parallel()
	s := newStage(t, false, ws.Upgrader{})
	member, streams := s.join(0)
	shut := func(shut bool) {
		for operator := range streams {
			s.shut[operator][0].Store(shut)
			s.shut[operator][1].Store(shut)
		}
	}
	shut(true)
	for _, c := range streams {
		c.Close()
	}
	for member.Connections() > 0 {
		time.Sleep(time.Millisecond)
	}
	s.send(member, 1, 10)
	time.Sleep(2100 * time.Millisecond)
	s.send(member, 2, 10)
	shut(false)
	if got := s.hearSubmit(take(s, s.streams[0])).Txs[0].Nonce(); got != 1 {
		t.Fatalf("got %d first", got)
	}
}

// A storm's clients leave while receipts are on their way to them, and those still reach the sender.
func TestAClientThatLeavesIsToldThatItsConnectionsEnded(t *testing.T) {
	s := newStage(t, false, ws.Upgrader{})
	member, streams := s.join(0)
	s.send(member, 1, 10)
	s.hearSubmit(streams[0])
	member.Close()
	take(s, s.outcomes)
	asked := make(chan struct{})
	member.loop.post(func() {
		defer close(asked)
		member.sender.Refresh(time.Now().Add(time.Minute)) // which probes every node that it takes to be up
	})
	take(s, asked)
	if member.Connections() != 0 || len(s.streams[0]) != 0 {
		t.Fatalf("it has %d connections, and dialled %d more", member.Connections(), len(s.streams[0]))
	}
}
