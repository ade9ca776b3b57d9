package sim

import (
	"net/netip"
	"slices"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/socket"
	"tidewater/internal/node"
	"tidewater/protocol"
)

// front is a process's door and desk, with the goroutines and sockets that they lack here.
type front struct {
	door   *door.Door
	desk   *desk.Desk
	uplink *doorLink
	intake node.Intake
	poll   *admit.Poll
	// wires has the open connections.
	wires    [watchers + 1]*wire
	allWires []*wire // by their streams' names, from 1
	horizon  protocol.Stamp
	refusing bool // its desk refuses all, while its replica goes on
}

func (p *process) doorConfig() door.Config {
	limits := door.Limits{Checkers: 4, Batch: 2048, SmallBatch: 256, InHand: 4096, Sightings: 256}
	if p.Cramped {
		limits = door.Limits{Checkers: 2, Batch: 4, SmallBatch: 2, InHand: 4, Sightings: 16}
	}
	return door.Config{Genesis: p.genesis, Now: p.since, Limits: limits}
}

func (p *process) openDoor() {
	inner := desk.Config{Genesis: p.genesis, Backend: backend{p}, Archive: p.archive, Now: p.since, Admission: admit.Config{Seed: p.Seed | 1},
		Go: func(work func()) { p.after(0, func() { work(); p.door.Flush() }) }}
	inner.Aside = inner.Go
	if p.Cramped {
		inner.Limits = desk.Limits{FirstWindow: deskapi.Credit{Items: 3, Bytes: 600}, Window: deskapi.Credit{Items: 8, Bytes: 1500}, Take: 2, Judge: 2, Watches: 4, MailBytes: 1 << 10}
	}
	p.poll = admit.NewPoll(p.Operators, p.operator)
	if p.Slowness > 0 {
		inner.Backend, inner.Admission.Agree = strained{backend{p}}, p.agree
	}
	p.desk, p.door = desk.New(inner), door.New(p.doorConfig())
	p.uplink = p.link(p.door)
	p.every(admit.Interval, func() {
		p.desk.Tick()
		p.door.Tick()
		p.door.Flush()
	})
}

// check stands for the checkers. Batches take different times, and in a storm some take too long for their stamps.
func (p *process) check() {
	batch, linger := p.door.Next()
	for ; batch != nil; batch, linger = p.door.Next() {
		took, own := p.upTo(time.Millisecond), batch
		if p.Cramped && p.now < p.Storm && p.oneIn(16) {
			p.see("slow checks")
			took = p.upTo(2 * deskapi.MaxTrail)
		}
		p.after(took, func() {
			p.work(checker, p.processor.costOfChecks(own.Len()), func() {
				p.door.Finish(own)
				p.check()
			})
		})
	}
	if linger > 0 {
		p.after(linger+time.Microsecond, p.check)
	}
	p.door.Flush()
}

// take returns the time up to which the pass's arrivals are complete.
func (p *process) take() protocol.Stamp {
	p.door.Pulse()
	p.horizon = min(p.horizon, p.clock.Now()-1) // the clock may be set back at start-up
	horizon := p.desk.Take(p.clock.Now)
	if horizon < p.horizon {
		p.violate(RuleStamps, "%v takes back its horizon", p.machine)
	}
	p.horizon = horizon
	return horizon
}

// backend is a process as its desk sees it.
type backend struct{ *process }

func (b backend) State() desk.State {
	status := b.replica.Status()
	if b.refusing {
		status.Behind = "the scenario says so"
	}
	state := node.StateOf(&status, b.archive, b.clock)
	b.judge.claimed(state.Horizon, b.archive.Size())
	return state
}

func (b backend) Positions(ids []protocol.ID, positions []uint64) {
	b.replica.Positions(positions[:0], ids)
}

// Draft also refuses some of a storm's transactions, as an overload would, since a run has too few for one.
func (b backend) Draft(frames []desk.Frame) desk.Draft {
	d := &draft{process: b.process}
	for i := range frames {
		f, items := &frames[i], make([]pool.Item, len(frames[i].Items))
		if b.shedsAll || b.now < b.Storm && b.oneIn(16) && !b.shedsNothing {
			b.shed(f)
		}
		for at, item := range f.Items {
			if items[at] = (pool.Item{Body: item.Body, ID: item.ID, Ref: item.Ref}); !b.judge.genuine(items[at].Body, item.Ref) {
				b.violate(RuleContent, "the door of %v passes a forgery", b.machine)
			}
		}
		b.judge.framed(items)
		d.reads = append(d.reads, b.sent(f))
	}
	d.Draft = b.intake.Draft(frames)
	return d
}

func (p *process) shed(f *desk.Frame) {
	refused := make([]bool, len(f.Items))
	for i, item := range f.Items {
		if refused[i] = !f.Admitted(i); !refused[i] && (p.shedsAll || p.oneIn(2)) {
			refused[i] = true
			f.Client.Refuse([]protocol.Refusal{{ID: item.ID, Code: protocol.CodeBusy}})
		}
	}
	f.Refused = refused
}

// draft checks that frames are listed in order.
type draft struct {
	desk.Draft
	*process
	reads []read
}

// read is a frame's place on its connection.
type read struct {
	wire   *wire
	number int
}

func (d *draft) List(frame int, stamp protocol.Stamp) {
	r := d.reads[frame]
	if r.wire == nil {
		r = read{new(wire), 1}
	}
	if stamp <= d.horizon || r.number <= r.wire.listed {
		d.violate(RuleStamps, "%v lists frame %d of a connection after frame %d, %v after its horizon", d.machine, r.number, r.wire.listed, (stamp - d.horizon).Duration())
	}
	r.wire.listed, d.horizon = r.number, stamp-1
	d.Draft.List(frame, stamp)
}

// sent finds the connection of a frame that the desk has judged, and notes what it is owed.
func (p *process) sent(f *desk.Frame) read {
	w := p.allWires[f.Client.Stream()-1]
	if id := f.Items[0].ID; id.InBundle() {
		if w.queued[id] {
			return read{} // it has waited in the queue, and others may have passed it
		}
		w.queued[id] = !f.Admitted(0)
	}
	// The door may have refused earlier frames whole, and parts of this one.
	number := w.drafted + 1 + slices.IndexFunc(w.frames[w.drafted:], func(frame []pool.Item) bool {
		return slices.ContainsFunc(frame, func(item pool.Item) bool { return item.Ref == f.Items[0].Ref })
	})
	if number == w.drafted {
		p.violate(RuleStamps, "the door of %v hands a connection's frames over out of order", p.machine)
	}
	w.drafted = number
	for i, item := range f.Items {
		if f.Admitted(i) && !item.ID.InBundle() {
			w.waiting[item.ID] = true
		}
		if _, linked := (pool.Item{Body: item.Body, ID: item.ID, Ref: item.Ref}).Tx().After(); f.Admitted(i) && !linked {
			w.admitted[item.ID] = true
		}
	}
	return read{w, number}
}

// wire is one client connection at one operator. It implements door.Conn.
type wire struct {
	*process
	stream   *door.Stream
	receipts bool
	decoder  protocol.StreamDecoder
	unread   [][]byte
	stopped  bool // the door does not read it
	closed   bool
	// coming has when each frame came that has yet to be read.
	coming []time.Duration

	frames          [][]pool.Item
	drafted, listed int // frames count from 1
	// waiting has the bundles sent and the transactions admitted that the operator has not answered since.
	waiting map[protocol.ID]bool
	queued  map[protocol.ID]bool // bundles that were handed over before they were admitted
	// admitted has the units that needed no turn, and that the operator has admitted and not taken back.
	admitted map[protocol.ID]bool
	hear     func(protocol.Refusal) // may be nil
	// listen, if set, gets each frame, with the receipts of bundles as Receipts.
	listen func(protocol.Frame)
}

// post is the connection of a POST with wait=false, which ends with its 202.
type post struct{ *wire }

func (p post) Confirm() {
	p.see("posts accepted")
	p.Close(socket.Normal, "")
}

func (p *process) dial(connection int) *wire { return p.dialHearing(connection, nil) }

func (p *process) dialHearing(connection int, listen func(protocol.Frame)) *wire {
	w := &wire{process: p, listen: listen, receipts: connection%2 == 1, waiting: map[protocol.ID]bool{}, queued: map[protocol.ID]bool{}, admitted: map[protocol.ID]bool{}}
	var conn door.Conn = w
	if connection == posters {
		conn = post{w}
	}
	w.stream = p.door.Open(conn, netip.AddrFrom4([4]byte{10, 0, 0, byte(connection)}), 0, true)
	p.allWires = append(p.allWires, w)
	return w
}

// write sends a frame on a connection, which it opens if need be. Every second one asks for receipts.
func (p *process) write(frame []pool.Item, connection int, forward bool) {
	w := p.wire(connection)
	p.holdLink()
	w.submit(frame, forward)
}

// watch asks for the outcomes of some IDs.
func (p *process) watch(ids []protocol.ID) { p.wire(watchers).put(&protocol.Watch{IDs: ids}) }

func (p *process) wire(connection int) *wire {
	if w := p.wires[connection]; w == nil || w.closed {
		if p.wires[connection] = p.dial(connection); connection == watchers || connection == 1 && p.Bundles {
			p.wires[connection].stream.SetOptions(deskapi.Never)
		}
	}
	return p.wires[connection]
}

func (w *wire) submit(frame []pool.Item, forward bool) {
	if len(frame) == 1 && frame[0].Body.Bundle() != nil {
		w.put(&protocol.SubmitBundle{Receipts: w.receipts, Forward: forward, Bundle: frame[0].Body.Bundle()})
		return
	}
	submit := protocol.Submit{Receipts: w.receipts, Forward: forward}
	for _, item := range frame {
		submit.Txs = append(submit.Txs, item.Body.Tx())
	}
	w.frames = append(w.frames, frame)
	w.put(&submit)
}

func (w *wire) put(frame protocol.Frame) {
	if submit, ok := frame.(*protocol.SubmitBundle); ok {
		item := pool.VerifiedBundle(submit.Bundle)
		w.frames, w.waiting[item.ID] = append(w.frames, []pool.Item{item}), true
	}
	data := frame.AppendFrame(nil)
	w.coming = append(w.coming, w.now)
	w.workAt(reader, func() time.Duration { return w.costOf(data) }, func() {
		w.unread = append(w.unread, data)
		w.read()
	})
}

func (w *wire) costOf(frame []byte) time.Duration {
	if w.closed && !w.dearWork {
		return costOfDiscard * time.Duration(len(frame))
	}
	return costOfFrame + costOfByte*time.Duration(len(frame))
}

func (w *wire) read() {
	for ; len(w.unread) > 0 && !w.stopped && !w.closed; w.unread = w.unread[1:] {
		w.coming = w.coming[min(1, len(w.coming)):]
		w.stream.Read(w.unread[0], w.since())
	}
	w.check()
}

func (w *wire) Backlog() int { return 0 }

func (w *wire) Behind() time.Duration {
	if len(w.coming) == 0 {
		return 0
	}
	return w.now - w.coming[0]
}

func (w *wire) Pause() {
	w.see("streams paused")
	w.stopped = true
}

func (w *wire) Resume() {
	w.stopped = false
	w.after(0, w.read)
}

func (w *wire) Close(socket.Code, string) {
	if !w.closed {
		w.see("streams closed")
		w.closed = true
		w.after(0, func() {
			w.stream.Closed(nil)
			w.check()
		})
	}
}

func (w *wire) Send(frames ...[]byte) int {
	for _, encoded := range frames {
		w.spend(costOfByte * time.Duration(len(encoded)))
		decoded, err := w.decoder.Decode(slices.Clone(encoded))
		switch frame := decoded.(type) {
		case *protocol.Receipts:
			if err = frame.VerifyProof(w.genesis.Network()); err == nil {
				w.receipted(frame.Entries)
			}
		case *protocol.BundleReceipts:
			var proven *protocol.Proven
			if proven, err = frame.VerifyProof(); err == nil {
				w.receipted(proven.Entries)
				decoded = &protocol.Receipts{Proven: *proven}
			}
		case *protocol.Never:
			w.judge.denied(w.machine, frame)
			for _, id := range frame.IDs {
				delete(w.waiting, id)
			}
		case *protocol.Refusals:
			for _, refusal := range frame.Items {
				w.refused(refusal)
			}
		}
		if err != nil {
			w.violate(RuleMessage, "a client refuses a frame of %v: %v", w.machine, err)
		}
		if w.listen != nil {
			w.listen(decoded)
		}
	}
	return 0
}

func (w *wire) receipted(entries []protocol.Entry) {
	for _, entry := range entries {
		w.see("receipts")
		delete(w.waiting, entry.ID)
	}
}

func (w *wire) refused(refusal protocol.Refusal) {
	if w.see("refusals: " + refusal.Code.String()); w.waiting[refusal.ID] {
		w.see("refusals of what was admitted")
		delete(w.waiting, refusal.ID)
	}
	if refusal.Code != protocol.CodeExpired {
		delete(w.admitted, refusal.ID)
	}
	if w.hear != nil {
		w.hear(refusal)
	}
	w.say("%v refuses %v: %v", w.machine, refusal.ID, refusal.Code)
	// The last probes must get through a window that their neighbours have filled.
	if refusal.Code == protocol.CodeBusy && w.Cramped && w.clients.probing && w != w.wires[watchers] && w.listen == nil {
		item := w.clients.units[slices.IndexFunc(w.clients.units, func(item pool.Item) bool { return item.ID == refusal.ID })]
		w.after(w.Tick, func() { w.write([]pool.Item{item}, probers, false) })
	}
}
