package standin

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/protocol"
)

// frame is what a client sent at once: a bundle, or up to 1,024 transactions of format 1.
type frame struct {
	sent    protocol.Stamp
	client  int32 // numbered from 0 without gaps
	site    uint8
	spelled bool // it goes with its stubs
	forged  bool
	listed  bool // by the subject; under traffic's lock
	count   int  // of units
	calls   int
	bundle  bool
	digest  protocol.Hash
	clashes atomic.Bool // it, or a transaction in it, shares a short name with another
	data    []byte      // the references, and then the bodies
}

func (f *frame) form() form {
	switch {
	case f.spelled:
		return stubs
	case f.clashes.Load():
		return named
	}
	return short
}

// run is a frame, or one transaction of it.
type run struct {
	frame *frame
	place int // or whole
}

const whole = -1

func (r run) count() int {
	if r.place == whole {
		return r.frame.count
	}
	return 1
}

func (r run) calls() int {
	if r.place == whole {
		return r.frame.calls
	}
	return 1
}

func (r run) digest() *protocol.Hash {
	if r.place == whole {
		return &r.frame.digest
	}
	return (*protocol.Hash)(r.refs())
}

func (r run) key() key { return keyOf(r.count(), r.digest()) }

func (r run) refs() []byte { return r.frame.data[max(r.place, 0)*refSize:][:r.count()*refSize] }

func (r run) bodies() []byte {
	all := r.frame.data[r.frame.count*refSize:]
	if r.place == whole {
		return all
	}
	in := protocol.NewReader(all)
	for range r.place {
		in.Tx()
	}
	return in.Tx()
}

// runs yields all that a lane may list of a frame.
func (f *frame) runs(yield func(run) bool) {
	if !yield(run{f, whole}) || f.count == 1 {
		return
	}
	for place := 0; place < f.count && yield(run{f, place}); {
		place++
	}
}

// A real operator spells out the references of a connection's first transactions, within a ration.
const (
	probation    = 64
	spelledPerS  = 1 << 19
	spelledBurst = 1 << 18
	drySpell     = 4 * protocol.Second
)

// Fetch is a run that the subject listed only after a stand-in had supplied its bodies.
type Fetch struct {
	Count int // of units
	Asked time.Time
}

// traffic is the frames of the last few seconds. It is safe for concurrent use.
type traffic struct {
	names *names

	mu        sync.Mutex
	frames    []*frame // in the order of tapping
	forgotten int

	sentBy   []int // transactions, by client
	ration   *rate.Limiter
	dryUntil protocol.Stamp

	// awaited has the runs whose listing by the subject matters: forgeries, and what it was supplied with.
	awaited map[key]awaited
	fetched map[protocol.Ref]Fetch // by first reference

	doubts doubts
	// untapped has what the subject listed before the tap told of it, with the stamps.
	untapped map[key]protocol.Stamp
}

type awaited struct {
	run
	asked, supplied protocol.Stamp
}

func newTraffic() *traffic {
	return &traffic{
		names: newNames(), ration: rate.NewLimiter(spelledPerS, spelledBurst),
		awaited: map[key]awaited{}, fetched: map[protocol.Ref]Fetch{}, untapped: map[key]protocol.Stamp{},
	}
}

func (t *traffic) newClient() int32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sentBy = append(t.sentBy, 0)
	return int32(len(t.sentBy) - 1)
}

// add gives a frame to the stand-ins. They list a forgery only if the subject does, as a relay.
func (t *traffic) add(f *frame) {
	f.calls = f.count
	if bundle := protocol.Unit(f.data[f.count*refSize:]).Bundle(); len(bundle) >= protocol.BundleHeaderSize {
		f.bundle, f.calls = true, bundle.Header().CallCount()
	}
	if f.digest = digestOf(f.data[:f.count*refSize]); !f.forged {
		t.names.add(f)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := (run{f, whole}); f.forged {
		t.awaited[r.key()] = awaited{run: r}
		return
	}
	if t.sentBy[f.client] < probation && f.sent >= t.dryUntil {
		if f.spelled = t.ration.AllowN(time.Now(), f.count*stubSize); !f.spelled {
			t.dryUntil = f.sent + drySpell
		}
	}
	_, early := t.untapped[run{f, whole}.key()]
	if t.sentBy[f.client] += f.count; early || f.listed || !t.doubts.hold(f) {
		t.frames = append(t.frames, f)
	}
}

// since returns the frames from a number on, and the number of the next.
func (t *traffic) since(number int) (_ []*frame, next int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.frames[max(number-t.forgotten, 0):], t.forgotten + len(t.frames)
}

func (t *traffic) forget(horizon protocol.Stamp) {
	t.mu.Lock()
	maps.DeleteFunc(t.untapped, func(_ key, stamp protocol.Stamp) bool { return stamp < horizon })
	old := t.frames
	for ; len(t.frames) > 0 && t.frames[0].sent < horizon; t.frames, t.forgotten = t.frames[1:], t.forgotten+1 {
		for r := range t.frames[0].runs {
			delete(t.awaited, r.key())
		}
	}
	old = append(slices.Clip(old[:len(old)-len(t.frames)]), t.doubts.forget(horizon)...)
	t.mu.Unlock()
	for _, f := range old {
		t.names.remove(f)
	}
}

func (t *traffic) find(m mention) (r run, found bool) { return t.names.find(m) }

// supplied notes that the subject asked for the bodies of runs, and when it will have them.
func (t *traffic) supplied(runs []run, asked, arrival protocol.Stamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range runs {
		if earlier, again := t.awaited[r.key()]; !again || arrival < earlier.supplied {
			t.awaited[r.key()] = awaited{r, asked, arrival}
		}
	}
}

// listed takes an entry of the subject's lane, and returns its calls as far as those are known. The caller holds mu.
func (t *traffic) listed(stamp protocol.Stamp, m mention) (calls int) {
	if r, found := t.names.findListed(m, stamp); found {
		if r.frame.listed, calls = true, r.calls(); r.place == whole {
			t.frames = t.doubts.release(t.frames, r.frame, stamp)
		}
	} else {
		t.untapped[m.key], calls = stamp, m.count
	}
	a, ok := t.awaited[m.key]
	if !ok {
		return calls
	}
	delete(t.awaited, m.key)
	switch {
	case a.frame.forged:
		a.frame.sent = stamp
		t.names.add(a.frame)
		t.frames = append(t.frames, a.frame)
	case stamp >= a.supplied:
		t.fetched[protocol.Ref(a.refs())] = Fetch{m.count, a.asked.Time()}
	}
	return calls
}
