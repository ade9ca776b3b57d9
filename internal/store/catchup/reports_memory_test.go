package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
	"tidewater/internal/store/history"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestACopyStaysInItsRoomThoughItsSenderForgetsNothing(t *testing.T) {
	const room = 8 << 20
	g, blocks := certifiedChain(t, 60_000*4/pool.MaxRun, pool.MaxRun)
	for name, newCopier := range map[string]func(*bytes.Buffer) *history.Writer{
		"spelled":  func(b *bytes.Buffer) *history.Writer { return history.NewCopier(b) },
		"numbered": func(b *bytes.Buffer) *history.Writer { return history.NewNumberingCopier(b) },
	} {
		var data bytes.Buffer
		out := newCopier(&data)
		for _, b := range blocks {
			check(t, out.Write(b))
		}
		check(t, out.Close())
		before, most := liveHeap(), 0
		importer := history.Importer{Genesis: g, From: 1, To: uint64(len(blocks)), Room: room, Final: func(*consensus.Block) bool { return false },
			Store: func([]byte) error { most = max(most, liveHeap()-before); return nil }}
		if err := importer.Import(&data); !errors.Is(err, history.ErrNoRoom) || importer.From == 1 || most > room {
			t.Errorf("%s: it held %d bytes, got to block %d, and ended with %v", name, most, importer.From, err)
		}
		runtime.KeepAlive(out)
	}
}

func TestAnOperatorWithLittleMemoryGetsAllReportsFromLargerPeers(t *testing.T) {
	g, blocks := certifiedChain(t, 300, pool.MaxRun)
	for i := range blocks[:119] { // These need more than the usual room before any is proved.
		if blocks[i].Checkpoint == nil {
			blocks[i].Certificate = nil
		}
	}
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, blocks[289:])}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks))
		}
		holders[0].Memory = 128 << 20
		holders[0].tune = func(x *Exchange) { x.memory.room = 6 * pool.MaxRun * 256 }
		exchangeAmong(t, holders...)
		time.Sleep(2 * time.Minute)
		if holders[0].holds(blocks); holders[1].faults.Load() > 0 {
			t.Error("a peer was blamed")
		}
	})
}

func TestAnOperatorGetsReportsThatFillItsMemoryBetweenTwoCertificates(t *testing.T) {
	g, blocks := certifiedChain(t, 300, pool.MaxRun)
	for i := range blocks[:239] {
		if i > 20 {
			blocks[i].Certificate, blocks[i].Checkpoint = nil, nil
		}
	}
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, blocks[289:])}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks))
		}
		holders[0].tune = func(x *Exchange) { x.memory.room, x.memory.largest = 6*pool.MaxRun*256, 24*pool.MaxRun*256 }
		exchangeAmong(t, holders...)
		time.Sleep(2 * time.Minute)
		if holders[0].holds(blocks); holders[1].faults.Load() > 0 {
			t.Error("a peer was blamed")
		}
	})
}

func TestAnOperatorGetsABlockWhoseReportsFillItsMemory(t *testing.T) {
	g, blocks := certifiedChain(t, 20, pool.MaxRun)
	var seen error
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, blocks[15:])}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks))
		}
		holders[0].tune = func(x *Exchange) { x.memory.room, x.memory.largest = pool.MaxRun, pool.MaxRun }
		exchangeAmong(t, holders...)
		time.Sleep(time.Minute)
		if missing := holders[0].missing(); len(missing) > 0 {
			seen = fmt.Errorf("it lacks the reports of %v", missing)
		}
	})
	knownbug.Always(t, seen)
}

func TestBackfillHoldsNoMoreAnswersThanFitInItsMemory(t *testing.T) {
	const answers = 3
	most := 0
	refillOfBundles(t, func(w *network) {
		s := w.nodes[0].Service
		s.LimitMemory(answers * refillParts * answerMemory)
		w.nodes[0].tamper = func(_ int, m message) (message, time.Duration) {
			if _, asks := m.(*getEntries); asks {
				held := len(s.backfill.hearings)
				for _, peer := range s.scheduler.sources {
					held += len(peer.open)
				}
				most = max(most, held)
			}
			return m, 0
		}
	})
	if most == 0 || most > answers {
		t.Errorf("it had %d answers at once", most)
	}
}
