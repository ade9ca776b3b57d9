package desk

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/seam"
	"tidewater/protocol"
)

// places bounds the long HTTP answers being sent, which is what takes memory. When all are
// taken, a newcomer ousts a slow reader, or a caller whose address has more than its share.
type places struct {
	limit int
	what  string
	// turns, unless nil, is held by an answer whenever it is not waiting for its reader.
	turns *turns

	mu    sync.Mutex
	taken []*place
}

// place is the writer of one answer.
type place struct {
	http.ResponseWriter
	places  *places
	address uint32
	ctx     context.Context //nolint:containedctx // Write has no other way to get it.
	oust    context.CancelFunc
	turn    turn

	// These are under the lock.
	waited  time.Duration
	writing time.Time // zero between writes
}

func (p *places) guard(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own := &place{ResponseWriter: w, places: p, address: seam.AddressOf(r)}
		own.ctx, own.oust = context.WithCancel(r.Context())
		defer own.oust()
		if !p.enter(own) {
			answer.Error(w, protocol.Errorf(protocol.CodeLimit, "this node sends at most %d %s at once", p.limit, p.what))
			return
		}
		defer p.leave(own)
		defer own.rest()
		handler.ServeHTTP(own, r.WithContext(own.ctx))
	})
}

func (p *places) enter(newcomer *place) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.taken) >= p.limit {
		held := map[uint32]int{}
		for _, other := range p.taken {
			held[other.address]++
		}
		at := slices.IndexFunc(p.taken, func(other *place) bool {
			return held[other.address] > held[newcomer.address]+1 || held[other.address] >= held[newcomer.address] && other.slow()
		})
		if at < 0 {
			return false
		}
		p.taken[at].oust()
		_ = http.NewResponseController(p.taken[at].ResponseWriter).SetWriteDeadline(time.Now()) // if it fails, the write has one already
		p.taken = slices.Delete(p.taken, at, at+1)
	}
	p.taken = append(p.taken, newcomer)
	return true
}

func (p *places) leave(own *place) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken = slices.DeleteFunc(p.taken, func(other *place) bool { return other == own })
}

func (p *place) slow() bool {
	return p.waited > slowReader || !p.writing.IsZero() && p.waited+time.Since(p.writing) > slowReader
}

func (p *place) rest() {
	if p.turn.turns != nil {
		p.turn.end()
		p.turn = turn{}
	}
}

// Write gives each write its own deadline.
func (p *place) Write(b []byte) (n int, err error) {
	p.rest()
	p.places.mu.Lock()
	if p.writing, err = time.Now(), p.ctx.Err(); err == nil {
		err = http.NewResponseController(p.ResponseWriter).SetWriteDeadline(p.writing.Add(answer.Timeout))
	}
	p.places.mu.Unlock()
	if err == nil {
		n, err = p.ResponseWriter.Write(b)
	}
	p.places.mu.Lock()
	p.waited, p.writing = p.waited+time.Since(p.writing), time.Time{}
	p.places.mu.Unlock()
	if err == nil && p.places.turns != nil {
		p.turn, err = p.places.turns.await(p.ctx, p.address)
	}
	return n, err
}
