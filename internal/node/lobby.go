package node

import (
	"context"
	"sync"

	"tidewater/internal/net/peer"
)

const (
	// lobbyBytes bounds what one link may leave in the lobby, at visitCost more than each message's size.
	lobbyBytes = 64 << 10
	visitCost  = 256
)

// lobby holds what peers say before the replica is open. A link that waited
// instead would hold up the clock's probes behind it.
type lobby struct {
	opened chan struct{}

	mutex   sync.Mutex
	emptied bool
	waiting []func()
	bytes   [][peer.Classes]int // by operator
}

func newLobby(operators int) *lobby {
	return &lobby{opened: make(chan struct{}), bytes: make([][peer.Classes]int, operators)}
}

// enter has deliver called once the lobby is open, after those of the same link that
// came before. It waits if that link has no room, and gives up if ctx ends.
func (l *lobby) enter(ctx context.Context, from int, class peer.Class, size int, deliver func()) {
	select {
	case <-l.opened:
		deliver()
		return
	default:
	}
	if l.seat(from, class, size, deliver) {
		return
	}
	select {
	case <-l.opened:
		deliver()
	case <-ctx.Done():
	}
}

func (l *lobby) seat(from int, class peer.Class, size int, deliver func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bytes[from][class] += size + visitCost; l.emptied || l.bytes[from][class] > lobbyBytes {
		return false
	}
	l.waiting = append(l.waiting, deliver)
	return true
}

// open delivers what has waited, and lets all that follows through.
func (l *lobby) open() {
	l.mutex.Lock()
	waiting := l.waiting
	l.waiting, l.emptied = nil, true
	l.mutex.Unlock()
	for _, deliver := range waiting {
		deliver()
	}
	close(l.opened)
}
