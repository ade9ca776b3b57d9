package door

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// never is the time of the oldest of no frames.
const never = time.Duration(math.MaxInt64)

// frame is a client's frame on its way to the desk, or news of its stream.
type frame struct {
	stream  *Stream
	read    time.Duration
	number  uint64 // among its stream's frames of the kinds that submit
	weight  int64
	charged class        // which class its weight counts in
	kind    deskapi.Kind // zero if it has a failure or a pass
	flags   deskapi.Flags

	id          protocol.ID // of a bundle, once name has been called
	bundled     bool
	passed      bool   // some of it has passed its check
	amount             // of a Submit
	count, size int    // of its units
	first       int    // of them, among its batch's items
	txs         []byte // once it is in a batch
	ids         []protocol.ID
	from        uint64
	strand      protocol.Strand
	failure     *protocol.Error
	pass        *protocol.Pass // that it shows
}

// name returns a bundle's ID. Few frames need it as they are read, and the checkers hash many for less.
func (f *frame) name(submit protocol.PackedSubmit) *protocol.ID {
	if !f.id.InBundle() {
		f.id = submit.Bundle.Header().ID()
	}
	return &f.id
}

// tray holds what one loop has read since the last cut. Its lock is shared with nothing but the cut.
type tray struct {
	count, bytes, received, sifted, shed, uncredited atomic.Uint64 // for the metrics
	first                                            atomic.Int64  // one more than when the oldest frame was read, or zero

	mu     sync.Mutex
	filled load
	spare  load // belongs to the cut
}

type load struct {
	frames []frame
	txs    []byte // of them all, in turn
}

// loads is what a cut has taken from the trays.
type loads []load

// checks also starts to fetch the frames' streams.
func (all loads) checks() (sum int) {
	for _, l := range all {
		prefetch.List(l.frames)
		for i := range l.frames {
			l.frames[i].stream.expect()
			sum += l.frames[i].checks
		}
	}
	return sum
}

// next takes the frame that was read first, or returns nil. So the desk seldom has to sort a batch.
func (all loads) next() *frame {
	var first *load
	for i := range all {
		if l := &all[i]; len(l.frames) > 0 && (first == nil || l.frames[0].read < first.frames[0].read) {
			first = l
		}
	}
	if first == nil {
		return nil
	}
	f := &first.frames[0]
	f.txs, first.txs, first.frames = first.txs[:f.size], first.txs[f.size:], first.frames[1:]
	return f
}

// put copies a frame, and reports whether the tray was empty.
func (t *tray) put(f *frame, txs []byte) (first bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f.size, first = len(txs), len(t.filled.frames) == 0
	t.filled.frames, t.filled.txs = append(t.filled.frames, *f), append(t.filled.txs, txs...)
	prefetch.Room(t.filled.frames, 2)
	prefetch.Room(t.filled.txs, 512)
	if f.read < t.oldest() {
		t.first.Store(int64(f.read) + 1)
	}
	return first
}

func (t *tray) oldest() time.Duration {
	if first := t.first.Load(); first != 0 {
		return time.Duration(first - 1)
	}
	return never
}

// take empties the tray. What it returns is good until recycle.
func (t *tray) take() load {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.filled, t.spare = t.spare, t.filled
	t.first.Store(0)
	return t.spare
}

func (t *tray) recycle() {
	clear(t.spare.frames)
	if t.spare = (load{t.spare.frames[:0], t.spare.txs[:0]}); cap(t.spare.txs) > keptBytes {
		t.spare = load{}
	}
}
