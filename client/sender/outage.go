package sender

import "time"

// A call that all but f nodes refuse soon gives up its turn, or one silent liar could hold up the connection for good.
// But after an outage answers and relays take seconds, and a call that one node admitted would be ordered behind later
// ones. No liar can cause an outage. So in its aftermath a call keeps its turn for as long as any node may have it.

// aftermath is how long all clients replay their backlogs: the usual life of a call.
const aftermath = 10 * time.Second

// outage is the last time at which more than f nodes were down or behind.
type outage struct {
	served bool // there has been a time without one, so the client is not merely starting
	lasts  bool
	ended  time.Time
}

// noteOutage follows a change in what is known of the nodes.
func (s *Sender) noteOutage(now time.Time) {
	o, out := &s.outage, 0
	for _, l := range s.links {
		if !l.up || !l.head.Ready || l.turnedAway {
			out++
		}
	}
	if o.lasts {
		o.ended = now
	}
	many := out > s.genesis.F()
	o.lasts, o.served = many && o.served, o.served || !many
}

// keepers returns the nodes for whose sake an item keeps its turn after an outage: they had a copy, and did not refuse it.
// One that has kept a copy waiting stays among them, since its refusal may be of another copy.
func (s *Sender) keepers(it *item) set {
	f := it.flight
	if !f.keepsPlace() || !s.outage.lasts && f.created.Sub(s.outage.ended) > aftermath {
		return set{}
	}
	return it.takers.with(it.silent).with(it.delayers).with(it.unanswered())
}

// unanswered returns the nodes that have not refused the last copy on their present connection.
func (it *item) unanswered() set { return it.flight.carried.without(it.refusers) }
