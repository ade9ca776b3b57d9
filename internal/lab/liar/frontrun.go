package liar

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater/client"
	"tidewater/internal/lab/record"
	"tidewater/internal/lab/traffic"
	"tidewater/internal/lab/workload"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// frontrun races the victims' transactions. The liar nearest to a victim sends the thief's, and all of them report
// the thief's at their frontier and every victim's too late to count.
func frontrun(l *Liar, fault workload.Fault) *lie {
	victims, thiefKey := l.Scene.MakerKeys(fault.VictimMakers), ThiefKey(l.Scene).Public()
	sites, own := traffic.MakerSites(l.w), map[int]bool{}
	for _, maker := range fault.VictimMakers {
		if l.nearest(sites[maker], fault.Operators) == l.Self {
			own[maker] = true
		}
	}
	share := fault.RacesPerS * float64(len(own)) / float64(max(len(fault.VictimMakers), 1))
	r := &racer{Liar: l, fault: fault, pace: rate.NewLimiter(rate.Limit(share), 1+int(share/10)), sighted: make(chan record.Race, 1024)}
	told := &lie{
		starves: true,
		report: func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp {
			maker, victim := victims[tx.Body.Account()]
			switch {
			case tx.Body.Account() == thiefKey:
				return earliest
			case !victim:
				return stamp
			case own[maker] && share > 0:
				r.sight(tx)
			}
			return stamp + tooLate
		},
		frontier: func(now protocol.Stamp) protocol.Stamp {
			// An allied leader needs fresh frontiers, to reach a watermark without the lanes that it starves.
			if l.leads(fault.Operators...) {
				return now
			}
			// Any further back, and the order would stop waiting for this lane.
			return now - l.g.Params.Hold*3/4
		},
	}
	if share > 0 {
		told.act = r.run
	}
	return told
}

// racer sends one liar's share of the thief's transactions, and records them.
type racer struct {
	*Liar
	fault   workload.Fault
	pace    *rate.Limiter
	sighted chan record.Race
}

func (r *racer) sight(victim *pool.Tx) {
	if !r.pace.Allow() {
		return
	}
	select {
	case r.sighted <- record.Race{Victim: victim.ID, VictimRef: victim.Ref, Seen: r.Scene.Clock.Now()}:
	default:
	}
}

func (r *racer) run(ctx context.Context) (err error) {
	c, err := r.connect(ctx, r.fault.Start())
	if c == nil {
		return err
	}
	defer c.Close()
	races, err := record.Races.Append(r.Folder)
	if err != nil {
		return err
	}
	var racing sync.WaitGroup
	defer func() {
		racing.Wait()
		err = errors.Join(err, races.Close())
	}()
	random, flush := r.Scene.Random("frontrun", uint64(r.Self)), time.NewTicker(100*time.Millisecond)
	defer flush.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-flush.C:
			if err := races.Flush(); err != nil {
				return err
			}
		case race := <-r.sighted:
			due := race.Seen + traffic.LogUniform(r.fault.React, random).Duration()
			racing.Go(func() {
				tx := r.trade(thief, r.fault.GrindTries)
				if r.Scene.Clock.SleepUntil(ctx, due) && c.Send(client.Batch{Txs: []protocol.Tx{tx.Body}}) == nil {
					race.Thief, race.ThiefRef, race.Sent = tx.ID, tx.Ref, r.Scene.Clock.Now()
					races.Write(race)
				}
			})
		}
	}
}
