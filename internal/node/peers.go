package node

import (
	"context"
	"fmt"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/net/clock"
	"tidewater/internal/net/mutual"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
)

// handle takes a peer's message. It runs on the link's own goroutine, so each
// peer's hashing and signature checks run in parallel.
func (n *node) handle(ctx context.Context, from int, class peer.Class, message []byte) {
	var err error
	switch {
	case len(message) > 0 && class == peer.Lane && (message[0] == replica.TagIssuers || message[0] == replica.TagPass || message[0] == replica.TagWantPass):
		err = n.passes.hear(from, message)
	case len(message) > 0 && message[0] >= mutual.FirstOptional && replica.ClassOf(message[0]) != peer.Urgent: // of a later release
	case len(message) == 0 || replica.ClassOf(message[0]) != class:
		err = fmt.Errorf("a message does not belong on the %v link", class)
	case message[0] == replica.TagClock:
		var reply []byte
		if reply, err = n.clock.Handle(from, message[1:]); reply != nil {
			n.probe(from, reply)
		}
	case message[0] == replica.TagLevel:
	case message[0] == replica.TagWish:
		err = n.poll.Hear(time.Since(n.began), from, message[1:])
	case message[0] == replica.TagReports:
		n.lobby.enter(ctx, from, class, len(message), func() { n.complain(from, n.exchange.Handle(from, message[1:])) })
	default:
		n.lobby.enter(ctx, from, class, len(message), func() {
			postTo(ctx, n.eventsOf(class), n.links.admit(ctx, from, class, len(message), func() replica.Event {
				event, err := n.replica.Decode(from, message)
				if n.complain(from, err); class == peer.Lane {
					peer.Recycle(message)
				}
				return event
			}))
		})
	}
	n.complain(from, err)
}

func (n *node) eventsOf(class peer.Class) chan replica.Event {
	if class == peer.Lane {
		return n.laneEvents
	}
	return n.events
}

func (n *node) complain(from int, err error) {
	if err != nil {
		n.metrics.badMessages.Inc()
		n.complaints.Do(func() { n.Logger.Warn("a peer sent a bad message", "operator", from, "error", err) })
	}
}

func (n *node) connected(ctx context.Context, operator int, class peer.Class) {
	if class == peer.Urgent {
		n.probe(operator, n.clock.Ping())
	}
	if class == peer.Lane {
		env{n}.Send(operator, class, n.passes.ownList())
		n.passes.book.Forgot(operator)
	}
	n.lobby.enter(ctx, operator, class, 0, func() { postTo(ctx, n.eventsOf(class), n.replica.Connected(operator, class)) })
}

func (n *node) disconnected(ctx context.Context, operator int, class peer.Class) {
	n.lobby.enter(ctx, operator, class, 0, func() { postTo(ctx, n.eventsOf(class), n.replica.Disconnected(operator, class)) })
}

func (n *node) probe(to int, message []byte) {
	env{n}.Send(to, peer.Urgent, append([]byte{replica.TagClock}, message...))
}

func (n *node) agree(wish admit.Wish) admit.Wish {
	return Agree(n.poll, time.Since(n.began), n.clock, wish, n.mesh.Broadcast)
}

// Agree shares a node's wish, and returns the one that all apply.
func Agree(poll *admit.Poll, since time.Duration, own *clock.Clock, wish admit.Wish, broadcast func(peer.Class, []byte)) admit.Wish {
	agreed, message := poll.Agree(since, own.Now(), wish)
	if message != nil {
		broadcast(peer.Urgent, append([]byte{replica.TagWish}, message...))
	}
	return agreed
}
