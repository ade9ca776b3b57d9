package liar

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tidewater/client"
	"tidewater/internal/core/pool"
	"tidewater/lab/record"
	"tidewater/lab/traffic"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// frontrun races the victims' transactions. The liar nearest to a victim sends the thief's, unless shadows do, and all
// of them report the thief's at their frontier and every victim's too late to count.
func frontrun(l *Liar, fault workload.Fault) *lie {
	victims, thiefKey := l.Scene.MakerKeys(fault.VictimMakers), ThiefKey(l.Scene).Public()
	sites, own := traffic.MakerSites(l.w), map[int]bool{}
	for _, maker := range fault.VictimMakers {
		if l.nearest(sites[maker], fault.Operators) == l.Self {
			own[maker] = true
		}
	}
	share := fault.RacesPerS * float64(len(own)) / float64(max(len(fault.VictimMakers), 1))
	if fault.Shadow {
		share = 0
	}
	linker := l.Scene.Key(chainer).Public()
	r := &racer{Liar: l, fault: fault, pace: rate.NewLimiter(rate.Limit(share), 1+int(share/10)), sighted: make(chan record.Race, 1024)}
	told := &lie{
		starves: true,
		report: func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp {
			account := accountOf(tx)
			maker, victim := victims[account]
			switch {
			case account == thiefKey:
				return earliest
			case account == linker:
				return linkStamp(tx.Body.Tx())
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
	told.act = func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		if share > 0 {
			group.Go(func() error { return r.run(ctx) })
		}
		planted := map[int]bool{}
		for maker := range own {
			if site := sites[maker]; fault.ChainsPerS > 0 && !planted[site] {
				planted[site] = true
				group.Go(func() error { return l.plantChains(ctx, fault, site) })
			}
		}
		return group.Wait()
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

func (r *racer) run(ctx context.Context) error {
	c, err := r.connect(ctx, r.fault.Start())
	if c == nil {
		return err
	}
	defer c.Close()
	random := r.Scene.Random("frontrun", uint64(r.Self))
	return r.race(ctx, c, nil, r.sighted, func(race record.Race) move {
		return move{
			due:  race.Seen + traffic.LogUniform(r.fault.React, random).Duration(),
			sign: func() pool.Item { return r.trade(thief, r.fault.GrindTries) }, recorded: true,
		}
	})
}

// move is the thief's answer to one victim.
type move struct {
	due      time.Duration
	sign     func() pool.Item
	recorded bool // by this operator
}

// race answers each victim that is sighted, to some operators or with nil to all, until ctx ends.
func (l *Liar) race(ctx context.Context, c *client.Client, to []int, sighted <-chan record.Race, answer func(record.Race) move) (err error) {
	races, err := record.Races.Append(l.Folder)
	if err != nil {
		return err
	}
	var racing sync.WaitGroup
	defer func() {
		racing.Wait()
		err = errors.Join(err, races.Close())
	}()
	flush := time.NewTicker(100 * time.Millisecond)
	defer flush.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-flush.C:
			if err := races.Flush(); err != nil {
				return err
			}
		case race := <-sighted:
			m := answer(race)
			racing.Go(func() {
				tx := m.sign()
				if l.Scene.Clock.SleepUntil(ctx, m.due) && c.Send(client.Batch{Txs: []protocol.Tx{tx.Body.Tx()}, To: to}) == nil && m.recorded {
					race.Thief, race.ThiefRef, race.Sent = tx.ID, tx.Ref, l.Scene.Clock.Now()
					races.Write(race)
				}
			})
		}
	}
}
