package door_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func smallTables(_ *door.Config, c *desk.Config) {
	window := deskapi.Credit{Items: 1 << 20, Bytes: 1 << 30}
	c.Limits = desk.Limits{FirstWindow: window, Window: window, Watches: 4000, MailBytes: 1 << 20}
}

// madeUp returns IDs that are in time and that nobody will send.
func (r *rig) madeUp(series, count int) (ids []protocol.ID) {
	id := r.ID(r.Sign(0, 0))
	for i := range count {
		binary.BigEndian.PutUint64(id[8:], uint64(series<<32+i))
		ids = append(ids, id)
	}
	return ids
}

func TestNobodyCanFillTheTableOfWatches(t *testing.T) {
	r := newRig(t, smallTables)
	var hogs []*wire
	for series := range 50 {
		hogs = append(hogs, r.dial(1))
		hogs[series].say(&protocol.Watch{IDs: r.madeUp(series, 4000)})
		r.run()
	}
	if first, last := hogs[0].refused(protocol.CodeLimit), hogs[49].refused(protocol.CodeLimit); first != 3000 || last < 3990 {
		t.Fatalf("the first and the last hog were refused %d and %d", first, last)
	}
	stranger, neighbour, txs := r.dial(2), r.dial(1), signMany(r.sequencer, 0, 3000, 8)
	stranger.say(&protocol.Watch{IDs: r.madeUp(100, 100)})
	neighbour.ask(txs...)
	r.run()
	r.seal(txs...)
	receipts := 0
	for _, frame := range heard[*protocol.Receipts](neighbour) {
		receipts += len(frame.Entries)
	}
	if len(stranger.heard) > 0 || receipts != len(txs) {
		t.Errorf("a stranger heard %v, and a trader at the hogs' address got %d receipts", stranger.heard, receipts)
	}

	for _, hog := range hogs {
		hog.Closed(nil)
	}
	r.wait(time.Second + 100*millisecond)
	late := r.dial(1)
	late.say(&protocol.Watch{IDs: r.madeUp(101, 1000)})
	if r.run(); len(late.heard) > 0 {
		t.Error("the watches of closed streams are never freed")
	}
}

func TestRepeatsOnManyStreamsTakeNoRoomFromAdmittedTransactions(t *testing.T) {
	r := newRig(t, smallTables)
	txs := signMany(r.sequencer, 0, 2000, 8)
	for range 10 {
		r.dial(1).ask(txs[:1000]...)
		r.run()
	}
	trader := r.dial(1)
	trader.ask(txs[1000:]...)
	if r.run(); len(trader.heard) > 0 {
		t.Errorf("%d were not watched", trader.refused(protocol.CodeLimit))
	}
}

func TestAStreamThatNeverReadsIsSentLittleAndThenCutOff(t *testing.T) {
	r := newRig(t, smallTables)
	txs := signMany(r.sequencer, 0, 1000, 4000)
	r.seal(txs...)
	w := r.dial(1)
	w.deaf = true
	w.say(&protocol.Follow{})
	if r.wait(time.Second); w.bytes > 5*256<<10 || w.bytes < 256<<10 {
		t.Fatalf("it was sent %d bytes", w.bytes)
	}
	w.deaf = false
	w.Drained()
	r.run()
	if pages := heard[*protocol.Page](w); pages[len(pages)-1].End() != 1000 {
		t.Fatal("the feed does not go on once it reads")
	}

	w.deaf, w.bytes = true, 1<<20
	ids := slices.Repeat([]protocol.ID{r.ID(txs[0])}, 500)
	for range 20 {
		w.say(&protocol.Watch{IDs: ids})
		r.run()
	}
	if last := heard[*protocol.Error](w); !w.closed || len(last) != 1 || last[0].Code != protocol.CodeLimit || w.bytes > 2<<20 {
		t.Errorf("closed: %v, after %d bytes and %v", w.closed, w.bytes, last)
	}
}

func TestABlockCostsEachClientOneWrite(t *testing.T) {
	r := newRig(t, nil)
	wires, txs := []*wire{r.dial(1), r.dial(2), r.dial(3)}, signMany(r.sequencer, 0, 900, 8)
	for i, tx := range txs {
		wires[i%3].ask(tx)
	}
	r.run()
	r.seal(txs...)
	for _, w := range wires {
		if receipts := heard[*protocol.Receipts](w); w.writes != 1 || len(receipts[0].Entries) != 300 || receipts[0].Verify(r.Genesis) != nil {
			t.Errorf("%d writes of %d frames", w.writes, len(w.heard))
		}
	}
}
