package catchup

import (
	"testing"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// lacking has node 0 join five operators whose answers about old positions are
// changed by refuse, which returns the code to give: 0 to serve, or CodeTimeout for silence.
func lacking(t *testing.T, refuse func(peer int) protocol.Code) (w *network, old uint64) {
	s := small
	s.n, s.windowSteps = 5, 40
	w = newNetwork(t, s, 1, archive.Options{})
	w.pass(2 * time.Second)
	old = w.current.archive.Size()
	w.pass(6 * time.Second)
	w.join(10 * time.Second)
	for peer := 1; peer < s.n; peer++ {
		w.nodes[peer].tamper = func(_ int, m message) (message, time.Duration) {
			answer, ok := m.(*entries)
			switch code := refuse(peer); {
			case !ok || answer.span().From >= old || code == 0:
				return m, 0
			case code == protocol.CodeTimeout:
				return nil, 0
			default:
				return &refusal{answer.id, code, span{To: old}}, 0
			}
		}
	}
	return w, old
}

func TestHolesTellLossFromPruning(t *testing.T) {
	const pruned, absent, silent = protocol.CodePruned, protocol.CodeNotHeld, protocol.CodeTimeout
	for name, c := range map[string]struct {
		peers [4]protocol.Code
		want  Holes // With 1 for all the old positions.
	}{
		"all pruned":               {[4]protocol.Code{pruned, pruned, pruned, pruned}, Holes{Pruned: 1}},
		"pruned, and one is dead":  {[4]protocol.Code{pruned, pruned, absent, silent}, Holes{Pruned: 1}},
		"none holds them":          {[4]protocol.Code{absent, absent, absent, absent}, Holes{Lost: 1}},
		"a liar calls them pruned": {[4]protocol.Code{pruned, absent, absent, absent}, Holes{Lost: 1}},
		"the last holder is dead":  {[4]protocol.Code{absent, absent, absent, silent}, Holes{Lost: 1}},
		"too few have answered":    {[4]protocol.Code{pruned, pruned, silent, silent}, Holes{Fetching: 1}},
		"one keeps everything":     {[4]protocol.Code{pruned, pruned, pruned, 0}, Holes{}},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := lacking(t, func(peer int) protocol.Code { return c.peers[peer-1] })
			want := Holes{Fetching: c.want.Fetching * old, Pruned: c.want.Pruned * old, Lost: c.want.Lost * old}
			if want.Lost > 0 {
				want.LostWithin = span{To: old}
			}
			if want.Pruned > 0 {
				want.PrunedWithin = span{To: old}
			}
			w.perStep = 1
			w.run(time.Minute, func() bool {
				got := w.nodes[0].Holes()
				if got.Lost > want.Lost || got.Pruned > want.Pruned {
					t.Fatalf("on the way to %+v: %+v", want, got)
				}
				return got == want
			})
			// The verdict stands while the peers are asked again.
			for range 150 {
				if w.pass(500 * time.Millisecond); w.nodes[0].Holes() != want {
					t.Fatalf("%+v became %+v", want, w.nodes[0].Holes())
				}
			}
			// It passes on why it lacks them.
			refused, ok := w.nodes[0].server.entries(&getEntries{span: span{To: 1}}).(*refusal)
			if ok != (want != Holes{}) || ok && (refused.code == pruned) != (want.Pruned > 0) {
				t.Errorf("with %+v it answers %+v", want, refused)
			}
			if _, err := w.nodes[0].archive.At(0); (protocol.CodeOf(err) == pruned) != (want.Pruned > 0) {
				t.Errorf("with %+v it tells a reader: %v", want, err)
			}
		})
	}
}

func TestLostPositionsAreFetchedWhenAHolderReturns(t *testing.T) {
	code := protocol.CodeNotHeld
	w, old := lacking(t, func(int) protocol.Code { return code })
	w.run(time.Minute, func() bool { return w.nodes[0].Holes().Lost == old })
	code = 0
	w.backfill(time.Minute)
	if got := w.nodes[0].Holes(); got != (Holes{}) {
		t.Errorf("still %+v", got)
	}
}
