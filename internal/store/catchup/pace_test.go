package catchup

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

func TestBackfillTakesTheRoomThatTradingLeaves(t *testing.T) {
	const base = 16 << 20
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
		room  Room
		after time.Duration
		want  float64
	}{
		{SomeRoom, 0, 1}, {AmpleRoom, 4 * time.Second, maxBoost}, {SomeRoom, time.Second, 1},
		{AmpleRoom, 4 * time.Second, maxBoost}, {NoRoom, 0, 1.0 / crowdedCost},
	} {
		n.SetRoom(c.room)
		rateFor(c.after)
		if got := rateFor(4 * time.Second); got < 0.9*c.want || got > 1.1*c.want {
			t.Errorf("%+v: it asks for %.2f times the rate", c, got)
		}
	}
	n.SetRoom(AmpleRoom)
	rateFor(4 * time.Second)
	n.Yield(PauseMost)
	if rateFor(time.Second) > 0 {
		t.Error("a node that is behind fetches")
	}
	n.Yield(PauseNothing)
	if got := rateFor(time.Second / 2); got > 2 {
		t.Errorf("after a pause it starts at %.2f times the rate", got)
	}
}

func TestAmpleRoomGivesOnePeerTheWholeRateAndAllPeersNoMore(t *testing.T) {
	feed := feedtest.New(5, 1)
	n := newStore(t, feed.Genesis, archive.Options{})
	for _, c := range []struct {
		ample       bool
		peers, want int
	}{{false, 1, 500}, {true, 1, 1000}, {true, 4, 1000}} {
		s, served := newServer(Config{Genesis: feed.Genesis, Archive: n.archive, ServeRate: 100 * requestCost}), 0
		s.ample.Store(c.ample)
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
func joinerAndHolder(t *testing.T, g *protocol.Genesis, blocks []history.Block, prepare func(*Exchange)) (joiner, peer *holder) {
	holders := []*holder{newHolder(t, g, 0, blocks[len(blocks)-1:]), newHolder(t, g, 0, blocks)}
	for range 3 {
		holders = append(holders, newHolder(t, g, 0, nil))
	}
	for _, h := range holders[1:] {
		h.down.Store(true)
	}
	exchangeAmong(t, holders...)
	prepare(holders[0].exchange)
	holders[1].down.Store(false)
	return holders[0], holders[1]
}

func TestAPeerWhoseCopiesAreFullIsNeitherBlamedNorRested(t *testing.T) {
	g, blocks := certifiedChain(t, 60, pool.MaxRun)
	synctest.Test(t, func(t *testing.T) {
		joiner, peer := joinerAndHolder(t, g, blocks, func(x *Exchange) { x.copyBytes = 8 * pool.MaxRun * int64(len(protocol.Ref{})) })
		time.Sleep(5 * time.Second)
		if joiner.holds(blocks); peer.faults.Load() > 0 {
			t.Error("the honest peer was blamed")
		}
	})
}

func TestACopyIsReadSlowlyWhileTradersNeedTheProcessors(t *testing.T) {
	g, blocks := certifiedChain(t, 600<<10/(pool.MaxRun*len(protocol.Ref{}))*10, pool.MaxRun)
	took := map[bool]time.Duration{}
	for _, crowded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			joiner, _ := joinerAndHolder(t, g, blocks, func(x *Exchange) {
				x.SetCrowded(crowded)
				synctest.Wait() // so that the copy begins at the next look
			})
			for time.Sleep(lookEvery); len(joiner.missing()) > 0 && took[crowded] < copyPatience; time.Sleep(time.Millisecond) {
				took[crowded] += time.Millisecond
			}
			joiner.holds(blocks)
		})
	}
	if took[true] < 3*took[false] {
		t.Errorf("it took %v while crowded, and %v otherwise", took[true], took[false])
	}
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
