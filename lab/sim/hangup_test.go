package sim

import (
	"testing"

	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
)

// The operators are only told of the links. Messages still arrive, so no other sign can depose the leader.
func TestALeaderIsBlamedOnlyWhenItsUrgentAndLaneConnectionsHaveBothEnded(t *testing.T) {
	t.Parallel()
	type change struct {
		tell  func(*replica.Replica, int, peer.Class) replica.Event
		class peer.Class
	}
	ends, returns := (*replica.Replica).Disconnected, (*replica.Replica).Connected
	for _, c := range []struct {
		name    string
		changes []change
		deposed bool
	}{
		{"urgent alone", []change{{ends, peer.Urgent}}, false},
		{"lane alone", []change{{ends, peer.Lane}}, false},
		{"urgent and bulk", []change{{ends, peer.Urgent}, {ends, peer.Bulk}}, false},
		{"bulk and lane", []change{{ends, peer.Bulk}, {ends, peer.Lane}}, false},
		{"lane after urgent is back", []change{{ends, peer.Urgent}, {returns, peer.Urgent}, {ends, peer.Lane}}, false},
		{"urgent after lane is back", []change{{ends, peer.Lane}, {returns, peer.Lane}, {ends, peer.Urgent}}, false},
		{"urgent and then lane", []change{{ends, peer.Urgent}, {ends, peer.Lane}}, true},
		{"lane and then urgent", []change{{ends, peer.Lane}, {ends, peer.Urgent}}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			direct(t, story(6*second), func(w *world) {
				w.runUntil(3 * second)
				leader := w.status(0).Consensus.Leader
				tellOthers := func(news change) {
					for _, m := range w.machines {
						if m.operator != leader {
							m.process.post(news.tell(m.process.replica, leader, news.class))
						}
					}
				}
				for _, news := range c.changes {
					tellOthers(news)
					w.runUntil(w.now + 500*ms)
				}
				for _, m := range w.machines {
					if deposed := w.status(m.index).Consensus.Leader != leader; deposed != c.deposed {
						t.Errorf("%v has left the leader: %t, want %t", m, deposed, c.deposed)
					}
				}
				for class := range peer.Class(peer.Classes) {
					tellOthers(change{returns, class})
				}
			})
		})
	}
}
