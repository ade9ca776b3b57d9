package sender

import (
	"time"

	"tidewater/protocol"
)

// Node is what a Sender knows of one node. Nothing in it is proven.
type Node struct {
	// Up says that it has a connection, which was made at Since.
	Up    bool
	Since time.Time
	// RoundTrip is about the shortest recent round trip, and LastTrip the latest.
	RoundTrip, LastTrip time.Duration
	// Head is its last heartbeat, which came at Heard and was asked for at Asked.
	Head         protocol.Head
	Heard, Asked time.Time
	// Patience is how long it was given to answer the last probe.
	Patience time.Duration
	// Counts says that it confirms what it has read, as nodes after 0.6.0 do.
	Counts bool
	// Refusals counts those that it has sent.
	Refusals int
	// Source marks the node that is asked for receipts, and Censor one that was caught picking on some transactions.
	Source, Censor bool
}

// Node describes a node.
func (s *Sender) Node(node int) Node {
	l := s.links[node]
	return Node{
		Up: l.up, Since: l.intact, RoundTrip: l.roundTrip, LastTrip: l.lastTrip, Head: l.head, Heard: l.heard, Asked: l.asked,
		Patience: l.patience, Counts: l.tallies.counts, Refusals: l.refusals, Source: l == s.source, Censor: l.strikes > censorDoublings,
	}
}

// Healthy reports whether a node is connected, ready, in step with the others and not avoided.
func (s *Sender) Healthy(node int, now time.Time) bool { return s.links[node].healthy(now, s.view) }

// FeedSize returns a size that the feed has surely reached, or the largest that a relay claims.
func (s *Sender) FeedSize() uint64 { return s.view.size }

// FeedTime returns such an agreed time.
func (s *Sender) FeedTime() protocol.Stamp { return s.view.time }

// SetBias has a node rank as if its round trip were so much longer. A random
// bias of up to MaxBias spreads clients over the nodes that are about equally near.
func (s *Sender) SetBias(node int, bias time.Duration) { s.links[node].bias = bias }
