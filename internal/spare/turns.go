// Package spare gives the processors that trading leaves to work that can wait.
// journal/spare-cores.md has the measurements.
package spare

import (
	"context"
	"math"
	"sync"
	"time"

	"tidewater/protocol"
)

const (
	// reviewEvery is how often Turns asks for its share.
	reviewEvery = 100 * time.Millisecond
	// longestRest keeps a turn that hung from holding up the next for long.
	longestRest = time.Second
)

// Share returns how many cores some work may keep busy, given how many it has lately.
type Share func(used float64) (cores float64)

// Turns keeps one kind of work within its share. It runs as many turns at once as
// the share has cores, and rests after each for the fraction that the share lacks.
// Parties take turns, and so do the callers of each. A nil Turns holds nobody back.
type Turns struct {
	least, most int
	share       Share
	meter       func() (used func() time.Duration)

	mu      sync.Mutex
	cores   float64
	slots   int
	taken   int // slots at work or at rest
	waiting map[uint32][]chan struct{}
	parties []uint32 // those that wait, the next first

	working           int
	worked            time.Duration // between reviewed and counted
	reviewed, counted time.Time
}

// NewTurns returns Turns that run from least to most at once. Work that may hang needs a least above one.
func NewTurns(least, most int, share Share) *Turns {
	return &Turns{least: least, most: max(least, most), share: share, meter: meter, waiting: map[uint32][]chan struct{}{}}
}

// ErrStopping is the error of a wait whose context has ended.
var ErrStopping = protocol.Errorf(protocol.CodeBehind, "this node is stopping")

// Await waits for a party's turn, which should be of a few milliseconds. It fails only if ctx ends.
// A caller that has gone keeps its place, so that hanging up makes no room for more. Callers bound how many wait.
func (t *Turns) Await(ctx context.Context, party uint32) (end func(), _ error) {
	if t == nil {
		return func() {}, nil
	}
	return t.await(ctx, party, stopwatch)
}

func stopwatch() (used func() time.Duration) {
	began := time.Now()
	return func() time.Duration { return time.Since(began) }
}

func (t *Turns) await(ctx context.Context, party uint32, meter func() func() time.Duration) (end func(), _ error) {
	t.mu.Lock()
	if t.count(0); t.taken >= t.slots || len(t.parties) > 0 {
		granted := make(chan struct{})
		if len(t.waiting[party]) == 0 {
			t.parties = append(t.parties, party)
		}
		t.waiting[party] = append(t.waiting[party], granted)
		t.grant()
		t.mu.Unlock()
		if <-granted; ctx.Err() != nil {
			t.free()
			return nil, ErrStopping
		}
		t.mu.Lock()
	} else {
		t.taken++
	}
	defer t.mu.Unlock()
	began, used := t.count(1), meter()
	return func() { t.end(began, used()) }, nil
}

// Do runs work in a party's turn, unless ctx ends first. It counts only the processor time that
// work takes, since on a full machine most of a turn is spent waiting for one.
func (t *Turns) Do(ctx context.Context, party uint32, work func() error) error {
	end, err := t.awaitHere(ctx, party)
	if err != nil {
		return err
	}
	defer end()
	return work()
}

// awaitHere is Await for a turn that this goroutine works and ends.
func (t *Turns) awaitHere(ctx context.Context, party uint32) (end func(), _ error) {
	if t == nil {
		return func() {}, nil
	}
	return t.await(ctx, party, t.meter)
}

func (t *Turns) end(began time.Time, used time.Duration) {
	t.mu.Lock()
	worked := t.count(-1).Sub(began)
	rest := time.Duration(float64(used)*float64(t.slots)/t.cores) - worked
	fraction := t.cores < float64(t.slots)
	t.mu.Unlock()
	if fraction && rest > 0 {
		time.AfterFunc(min(rest, longestRest), t.free)
	} else {
		t.free()
	}
}

// count notes that more are working, and reviews the share if that is due. It returns the time.
func (t *Turns) count(more int) time.Time {
	now := time.Now()
	t.worked += time.Duration(t.working) * now.Sub(t.counted)
	t.working, t.counted = t.working+more, now
	if since := now.Sub(t.reviewed); since >= reviewEvery {
		t.cores = min(t.share(float64(t.worked)/float64(since)), float64(t.most))
		t.slots, t.worked, t.reviewed = max(t.least, int(math.Ceil(t.cores))), 0, now
	}
	return now
}

func (t *Turns) free() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.taken--
	t.grant()
}

func (t *Turns) grant() {
	for ; t.taken < t.slots && len(t.parties) > 0; t.taken++ {
		party := t.parties[0]
		line := t.waiting[party]
		if close(line[0]); len(line) == 1 {
			delete(t.waiting, party)
			t.parties = t.parties[1:]
		} else {
			t.waiting[party], t.parties = line[1:], append(t.parties[1:], party)
		}
	}
}
