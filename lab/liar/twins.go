package liar

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/lab/agenda"
	"tidewater/lab/record"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// split is how long before or after its decoy a taker reaches an operator: more than jitter, and less than a relay.
const split = 20 * protocol.Millisecond

// A pair is a taker and a decoy with one nonce, of which a venue executes the first. Half the other operators
// get each first, so the liar's own report decides.
type pair struct {
	at    protocol.Stamp // when the decoy reaches every operator
	taker *pool.Tx
	// A control is never chosen, and so shows whether the liar's report does decide.
	control bool
	race    record.Race
}

// chooseTwins keeps sending pairs, and keeps its lane and its cuts behind the clock. When it sees a victim, it reports the
// taker first in the oldest pair that it has yet to report. So that taker's time is from long before the victim's.
func chooseTwins(l *Liar, fault workload.Fault) *lie {
	victims, own := l.Scene.MakerKeys(fault.VictimMakers), l.Scene.Key(chooser).Public()
	behind, decided := protocol.SpanOf(fault.Delay.Duration()), make(chan record.Race, 1024)
	var open []pair
	return &lie{
		stall:    behind,
		frontier: func(now protocol.Stamp) protocol.Stamp { return now - behind },
		report: func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp {
			account := accountOf(tx)
			if account == own {
				body := tx.Body.Tx()
				if at := linkStamp(body); len(body.Payload()) == len(twinNote(at))+1 {
					return at
				}
				decoy := l.take(chooser, body.Nonce(), body.Expiry(), twinNote(linkStamp(body))...)
				open = append(open, pair{linkStamp(body), tx, body.Nonce()%2 == 1, record.Race{Thief: tx.ID, ThiefRef: tx.Ref, Decoy: decoy.ID, DecoyRef: decoy.Ref}})
				return never
			}
			if _, victim := victims[account]; !victim {
				return stamp
			}
			if len(open) > 0 && !open[0].control {
				open[0].race.Victim, open[0].race.VictimRef, open[0].race.Seen = tx.ID, tx.Ref, l.Scene.Clock.Now()
			}
			return stamp + tooLate
		},
		reveal: func(frontier protocol.Stamp) (entries []lane.Entry) {
			for ; len(open) > 0 && open[0].at-split <= frontier; open = open[1:] {
				at := open[0].at - split
				if open[0].race.VictimRef == [32]byte{} {
					at += 2 * split
				}
				entries = append(entries, lane.Entry{Stamp: at, Run: pool.NewRun([]*pool.Tx{open[0].taker})})
				select {
				case decided <- open[0].race:
				default:
				}
			}
			return entries
		},
		act: func(ctx context.Context) error { return l.sendPairs(ctx, fault, decided) },
	}
}

// twinNote ends a decoy's payload. A taker's has a byte more.
func twinNote(at protocol.Stamp) []byte { return binary.BigEndian.AppendUint64(nil, uint64(at)) }

func (l *Liar) sendPairs(ctx context.Context, fault workload.Fault, decided <-chan record.Race) (err error) {
	c, err := l.connect(ctx, fault.Start())
	if c == nil {
		return err
	}
	defer c.Close()
	races, err := record.Races.Append(l.Folder)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, races.Close()) }()
	others := slices.DeleteFunc(slices.Clone(l.w.Nearest(0)), func(operator int) bool { return operator == l.Self })
	ahead, every := l.span([]int{l.Self}, others)/2+split.Duration(), time.Duration(float64(time.Second)/fault.RacesPerS)
	// The last pair must be reported while the lie lasts.
	last := fault.End() - ahead - fault.Delay.Duration() - 2*l.g.Params.Tick.Duration()
	var sends agenda.Agenda[client.Batch]
	for at, next := fault.Start(), fault.Start(); at < fault.End() && l.Scene.Clock.SleepUntil(ctx, at); at += time.Millisecond {
		if at >= next && at < last {
			next += every
			arrival, nonce := protocol.StampOf(l.Scene.Clock.Wall(at+ahead)), l.nonce.Add(1)
			sign := func(note []byte) []protocol.Tx {
				return []protocol.Tx{l.take(chooser, nonce, arrival+protocol.SpanOf(lifetime), note...).Body.Tx()}
			}
			taker, decoy := sign(append(twinNote(arrival), 0)), sign(twinNote(arrival))
			sends.Add(at, client.Batch{Txs: slices.Concat(taker, decoy), To: []int{l.Self}})
			for i, operator := range others {
				leaves, by := at+ahead-l.span([]int{l.Self}, []int{operator})/2, split.Duration()
				if i < len(others)/2 {
					by = -by
				}
				sends.Add(leaves, client.Batch{Txs: decoy, To: []int{operator}})
				sends.Add(leaves+by, client.Batch{Txs: taker, To: []int{operator}})
			}
		}
		for batch, due := sends.Take(at); due; batch, due = sends.Take(at) {
			if err := c.Send(batch); err != nil {
				return err
			}
		}
		for len(decided) > 0 {
			races.Write(<-decided)
		}
	}
	return nil
}
