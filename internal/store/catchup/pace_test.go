package catchup

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

func TestBackfillTakesWhatTheLinksCarryWithoutAQueue(t *testing.T) {
	const base = 2 << 20
	feed := feedtest.New(21, 1)
	n := newStore(t, feed.Genesis, archive.Options{})
	check(t, n.archive.Append(archive.Page{Certificate: feed.Certify(protocol.Result{Height: 9, Size: 1 << 30})}))
	var now time.Duration
	var asked float64
	n.Service = New(Config{Genesis: feed.Genesis, Archive: n.archive, BackfillRate: base, Send: func(_ int, data []byte) {
		m, err := decode(data)
		check(t, err)
		asked += float64(count([]span{m.(*getEntries).span})) * float64(n.backfill.entryBytes)
	}})
	rateFor := func(d time.Duration) float64 {
		asked = 0
		for end := now + d; now < end; now += step {
			n.Tick(now)
			for peer := range feed.Genesis.N() {
				n.Connected(peer) // which frees its window
			}
		}
		return asked / base / d.Seconds()
	}
	for _, c := range []struct {
		free  bool
		after time.Duration
		want  float64
	}{
		{false, time.Second, 1}, {true, 4 * time.Second, maxBoost}, {false, 2 * time.Second, 1},
	} {
		n.SetLinksFree(c.free)
		rateFor(c.after)
		if got := rateFor(4 * time.Second); got < 0.9*c.want || got > 1.1*c.want {
			t.Errorf("%+v: it asks for %.2f times the rate", c, got)
		}
	}
	n.SetLinksFree(true)
	rateFor(4 * time.Second)
	n.Yield(PauseMost)
	if rateFor(7*boostLasts) > 0 {
		t.Error("a node that is behind fetches")
	}
	n.Yield(PauseNothing)
	if got := rateFor(time.Second / 2); got > 2.5 { // It doubles in that time, and had a quarter of a second in hand.
		t.Errorf("after a pause it starts at %.2f times the rate", got)
	}
	rateFor(4 * time.Second)
	n.Yield(PauseMost)
	if rateFor(time.Second) > 0 {
		t.Error("a node that is behind fetches")
	}
	n.Yield(PauseNothing)
	if got := rateFor(time.Second / 2); got > 2 {
		t.Errorf("after a short pause it starts at %.2f times the rate", got)
	}
}

func TestPeersShareTheRateThatTheLinksAllow(t *testing.T) {
	feed := feedtest.New(5, 1)
	n := newStore(t, feed.Genesis, archive.Options{})
	for _, c := range []struct {
		boost       float64
		peers, want int
	}{{1, 1, 500}, {2, 1, 1000}, {1, 4, 1000}} {
		s, served := newServer(Config{Genesis: feed.Genesis, Archive: n.archive, ServeRate: 100 * requestCost}, new(pace)), 0
		s.pace.extra.Store(math.Float64bits(c.boost - 1))
		for now := time.Duration(0); now < 10*time.Second; now += 5 * time.Millisecond {
			for peer := range c.peers {
				if s.answer(now, 1+peer, &ask{}) != nil {
					served++
				}
			}
		}
		if served < c.want-10 || served > c.want+10 {
			t.Errorf("%+v: it served %d requests", c, served)
		}
	}
}

// joinerAndHolder runs an exchange in which one peer has what the joiner lacks, and the others are down.
func joinerAndHolder(t *testing.T, g *protocol.Genesis, blocks []history.Block, prepare func([2]*Exchange)) (joiner, peer *holder) {
	holders := []*holder{newHolder(t, g, 0, blocks[len(blocks)-1:]), newHolder(t, g, 0, blocks)}
	for range 3 {
		holders = append(holders, newHolder(t, g, 0, nil))
	}
	for _, h := range holders[1:] {
		h.down.Store(true)
	}
	exchangeAmong(t, holders...)
	prepare([2]*Exchange{holders[0].exchange, holders[1].exchange})
	holders[1].down.Store(false)
	return holders[0], holders[1]
}

func TestAPeerWhoseCopiesAreFullIsNeitherBlamedNorRested(t *testing.T) {
	g, blocks := certifiedChain(t, 60, pool.MaxRun)
	synctest.Test(t, func(t *testing.T) {
		joiner, peer := joinerAndHolder(t, g, blocks, func(both [2]*Exchange) { both[0].copyBytes = 8 * pool.MaxRun * int64(len(protocol.Ref{})) })
		time.Sleep(5 * time.Second)
		if joiner.holds(blocks); peer.faults.Load() > 0 {
			t.Error("the honest peer was blamed")
		}
	})
}

func TestFetchersShareAShortHoleInTheReports(t *testing.T) {
	g, _ := certifiedChain(t, 0, 0)
	h := newHolder(t, g, 0, nil)
	h.top = 1000
	x := NewExchange(ExchangeConfig{Reports: h.Reports, Backfill: h.backfill, Connected: func(int) bool { return true }})
	x.fetching = make(chan struct{}, 4)
	for peer := 1; peer < g.N(); peer++ {
		if d := x.claim(peer); d == nil || d.blocks.To-d.blocks.From < 200 {
			t.Errorf("peer %d is asked for %+v", peer, d)
		}
	}
}

func TestServingSpeedsUpForAPeerThatPausesAtEachRefusal(t *testing.T) {
	var p pace
	p.free.Store(true)
	for now := time.Duration(0); now < 2*time.Second; now += busyPause / 5 {
		p.limited.Store(now%busyPause == 0)
		p.steer(now, false)
	}
	if p.boost() < 8 {
		t.Errorf("the boost is %.1f", p.boost())
	}
}
