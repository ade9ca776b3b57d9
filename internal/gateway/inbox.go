package gateway

import (
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/protocol"
)

// lookup asks for the receipt of an ID that may be final already.
type lookup struct {
	id protocol.ID
	// hint is where the backend says that it is, or NoPosition.
	hint uint64
	// orElse is the refusal to send if there is no receipt, or zero for none.
	orElse protocol.Code
}

// mail is what a client has yet to be told.
type mail struct {
	positions []uint64 // whose receipts it is owed
	lookups   []lookup
	prompt    []lookup // for what came just too late; these go before the other lookups
	refusals  []protocol.Refusal
	errors    []*protocol.Error
	follow    *protocol.Follow
	// farewell, once set, is the last thing that the client hears.
	farewell *protocol.Error
}

func (m *mail) bytes() int {
	return 8*len(m.positions) + 48*(len(m.lookups)+len(m.prompt)) + 33*len(m.refusals) + 256*len(m.errors)
}

var errSlowClient = protocol.Errorf(protocol.CodeLimit, "the client reads its answers too slowly")

// inbox passes mail to the goroutine that answers one client. Posting never blocks.
type inbox struct {
	wake   chan struct{}
	closed atomic.Bool

	mu   sync.Mutex
	mail mail

	// These belong to the watch table, under its lock.
	watches int
	matched []uint64
}

func newInbox() *inbox { return &inbox{wake: make(chan struct{}, 1)} }

func (b *inbox) post(m mail) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed.Load() {
		return
	}
	b.mail.positions = append(b.mail.positions, m.positions...)
	b.mail.lookups = append(b.mail.lookups, m.lookups...)
	b.mail.prompt = append(b.mail.prompt, m.prompt...)
	b.mail.refusals = append(b.mail.refusals, m.refusals...)
	b.mail.errors = append(b.mail.errors, m.errors...)
	if m.follow != nil {
		b.mail.follow = m.follow
	}
	b.mail.farewell = m.farewell
	if b.mail.bytes() > maxInboxBytes {
		b.mail = mail{farewell: errSlowClient}
	}
	b.closed.Store(b.mail.farewell != nil)
	b.signal()
}

func (b *inbox) signal() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// take empties the inbox, but for the lookups that must wait for another turn.
func (b *inbox) take() mail {
	b.mu.Lock()
	defer b.mu.Unlock()
	m := b.mail
	b.mail = mail{}
	first := min(len(m.prompt), lookupsPerTurn)
	rest := min(len(m.lookups), lookupsPerTurn-first)
	if first < len(m.prompt) || rest < len(m.lookups) {
		b.mail.prompt, b.mail.lookups = m.prompt[first:], m.lookups[rest:]
		b.signal()
	}
	m.prompt, m.lookups = nil, slices.Concat(m.prompt[:first], m.lookups[:rest])
	return m
}

// close makes the inbox ignore further mail, and lets the sweep end its watches.
func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed.Store(true)
	b.mail = mail{}
}
