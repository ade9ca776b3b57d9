package ledger

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func TestPendingNamesAreFoundThoughTheirGroupsOverflow(t *testing.T) {
	random, rule := rand.New(rand.NewPCG(1, 1)), order.New(order.Params{Lanes: 5})
	pending, slots := newPendingSet(rule), map[protocol.Ref]order.Slot{}
	for range 20_000 {
		name := protocol.Ref{byte(random.IntN(200))}
		l := lookup{name: &name, place: place{hash: uint32(name[0]%3)<<24 | uint32(name[0]%7)*11}}
		want, held := slots[name]
		if got, found := pending.find(&l); found != held || got != want {
			t.Fatalf("name %d is in slot %d (%t), want %d (%t)", name[0], got, found, want, held)
		}
		if !held {
			slots[name] = rule.Add(name)
			pending.add(slots[name], new(pool.Tx), 0, 1, &l.place)
			continue
		}
		rule.Drop(want)
		pending.remove(want)
		delete(slots, name)
	}
	for slot := range pending.slots() {
		pending.remove(slot)
	}
	for _, g := range pending.groups {
		if g.tags != 0 {
			t.Fatalf("an empty set has the tags %x", g.tags)
		}
	}
}
