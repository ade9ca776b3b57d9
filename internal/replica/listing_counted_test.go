package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func TestTheLaneListsNothingThatTheLedgerWouldSkip(t *testing.T) {
	b := newBench(t).ready()
	earliest := b.Genesis.Params.EarliestStamp(b.frame.ID.Expiry())
	var told refusals
	b.read(Frame{Stamp: earliest - 1, Items: []pool.Item{b.frame}, Client: &told})
	if listed := b.listed(); len(listed) > 0 || len(told) != 1 {
		t.Errorf("too early, %d are listed and the client was told %v", len(listed), told)
	}
	b.read(Frame{Stamp: earliest, Items: []pool.Item{b.frame}, Client: &told})
	if listed := b.listed(); len(listed) != 1 || len(told) != 1 {
		t.Errorf("just in time, %d are listed and the client was told %v", len(listed), told)
	}
}

func TestWhatTheLedgerSkippedIsListedAgain(t *testing.T) {
	for name, again := range map[string]func(b *bench, other pool.Item){
		"resent":               func(b *bench, _ pool.Item) { b.read(Frame{Items: []pool.Item{b.frame}}) },
		"resent with another":  func(b *bench, other pool.Item) { b.read(Frame{Items: []pool.Item{b.frame, other}}) },
		"listed by a peer too": func(b *bench, _ pool.Item) { b.hear(1, pool.Short, pool.Draft(b.frame)) },
	} {
		b := newBench(t).ready()
		other := signedItem(t, b.Genesis, 2)
		b.read(Frame{Items: []pool.Item{b.frame}})
		b.read(Frame{Items: []pool.Item{b.frame, other}})
		own := &lane.Segment{Entries: lane.EntriesOf(b.listing.own.writer.Restart())}
		b.listing.forgetSkipped([]ledger.Skip{{Lane: b.Self, Tx: own.Entries.Run(0).Txs[0]}}, []*lane.Segment{own})
		again(b, other)
		if listed := b.listed(); !slices.Equal(listed, []protocol.Ref{b.frame.Ref}) {
			t.Errorf("%s: %d are listed", name, len(listed))
		}
	}
}

func TestNothingThatIsListedIsAnsweredBusy(t *testing.T) {
	b := newBench(t).ready()
	items := []pool.Item{b.frame, signedItem(t, b.Genesis, 2)}
	b.read(Frame{Items: items[:1]})
	b.listing.awaited.txs = maxAwaited
	var told refusals
	b.read(Frame{Items: items, Client: &told})
	want := refusals{{ID: items[1].ID, Code: protocol.CodeBusy}, {ID: items[0].ID, Code: protocol.CodeLimit}}
	if listed := b.listed(); len(listed) != 1 || !slices.Equal(told, want) {
		t.Errorf("%d are listed, and the client was told %v", len(listed), told)
	}
}
