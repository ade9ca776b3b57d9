package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

type refusals []protocol.Refusal

func (r *refusals) Refuse(more []protocol.Refusal) { *r = append(*r, more...) }
func (*refusals) Confirm()                         {}

func TestAnAdmittedTransactionIsListedOrRefused(t *testing.T) {
	for name, hinder := range map[string]func(*Replica){
		"no room":     func(r *Replica) { r.listing.own.room = r.listing.own.reserve() },
		"out of step": func(r *Replica) { r.now.InStep = false },
		"stale":       func(r *Replica) { r.listing.own.stale = true },
		"crowded":     func(r *Replica) { r.listing.own.lonely = ledger.MaxLonely(r.Genesis) },
	} {
		b := newBench(t).ready()
		items := []pool.Item{signedItem(t, b.Genesis, 1), signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)}
		var told refusals
		if b.read(Frame{Items: items[:1], Client: &told}); len(told) > 0 {
			t.Errorf("%s: a listed transaction was refused", name)
		}
		hinder(b.Replica)
		// The first is in the lane already, and the door has answered for the second.
		b.read(Frame{Items: items, Refused: []bool{false, true, false}, Client: &told})
		if want := (refusals{{ID: items[2].ID, Code: protocol.CodeBehind}}); !slices.Equal(told, want) || b.counts.Listed != 1 {
			t.Errorf("%s: %d are listed, and the client was told %v", name, b.counts.Listed, told)
		}
	}
}
