package node

import (
	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/answer"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/reports"
	"tidewater/internal/follower/remote"
	"tidewater/internal/recency"
	"tidewater/protocol"
)

// Outbox stands between the node and one client, in tests of clients.
type Outbox interface {
	door.Outbox
	// Delivers reports whether to send the receipt of id. Any goroutine may call it.
	Delivers(id protocol.ID) bool
}

// openDoor makes the desk, and the door in the same process. If that door is
// off, it is not attached to the desk, and its metrics stay at zero.
func (n *node) openDoor() {
	others := remote.New(n.Genesis, n.otherDoors)
	inner := desk.Config{Genesis: n.Genesis, Backend: backend{n}, Archive: n.archive, Logger: n.Logger, Metrics: n.metrics.registry,
		Memory: n.Memory, Admission: admit.Config{Reserved: n.ReservedRates, Passes: n.passes.book, Agree: n.agree},
		Aside:      func(work func()) { go work() },
		Incomplete: n.incomplete, Status: func() any { return n.summary() },
		Change: answer.Call(n.postChange), Corroborate: others.Statements, Clocks: recency.Nodes{Sources: others.Clocks},
		Sections:      others.Sections(false),
		LeastPosition: (&oldestWindow{node: n}).leastPosition,
		Exports:       (&reports.Handler{Reports: n.reports, Archive: n.archive, Bucket: n.bucket, Logger: n.Logger}).Exports()}
	outer := door.Config{Genesis: n.Genesis, TLS: n.TLS, TrustedProxies: n.TrustedProxies, Memory: n.Memory, Logger: n.Logger, Metrics: n.metrics.registry,
		URL: clientURL(n.Genesis, n.self)}
	if n.Outbox != nil {
		inner.Delivers, outer.Outbox = n.Outbox().Delivers, func() door.Outbox { return n.Outbox() }
	}
	if n.bucket != nil {
		inner.Bucket = n.bucket
	}
	n.desk = desk.New(inner)
	outer.Calls = n.desk.Handler()
	n.door = door.New(outer)
	if n.ClientListen != "" {
		door.Beside(n.door, n.desk.Attach)
	}
}

func clientURL(g *protocol.Genesis, operator int) func() string {
	return func() string { return g.Latest().Operators[operator].ClientURL }
}
