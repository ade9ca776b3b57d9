package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func oneTurn() *spare.Turns { return spare.NewTurns(1, 1, func(float64) float64 { return 1 }) }

// holderOfOne returns a Service that has one block, and the messages that it sends.
func holderOfOne(t *testing.T, feed *feedtest.Feed, b feedtest.Block) (*node, chan []byte) {
	n, sent := newStore(t, feed.Genesis, archive.Options{}), make(chan []byte, 100)
	check(t, n.archive.Append(archive.Page{Certificate: b.Certificate, Entries: b.Entries, Txs: b.Txs, Locs: b.Log(n.log), Span: b.Span}))
	n.Service = New(Config{Genesis: feed.Genesis, Archive: n.archive, Send: func(_ int, data []byte) { sent <- data }})
	return n, sent
}

func TestHistoryIsServedInTurnsAndAJoinerAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed, turns := feedtest.New(5, 1), oneTurn()
		n, sent := holderOfOne(t, feed, feed.Next(1))
		ctx, cancel := context.WithCancel(t.Context())
		defer n.UseTurns(ctx, turns, func(_ int, err error) { t.Error(err) }).Wait()
		defer cancel()
		end, _ := turns.Await(ctx, 0)
		const room = errandBytes / answerBytes
		var heard atomic.Int32
		go func() {
			for range 2 * room {
				check(t, n.Handle(0, 1, encode(&getEntries{1, span{To: 1}, true})))
				heard.Add(1)
			}
		}()
		check(t, n.Handle(0, 2, encode(&getEntries{1, span{To: 1}, false})))
		if synctest.Wait(); len(sent) != 1 || heard.Load() != room {
			t.Errorf("without a turn it sent %d answers, and kept %d requests", len(sent), heard.Load())
		}
		end()
		if synctest.Wait(); len(sent) != 1+2*room {
			t.Errorf("it sent %d answers in all", len(sent))
		}
	})
}

func TestAnAnswerThatWaitsForATurnIsNotAskedForAgainAndIsStillChecked(t *testing.T) {
	for _, forged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			feed, turns := feedtest.New(5, 1), oneTurn()
			missed := feed.Next(10).Proven()
			n, sent := holderOfOne(t, feed, feed.Next(1))
			ctx, cancel := context.WithCancel(t.Context())
			var faults atomic.Int32
			defer n.UseTurns(ctx, turns, func(int, error) { faults.Add(1) }).Wait()
			defer cancel()
			n.Tick(0)
			request, err := decode(<-sent)
			if check(t, err); forged {
				missed.Entries[3].Batch++
			}
			end, _ := turns.Await(ctx, 0)
			for range 2 {
				check(t, n.Handle(time.Millisecond, 1, encode(&entries{id: request.(*getEntries).id, pages: []*protocol.Proven{missed}})))
			}
			if n.Tick(2 * lostAfter); len(sent) > 0 || n.backfill.unchecked != 1 {
				t.Errorf("it asked %d more times, and has %d answers to check", len(sent), n.backfill.unchecked)
			}
			end()
			synctest.Wait()
			if lacks := n.Status().Missing > 0; lacks != forged || (faults.Load() == 1) != forged || (len(sent) == 1) != forged {
				t.Errorf("forged is %t: it lacks %d, blamed %d, and asked %d more times", forged, n.Status().Missing, faults.Load(), len(sent))
			}
		})
	}
}

func TestACopyIsMadeAndReadOnlyInTurns(t *testing.T) {
	g, blocks := certifiedChain(t, 20, 10)
	for end := range 2 {
		synctest.Test(t, func(t *testing.T) {
			turns := oneTurn()
			release, _ := turns.Await(t.Context(), 0)
			joiner, _ := joinerAndHolder(t, g, blocks, func(both [2]*Exchange) { both[end].Turns = turns })
			if time.Sleep(time.Second); len(joiner.missing()) == 0 {
				t.Errorf("end %d worked without a turn", end)
			}
			release()
			time.Sleep(time.Second)
			joiner.holds(blocks)
		})
	}
}

// slowReads takes a millisecond for each kilobyte that it reads.
type slowReads struct {
	disk.FS
	slow *atomic.Bool
}

type slowFile struct {
	disk.File
	slow *atomic.Bool
}

func (s slowReads) Open(name string) (disk.File, error) {
	file, err := s.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return slowFile{file, s.slow}, nil
}

func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.slow.Load() {
		time.Sleep(time.Duration(len(p)) * time.Microsecond)
	}
	return f.File.ReadAt(p, offset)
}

func TestTheLogBeforeACopyKeepsNoOtherPeerWaiting(t *testing.T) {
	g, blocks := certifiedChain(t, 9, 10)
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		log, err := wal.Open(slowReads{disk.NewMemory(1), &slow}, "log", wal.Options{FileBytes: 32 << 10})
		check(t, err)
		for range 100 {
			log.Append(wal.KindConsensus, make([]byte, 32<<10))
		}
		for _, b := range blocks {
			logBlock(log, b, false)
		}
		h, turns, ended := &holder{TB: t}, oneTurn(), make(chan error, 1)
		check(t, h.open(log, g, 0, func(_, _ uint64) {}))
		h.survey()
		slow.Store(true)
		x := NewExchange(ExchangeConfig{Reports: h.Reports, Backfill: h.backfill, Turns: turns, Send: func(int, []byte) {}})
		p := &x.partners[1]
		p.replaceUpload(1, span{From: 8, To: 9})
		go func() { ended <- x.copy(1, <-p.requests) }()
		synctest.Wait()
		began := time.Now()
		check(t, turns.Do(t.Context(), 2, func() error { return nil }))
		waited := time.Since(began)
		if check(t, <-ended); waited > time.Since(began)/20 {
			t.Errorf("another peer waited %v, and the copy took %v", waited, time.Since(began))
		}
	})
}
