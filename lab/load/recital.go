package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/lab/crowd"
	"tidewater/lab/record"
	"tidewater/lab/traffic"
	"tidewater/protocol"
)

// recital plays a script. During the run it settles only the calls that get receipts, and it records the rest afterwards.
type recital struct {
	*Generator
	reciters map[int32]reciter // by traffic.Member's number
	sheets   <-chan *sheet
	played   []*sheet

	mu      sync.Mutex
	asked   map[protocol.ID]asked // by bundle, until it is answered
	refused map[protocol.ID]refused
}

type reciter struct {
	*crowd.Reciter
	session int
}

type asked struct {
	sheet *sheet
	cue   *cue
}

type refused struct {
	code protocol.Code
	at   time.Duration
}

func newRecital(g *Generator) *recital {
	return &recital{Generator: g, reciters: map[int32]reciter{}, asked: map[protocol.ID]asked{}, refused: map[protocol.ID]refused{}}
}

func (r *recital) seat(member traffic.Member) {
	r.reciters[int32(member.Number)] = reciter{r.crowd.AddReciter(member.Number, member.Site, r.work(member.Share), r.hear), int(r.opened.Add(1))}
}

func (r *recital) begin(ctx context.Context, group *errgroup.Group) []job {
	r.sheets = r.writeScript(ctx, group)
	return nil
}

// run hands each sheet to its clients a little before it is due, and then waits for the receipts.
func (r *recital) run(ctx context.Context) (deadline time.Duration, err error) {
	for s := range r.sheets {
		if err := await(ctx, s.signed); err != nil {
			return 0, err
		}
		if !r.clock.SleepUntil(ctx, s.cues[0].due-crowdLead) {
			return 0, ctx.Err()
		}
		r.play(s)
	}
	deadline = max(r.clock.Now(), r.w.Duration()) + r.Drain
	for now := r.clock.Now(); now < r.w.Duration()+quietFor || r.book.awaited.Load() > 0 && now < deadline; now = r.clock.Now() {
		if !r.clock.SleepUntil(ctx, now+longestNap) {
			break
		}
	}
	return deadline, ctx.Err()
}

func (r *recital) play(s *sheet) {
	r.played = append(r.played, s)
	var c *cue
	var last traffic.Tx
	unit := func(int) (*protocol.Ref, protocol.Unit) { return (*protocol.Ref)(&c.id), protocol.Unit(s.bundle(c)) }
	for i := range s.cues {
		if c = &s.cues[i]; c.asks {
			r.book.awaited.Add(int64(c.calls.to - c.calls.from))
			r.mu.Lock()
			r.asked[c.id] = asked{s, c}
			r.mu.Unlock()
		}
		last.Site, last.Client, last.Due = int(c.site), int(c.client), c.due
		r.Solo.Tap(&last, 1, unit)
		r.reciters[c.client].Recite(c.due, s.frame(c), &c.Delivery)
	}
}

// hear takes a frame on the loop of the client that got it.
func (r *recital) hear(frame protocol.Frame, now time.Duration) {
	switch frame := frame.(type) {
	case *protocol.Receipts:
		r.book.certificate(frame.Certificate, now)
		for entries := frame.Entries; len(entries) > 0; {
			entries = entries[r.settleReceipts(entries, now):]
		}
	case *protocol.Refusals:
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, item := range frame.Items {
			r.refused[item.ID] = refused{item.Code, now}
		}
	}
}

// settleReceipts settles the bundle with which some entries begin, if they prove all its calls. It returns how many it has used.
func (r *recital) settleReceipts(entries []protocol.Entry, now time.Duration) int {
	r.mu.Lock()
	a, awaited := r.asked[entries[0].ID]
	delete(r.asked, entries[0].ID)
	r.mu.Unlock()
	if !awaited {
		return 1
	}
	txs := r.records(a.sheet, a.cue, nil)
	if len(entries) < len(txs) {
		r.book.fail("operator 0 proved only part of a bundle")
		return len(entries)
	}
	for i := range txs {
		// The checker looks each call up by its own ID, so an entry for another is a violation.
		txs[i].Outcome, txs[i].Answered, txs[i].Place = record.Receipted, now+r.relayHop(&txs[i]), placeOf(entries[i])
	}
	a.cue.settled = true
	r.book.enter(txs)
	r.book.awaited.Add(-int64(len(txs)))
	return len(txs)
}

// records appends those of a cue's calls, as they stand with no answer.
func (r *recital) records(s *sheet, c *cue, txs []record.Tx) []record.Tx {
	outcome, signatures := record.Unasked, s.bundle(c).Header().AccountCount()
	if c.asks {
		outcome = record.Unanswered
	}
	for i, call := range s.calls[c.calls.from:c.calls.to] {
		txs = append(txs, record.Tx{
			ID: c.id.Call(i), Ref: c.id, Kind: call.kind, Outcome: outcome, Streamed: true, Relayed: c.relayed, Site: int(c.site), Account: call.account,
			Maker: int(c.maker), Frame: c.number, Index: i, Scheduled: call.scheduled, Due: c.due, Sent: c.due + c.Late, Answered: record.Never,
			Pair: call.pair, Lead: time.Duration(call.leadMicros) * time.Microsecond, Signatures: signatures,
		})
		signatures = 0
	}
	return txs
}

// finish records the frames, and the calls that got no receipt. The crowd is closed.
func (r *recital) finish() {
	var txs []record.Tx
	var unwritten, unallowed int
	codes, handed := map[protocol.Code]int{}, slices.Repeat([]record.Time{record.Never}, r.w.Operators)
	for _, s := range r.played {
		for i := range s.cues {
			c := &s.cues[i]
			if handed[0] = c.Handed; c.Handed == 0 {
				handed[0], unwritten = record.Never, unwritten+1
			}
			if c.Unallowed {
				unallowed++
			}
			r.book.frames.Write(record.Frame{Number: c.number, Client: r.reciters[c.client].session, Stream: c.trader, Handed: handed})
			if c.settled {
				continue
			}
			txs = r.records(s, c, txs[:0])
			if refusal, ok := r.refused[c.id]; ok {
				codes[refusal.code]++
				for i := range txs {
					txs[i].Outcome, txs[i].Answered = record.Refused, refusal.at
				}
			}
			r.book.enter(txs)
		}
	}
	if unwritten > 0 {
		r.book.fail(fmt.Sprintf("%d scripted bundles were lost with their connections", unwritten))
	}
	if unallowed > 0 {
		r.book.fail(fmt.Sprintf("%d scripted bundles passed their allowances, and real clients would have held them back", unallowed))
	}
	if len(codes) > 0 {
		r.book.fail(fmt.Sprintf("operator 0 refused scripted bundles, which are never sent again: %v", codes))
	}
}
