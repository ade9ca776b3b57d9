package node

import (
	"context"
	"fmt"
	"net"
)

// listeners opens several listeners, and keeps the first failure.
type listeners struct {
	open []net.Listener
	err  error
}

// add returns nil for an empty address, and after any failure.
func (l *listeners) add(ctx context.Context, purpose, address string) net.Listener {
	if address == "" || l.err != nil {
		return nil
	}
	listener, err := listen(ctx, purpose, address)
	if l.err = err; err == nil {
		l.open = append(l.open, listener)
	}
	return listener
}

func (l *listeners) close() {
	for _, listener := range l.open {
		listener.Close()
	}
}

// tryPorts fails if the node cannot listen at all its addresses. It closes them
// again, so that while the node reads its disk, callers are refused at once and
// go elsewhere.
func (n *node) tryPorts(ctx context.Context) error {
	var trial listeners
	defer trial.close()
	trial.add(ctx, "peers", n.PeerListen)
	trial.add(ctx, "clients", n.ClientListen)
	trial.add(ctx, "doors", n.DoorListen)
	trial.add(ctx, "monitoring", n.AdminListen)
	return trial.err
}

func listen(ctx context.Context, purpose, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for %s: %w", purpose, err)
	}
	return listener, nil
}
