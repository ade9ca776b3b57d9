package liar

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/lab/record"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

func TestASearchedChainLeadsFromTheThiefBackToTheVictim(t *testing.T) {
	const every = 50 * time.Millisecond
	w := newLiar(t, workload.Fault{Kind: workload.Censor}).w
	for _, liars := range [][]int{{17}, {2, 5, 8, 14, 17}, {7, 8, 9, 10, 11}} {
		for _, site := range []int{0, 4, 5} {
			s := newChainSearch(w, liars, site)
			links, lead := s.best(every)
			t.Logf("liars %v, victim in %s: %d links overturn %v", liars, w.Sites[site].Name, len(links), lead)
			if len(links) == 0 {
				t.Fatal("no chain")
			}
			cycle := slices.Concat([]arrivals{s.victim.later(lead + every)}, links, []arrivals{s.victim})
			for k, link := range cycle[1:] {
				if !s.blocks(cycle[k], link, lead/time.Duration(len(liars))) {
					t.Errorf("edge %d is weaker than the victim's", k)
				}
				for _, from := range s.honest {
					if slices.ContainsFunc(s.honest, func(to int) bool { return link[to] > link[from]+s.relay[from][to] }) {
						t.Errorf("a relay from %d would undo link %d", from, k)
					}
				}
			}
		}
	}
}

func TestShadowsAgreeWithoutTalking(t *testing.T) {
	liar := newLiar(t, workload.Fault{Kind: workload.LieFrontrun, Shadow: true, RacesPerS: 1e9, React: workload.Range[workload.Millis]{2, 60}})
	honest := New(Config{Scene: liar.Scene, Self: 0})
	if len(honest.lies) > 0 {
		t.Fatal("a shadow makes its operator lie")
	}
	victim := liar.take(liar.Scene.MakerAccount(0, 0), 1, protocol.StampOf(time.Now()))
	other := liar.trade(filler, 1)
	var thieves []protocol.Ref
	var leads []time.Duration
	for _, l := range []*Liar{liar, honest} {
		s := l.shadows[0]
		s.see(pool.NewRun([]*pool.Tx{{Body: other.Body, Ref: other.Ref}, {Body: victim.Body, Ref: victim.Ref}}), protocol.StampOf(time.Now()))
		if len(s.sighted) != 1 {
			t.Fatalf("%d races", len(s.sighted))
		}
		m := s.answer(record.Race{VictimRef: (<-s.sighted).VictimRef})
		thieves, leads = append(thieves, m.sign().Ref), append(leads, m.due)
	}
	if thieves[0] != thieves[1] || leads[0] != leads[1] || leads[0] < 2*time.Millisecond || leads[0] > 60*time.Millisecond {
		t.Errorf("the shadows send %x after %v", thieves, leads)
	}
}
