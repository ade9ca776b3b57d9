package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"tidewater/internal/lane"
	"tidewater/internal/ledger"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

func nineOperators(t *testing.T) *Replica { return operators(t, 9) }

func operators(t testing.TB, n int) *Replica {
	draft := protocol.Genesis{Name: "test"}
	for i := range n {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public()})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	return &Replica{Config: Config{Genesis: g, Logger: slog.New(slog.DiscardHandler)}, lanes: lane.New(g, 0, pool.New()),
		relay: relay{allowed: make([]bucket, n)}, junk: newJunk(n, 1)}
}

func TestLiarsThatListAndWithholdCostOneRetryInAll(t *testing.T) {
	r, next := nineOperators(t), &relayed{run: new(pool.Run), lane: 3}
	for _, lister := range []int{3, 4, 5, 6, 7} {
		next.run.Listers.Add(lister)
	}
	for _, want := range [][]int{{3}, {4, 5}, {5}, {6}} {
		if got := r.holders(next, 9); !slices.Equal(got, want) {
			t.Errorf("try %d asks %v, want %v", next.tries, got, want)
		}
		next.tries++
	}
}

// listing returns a run that one lane lists, with bodies that are all forged or all good.
func listing(t *testing.T, r *Replica, lister int, forged bool) *pool.Run {
	body, err := protocol.SignTx(r.Genesis.Network(), protocol.KeyFromSeed([32]byte{99}), 1, protocol.Second, nil)
	if err != nil {
		t.Fatal(err)
	}
	if forged {
		body[len(body)-32]++
	}
	id, ref := body.Names(r.Genesis.Network())
	run := pool.NewRun(slices.Repeat([]*pool.Tx{{Ref: ref, ID: id, Body: body}}, pool.MaxRun))
	run.Listers.Add(lister)
	return run
}

func TestForgeriesUseUpALanesRelaysLongBeforeGoodTransactionsWould(t *testing.T) {
	r := nineOperators(t)
	relayed := func(lister int, forged bool) (txs int) {
		for run := listing(t, r, lister, forged); ; txs += len(run.Txs) {
			if r.inspect(run, lister); !r.charge(run.Listers, len(run.Txs)) {
				return txs
			}
		}
	}
	if good, forged := relayed(1, false), relayed(2, true); good < r.relayAllowance().burst || forged > good/8 {
		t.Errorf("%d good transactions were relayed, and %d forgeries", good, forged)
	}
}

func TestALaneThatFloodsIsMuted(t *testing.T) {
	r := nineOperators(t)
	good, forged, bodiless := listing(t, r, 1, false), listing(t, r, 2, true), listing(t, r, 3, false)
	for range 64 {
		r.inspect(good, 1)
		r.inspect(forged, 2)
		r.blame(bodiless.Listers, bodiless)
	}
	if r.lanes.Muted(1) || !r.lanes.Muted(2) || !r.lanes.Muted(3) {
		t.Errorf("muted: honest %v, forger %v, withholder %v", r.lanes.Muted(1), r.lanes.Muted(2), r.lanes.Muted(3))
	}
}

// An honest lane is muted too if its bodies are late enough. Were it then silent to agreement,
// liars could depose its author at will, or pause their own lanes so that no quorum is heard
// and no leader blamed.
func TestALaneThatWasMutedForLateBodiesIsStillHeard(t *testing.T) {
	b := newBench(t)
	late := listing(t, b.Replica, 1, false)
	for range 2 * withheldAllowance.burst / pool.MaxRun {
		b.blame(late.Listers, late)
	}
	if silent := (host{b.Replica}).Silent(1); !b.lanes.Muted(1) || silent > time.Second {
		t.Errorf("muted %v, and silent for %v", b.lanes.Muted(1), silent)
	}
}

func TestAClientCannotDriveAnHonestLaneToItsLonelyCap(t *testing.T) {
	r := nineOperators(t)
	r.pool, r.Author, r.now.InStep = pool.New(), faithful{}, true
	r.own = ownLane{writer: lane.NewWriter(r.Genesis, 0, nil), rejoined: true, lonely: ledger.MaxLonely(r.Genesis) * 3 / 4}
	r.own.room = ledger.MaxRoom(r.Genesis) - r.own.lonely
	for i, test := range []struct {
		arrival Arrival
		listed  int
	}{
		{Arrival{Source: &pool.Source{}}, 0},
		{Arrival{Source: &pool.Source{Credit: probation}, Forward: true}, 0},
		{Arrival{Source: &pool.Source{Credit: probation, PartialUntil: suspicion}}, 0},
		{Arrival{Source: &pool.Source{Credit: probation}}, 1},
	} {
		test.arrival.Run = pool.MentionOf([]pool.Item{{Ref: protocol.Ref{31: byte(i)}}})
		if r.admit(&test.arrival); r.own.writer.Unsealed() != test.listed {
			t.Errorf("after frame %d the lane lists %d", i, r.own.writer.Unsealed())
		}
	}
}
