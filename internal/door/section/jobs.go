package section

import (
	"context"
	"math"
	"sync"

	"tidewater/internal/spare"
	"tidewater/protocol"
)

// maxJobs bounds the unfinished work that callers have asked for, and maxPartyJobs that of one address.
const maxJobs, maxPartyJobs = 1024, 64

// ownParty stands for the node itself, whose work no crowd of callers keeps out.
const ownParty = math.MaxUint32

var (
	errManyJobs = protocol.Errorf(protocol.CodeLimit, "this node works on at most %d sections at once, and %d for one address", maxJobs, maxPartyJobs)
	errNotYet   = protocol.Errorf(protocol.CodeTimeout, "the section is not ready yet")
)

// job is work whose result all who want it share. It goes on if they leave, so that asking again gains.
type job[V any] struct {
	done  chan struct{}
	value V
	err   error
}

func finished[V any](value V, err error) *job[V] {
	j := &job[V]{make(chan struct{}), value, err}
	close(j.done)
	return j
}

func (j *job[V]) ended() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

func (j *job[V]) failed() bool { return j.ended() && j.err != nil }

// await gives a result that is ready even if ctx has ended.
func (j *job[V]) await(ctx context.Context) (none V, _ error) {
	select {
	case <-j.done:
	case <-ctx.Done():
	}
	if !j.ended() {
		return none, errNotYet
	}
	return j.value, j.err
}

// jobs runs a Keeper's goroutines.
type jobs struct {
	life    context.Context //nolint:containedctx // It ends the work that any call may start.
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	open    int
	byParty map[uint32]int
}

// start runs work, and counts it against nobody's limit.
func start[V any](js *jobs, work func(context.Context) (V, error)) *job[V] {
	js.mu.Lock()
	defer js.mu.Unlock()
	j := &job[V]{done: make(chan struct{})}
	if js.life.Err() != nil {
		return finished(j.value, spare.ErrStopping)
	}
	js.running.Go(func() {
		defer close(j.done)
		j.value, j.err = work(js.life)
	})
	return j
}

// startFor is start for a caller's address.
func startFor[V any](js *jobs, party uint32, work func(context.Context) (V, error)) *job[V] {
	if !js.count(party, 1) {
		return finished(*new(V), errManyJobs)
	}
	return start(js, func(ctx context.Context) (V, error) {
		defer js.count(party, -1)
		return work(ctx)
	})
}

// count reports whether the limits allow the change.
func (js *jobs) count(party uint32, change int) bool {
	js.mu.Lock()
	defer js.mu.Unlock()
	if change > 0 && js.open >= maxJobs && party != ownParty || js.byParty[party]+change > maxPartyJobs {
		return false
	}
	if js.byParty == nil {
		js.byParty = map[uint32]int{}
	}
	js.open += change
	if js.byParty[party] += change; js.byParty[party] == 0 {
		delete(js.byParty, party)
	}
	return true
}

func (js *jobs) end() {
	js.mu.Lock()
	js.stop()
	js.mu.Unlock()
	js.running.Wait()
}

// memo remembers the latest jobs.
type memo[K comparable, V any] struct {
	mu           sync.Mutex
	newer, older map[K]*job[V]
}

// get returns a key's job. It begins one if there is none, or the last has failed.
func (m *memo[K, V]) get(key K, begin func() *job[V]) *job[V] {
	m.mu.Lock()
	defer m.mu.Unlock()
	j := m.newer[key]
	if j == nil {
		j = m.older[key]
	}
	if j == nil || j.failed() {
		if j = begin(); j.failed() {
			return j
		}
	}
	if m.newer == nil || len(m.newer) == memoSize {
		m.newer, m.older = map[K]*job[V]{}, m.newer
	}
	m.newer[key] = j
	return j
}
