package door_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doortest"
	"tidewater/internal/door/socket"
	"tidewater/protocol"
)

// rig is a desk and its doors with no goroutine, socket or clock. It is their backend.
type rig struct {
	testing.TB
	*sequencer
	now           time.Duration
	began         protocol.Stamp
	behind        string
	peersAdmit    bool
	needlessUntil protocol.Stamp
	lag           time.Duration
	archiveLag    time.Duration
	desk          *desk.Desk
	door          *door.Door // the first
	config        door.Config
	work          []func()

	drafted []desk.Frame
	listed  []listing
	late    []protocol.ID // the first of each frame that was turned away
	discard bool          // for benchmarks
}

type listing struct {
	stamp protocol.Stamp
	items []deskapi.Item
}

var testLimits = door.Limits{Checkers: 4, Batch: 2048, SmallBatch: 256, InHand: 4096, Sightings: 1 << 16}

func newRig(t testing.TB, configure func(*door.Config, *desk.Config)) *rig {
	network := doortest.Start(t, nil)
	network.StopClock(1_800_000_000 * protocol.Second) // lots go by IDs, and those hold the time
	return newRigOn(network, t, configure)
}

func newRigOn(network *sequencer, t testing.TB, configure func(*door.Config, *desk.Config)) *rig {
	r := &rig{TB: t, sequencer: network, now: time.Second}
	r.began = r.sequencer.State().Clock - protocol.Second
	stopwatch := func() time.Duration { return r.now }
	inner := desk.Config{Genesis: r.Genesis, Backend: r, Archive: r.Archive, Now: stopwatch, Go: func(work func()) { r.work = append(r.work, work) }}
	r.config = door.Config{Genesis: r.Genesis, Now: stopwatch, Limits: testLimits}
	if configure != nil {
		configure(&r.config, &inner)
	}
	r.desk = desk.New(inner)
	r.door = door.New(r.config)
	door.Beside(r.door, r.desk.Attach)
	return r
}

func (r *rig) clock() protocol.Stamp { return r.began + protocol.SpanOf(r.now) }
func (r *rig) State() desk.State {
	return desk.State{Clock: r.clock(), Behind: r.behind, NeedlessUntil: r.needlessUntil, PeersAdmit: r.peersAdmit, Lag: r.lag, ArchiveLag: r.archiveLag}
}

func (r *rig) Positions(ids []protocol.ID, positions []uint64) {
	if !r.discard {
		r.sequencer.Positions(ids, positions)
		return
	}
	for i := range positions {
		positions[i] = desk.NoPosition
	}
}

type rigDraft struct {
	*rig
	frames []desk.Frame
}

func (r *rig) Draft(frames []desk.Frame) desk.Draft {
	first := len(r.drafted)
	for _, frame := range frames {
		if !r.discard {
			frame.Items = slices.Clone(frame.Items)
			r.drafted = append(r.drafted, frame)
		}
	}
	return rigDraft{r, r.drafted[first:]}
}

func (d rigDraft) List(frame int, stamp protocol.Stamp) {
	if !d.discard {
		d.listed = append(d.listed, listing{stamp, d.frames[frame].Items})
	}
}

func (d rigDraft) TurnAway(frame int, _ protocol.Stamp) {
	if !d.discard {
		d.late = append(d.late, d.frames[frame].Items[0].ID)
	}
}

// run does all the work that there is, and lets frames linger if they must.
func (r *rig) run() {
	for batch, linger := r.door.Next(); batch != nil || linger > 0; batch, linger = r.door.Next() {
		if r.now += linger; batch != nil {
			r.door.Finish(batch)
		}
	}
	for r.door.Flush(); len(r.work) > 0; r.door.Flush() {
		work := r.work[0]
		r.work = r.work[1:]
		work()
	}
}

// take is a pass of the replica.
func (r *rig) take() protocol.Stamp {
	r.door.Pulse()
	return r.desk.Take(r.clock)
}

// passes lets time go by while the replica goes on, and returns its last frontier.
func (r *rig) passes(span time.Duration) (frontier protocol.Stamp) {
	for end := r.now + span; r.now < end; frontier = r.take() {
		r.now = min(r.now+admit.Interval, end)
	}
	return frontier
}

func (r *rig) wait(span time.Duration) {
	for range span / admit.Interval {
		r.now += admit.Interval
		r.desk.Tick()
		r.run()
	}
}

func (r *rig) seal(txs ...protocol.Tx) {
	r.Seal(txs...)
	r.desk.Match()
	r.run()
}

// admitted says which transactions of the frames drafted since the last call were.
func (r *rig) admitted() (flags []bool) {
	r.take()
	for _, frame := range r.drafted {
		for i := range frame.Items {
			flags = append(flags, frame.Admitted(i))
		}
	}
	r.drafted = nil
	return flags
}

// wire is a client's end of a stream.
type wire struct {
	*rig
	*door.Stream
	decoder        protocol.StreamDecoder
	heard          []protocol.Frame
	writes, bytes  int
	deaf           bool // it reads nothing
	paused, closed bool
	unread         time.Duration // how long its socket has had more
}

func (r *rig) dial(address byte) *wire { return r.dialAt(r.door, address, true) }

func (r *rig) dialAt(d *door.Door, address byte, quiet bool) *wire {
	w := &wire{rig: r}
	w.Stream = d.Open(w, netip.AddrFrom4([4]byte{10, 0, 0, address}), 0, quiet)
	w.heard, w.writes = nil, 0
	return w
}

func (w *wire) Send(frames ...[]byte) int {
	w.writes++
	for _, frame := range frames {
		if w.bytes += len(frame); !w.discard {
			decoded, err := w.decoder.Decode(bytes.Clone(frame))
			if w.heard = append(w.heard, decoded); err != nil {
				w.Fatal(err)
			}
		}
	}
	return w.Backlog()
}

func (w *wire) Backlog() int {
	if w.deaf {
		return w.bytes
	}
	return 0
}

func (w *wire) Behind() time.Duration     { return w.unread }
func (w *wire) Pause()                    { w.paused = true }
func (w *wire) Resume()                   { w.paused = false }
func (w *wire) Close(socket.Code, string) { w.closed = true }

func (w *wire) say(frame protocol.Frame)  { w.Read(frame.AppendFrame(nil), w.now) }
func (w *wire) submit(txs ...protocol.Tx) { w.say(&protocol.Submit{Txs: txs}) }
func (w *wire) ask(txs ...protocol.Tx)    { w.say(&protocol.Submit{Receipts: true, Txs: txs}) }

func heard[F protocol.Frame](w *wire) (frames []F) {
	for _, frame := range w.heard {
		if wanted, ok := frame.(F); ok {
			frames = append(frames, wanted)
		}
	}
	return frames
}

func (w *wire) refused(code protocol.Code) (count int) {
	for _, frame := range heard[*protocol.Refusals](w) {
		for _, refusal := range frame.Items {
			if refusal.Code == code {
				count++
			}
		}
	}
	return count
}

// expectListed fails unless the frames listed so far begin with txs, one each.
func (r *rig) expectListed(txs ...protocol.Tx) {
	r.Helper()
	if !slices.EqualFunc(r.listed, txs, func(l listing, tx protocol.Tx) bool { return l.items[0].ID == r.ID(tx) }) {
		var nonces []uint64
		for _, l := range r.listed {
			nonces = append(nonces, l.items[0].Body.Tx().Nonce())
		}
		r.Fatalf("frames %v are listed", nonces)
	}
}
