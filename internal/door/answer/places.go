package answer

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// SlowReader is how long an answer may have waited for its reader, in all, and still keep its place from a newcomer.
const SlowReader = time.Second

// Places bounds the long HTTP answers being sent, which is what takes memory. When all are
// taken, a newcomer ousts a slow reader, or a caller whose address has more than its share.
type Places struct {
	Limit int
	// What names the answers, in the plural.
	What string
	// Permit, unless nil, waits for leave to work, which an answer holds whenever it is not waiting for its reader.
	Permit func(ctx context.Context, address uint32) (end func(), _ error)
	// Relayed says that answers come from another process. One that has yet to begin then counts as slow, so
	// the call that has waited longest makes room, and prompt ones always get through.
	Relayed bool

	mu    sync.Mutex
	taken []*place
	aside int
}

const (
	// asidePerPlace bounds the calls that wait with no place.
	asidePerPlace = 8
	// shortBytes is the most that an answer may hold with no place.
	shortBytes = 4 << 10
)

// place is the writer of one answer.
type place struct {
	http.ResponseWriter
	places    *Places
	address   uint32
	ctx       context.Context //nolint:containedctx // Write has no other way to get it.
	oust      context.CancelFunc
	endPermit func()

	// These are under the lock.
	waited        time.Duration
	writing       time.Time // zero between writes
	begun, ousted bool
}

// Guard gives each call a place, or refuses it.
func (p *Places) Guard(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own := &place{ResponseWriter: w, places: p, address: deskapi.AddressOf(r)}
		own.ctx, own.oust = context.WithCancel(r.Context())
		defer own.oust()
		if !p.enter(own) {
			Error(w, p.full())
			return
		}
		defer p.leave(own)
		defer own.rest()
		if handler.ServeHTTP(own, r.WithContext(own.ctx)); !own.begin() {
			Error(w, p.full())
		}
	})
}

// GuardLong is for a call that may wait, or have little to say. It takes a place only to send over shortBytes.
func (p *Places) GuardLong(call Call) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := call(r)
		text, binary := body.(Binary)
		if err == nil && !binary {
			text, err = json.Marshal(body)
		}
		if err != nil {
			Error(w, err)
			return
		}
		var send http.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if binary {
				sendBinary(w, text)
			} else {
				sendJSON(w, http.StatusOK, text)
			}
		})
		if len(text) > shortBytes {
			send = p.Guard(send)
		}
		send.ServeHTTP(w, r)
	})
}

func (p *Places) full() error {
	return protocol.Errorf(protocol.CodeLimit, "this node sends at most %d %s at once", p.Limit, p.What)
}

// Aside frees the place of an answer that has not begun, while it waits for something other than its reader. If many do so
// already, it keeps its place but counts as slow. It fails if no place is left afterwards, and then only an error may be sent.
func Aside(w http.ResponseWriter, wait func()) error {
	own, guarded := w.(*place)
	if !guarded {
		wait()
		return nil
	}
	p := own.places
	own.rest()
	if p.countAside(1) > asidePerPlace*p.Limit {
		p.countAside(-1)
		own.setWaited(Timeout)
		wait()
		own.setWaited(0)
		if own.ctx.Err() != nil {
			return p.full()
		}
		return nil
	}
	defer p.countAside(-1)
	p.leave(own)
	if wait(); !p.enter(own) {
		return p.full()
	}
	return nil
}

func (p *Places) countAside(change int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.aside += change
	return p.aside
}

// Linger gives a place to a call whose caller may have gone, and so counts as slow. ousted is closed once it has no place.
func (p *Places) Linger(w http.ResponseWriter, r *http.Request) (ousted <-chan struct{}, leave func()) {
	own := &place{ResponseWriter: w, places: p, address: deskapi.AddressOf(r), waited: Timeout, begun: true}
	if own.ctx, own.oust = context.WithCancel(context.WithoutCancel(r.Context())); !p.enter(own) {
		own.oust()
	}
	return own.ctx.Done(), func() { p.leave(own) }
}

func (p *Places) enter(newcomer *place) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.taken) >= p.Limit {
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
		p.taken[at].ousted = true
		if p.taken[at].oust(); p.taken[at].begun {
			_ = http.NewResponseController(p.taken[at].ResponseWriter).SetWriteDeadline(time.Now()) // if it fails, the write has one already
		}
		p.taken = slices.Delete(p.taken, at, at+1)
	}
	p.taken = append(p.taken, newcomer)
	return true
}

func (p *Places) leave(own *place) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken = slices.DeleteFunc(p.taken, func(other *place) bool { return other == own })
}

func (p *place) setWaited(waited time.Duration) {
	p.places.mu.Lock()
	defer p.places.mu.Unlock()
	p.waited = waited
}

func (p *place) slow() bool {
	return p.places.Relayed && !p.begun || p.waited > SlowReader || !p.writing.IsZero() && p.waited+time.Since(p.writing) > SlowReader
}

func (p *place) rest() {
	if p.endPermit != nil {
		p.endPermit()
		p.endPermit = nil
	}
}

// begin reports whether the answer has begun or may. One that was ousted before that gets a refusal instead.
func (p *place) begin() bool {
	p.places.mu.Lock()
	defer p.places.mu.Unlock()
	p.begun = p.begun || !p.ousted
	return p.begun
}

func (p *place) WriteHeader(status int) {
	if p.begin() {
		p.ResponseWriter.WriteHeader(status)
	}
}

// Write gives each write its own deadline.
func (p *place) Write(b []byte) (n int, err error) {
	p.rest()
	p.begin()
	p.places.mu.Lock()
	if p.writing, err = time.Now(), p.ctx.Err(); err == nil {
		_ = http.NewResponseController(p.ResponseWriter).SetWriteDeadline(p.writing.Add(Timeout))
	}
	p.places.mu.Unlock()
	if err == nil {
		n, err = p.ResponseWriter.Write(b)
	}
	p.places.mu.Lock()
	p.waited, p.writing = p.waited+time.Since(p.writing), time.Time{}
	p.places.mu.Unlock()
	if err == nil {
		err = p.nextPermit()
	}
	return n, err
}

// nextPermit lets other answers work, and waits for leave to go on.
func (p *place) nextPermit() (err error) {
	p.rest()
	if err = p.ctx.Err(); err == nil && p.places.Permit != nil {
		p.endPermit, err = p.places.Permit(p.ctx, p.address)
	}
	return err
}
