package liar

import (
	"context"
	"os"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/internal/lab/agenda"
	"tidewater/internal/lab/scene"
	"tidewater/internal/lab/traffic"
	"tidewater/internal/lab/workload"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// setsPerGap is how densely allies plant: a chain of cycles gains most from many small steps back in time.
const setsPerGap = 4

// ally helps a crafted_order client. No order of a set supports all of its edges, but silence does, so the
// allies report the sets too late to count. If they also race, they plant sets of their own beside each victim.
func ally(l *Liar, index int) *lie {
	fault := l.w.ClientFaults[index]
	crafted := map[protocol.PublicKey]bool{l.Scene.Key(planter).Public(): true}
	for i := range traffic.FaultAccounts {
		crafted[l.Scene.Key(scene.FaultAccount(index, i)).Public()] = true
	}
	told := &lie{Period: fault.Period, allies: fault.AlliedWith, starves: true,
		report: func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp {
			if crafted[tx.Body.Account()] {
				return stamp + tooLate
			}
			return stamp
		}}
	sites := traffic.MakerSites(l.w)
	racing := slices.ContainsFunc(l.w.Faults, func(race workload.Fault) bool {
		return race.Kind == workload.LieFrontrun && race.Start() < fault.End() && fault.Start() < race.End() &&
			slices.ContainsFunc(race.VictimMakers, func(maker int) bool { return l.nearest(sites[maker], fault.AlliedWith) == l.Self })
	})
	if racing && fault.Gap > 0 {
		told.act = func(ctx context.Context) error { return l.plant(ctx, fault) }
	}
	return told
}

// plant sends a stream of transactions that each reach one region first, and the others a gap apart in turn.
// Groups that mixed regions would be undone at once by their neighbours' relays. With a gap longer than a relay takes,
// this is sending to few operators, and stretches the spread as far as a client can.
func (l *Liar) plant(ctx context.Context, fault workload.ClientFault) error {
	c, err := l.connect(ctx, fault.Start())
	if c == nil {
		return err
	}
	defer c.Close()
	regions, gap := l.regions(fault.CycleLen, fault.AlliedWith), fault.Gap.Duration()
	step := max(min(gap, 40*time.Millisecond)/setsPerGap, time.Millisecond)
	site := []int{l.Self}
	slices.SortFunc(regions, func(a, b []int) int { return int(l.span(site, b) - l.span(site, a)) })
	stair, random := os.Getenv("LIAR_STAIR") != "", l.Scene.Random("plant", uint64(l.Self))
	var legs agenda.Agenda[client.Batch]
	for at := fault.Start(); at < fault.End() && l.Scene.Clock.SleepUntil(ctx, at); at += time.Millisecond {
		if (at-fault.Start())%step < time.Millisecond {
			for member := range regions {
				txs := []protocol.Tx{l.trade(planter, 1).Body}
				if stair {
					if member < len(regions)-1 {
						legs.Add(at, client.Batch{Txs: txs, To: slices.Concat(regions[:member+1]...)})
						legs.Add(at+time.Duration(float64(gap)*(0.5+random.Float64()*2.5)), client.Batch{Txs: txs, To: slices.Concat(regions[member+1:]...)})
					} else {
						legs.Add(at, client.Batch{Txs: txs})
					}
					continue
				}
				for leg := range regions {
					legs.Add(at+time.Duration(leg)*gap, client.Batch{Txs: txs, To: regions[(member+leg)%len(regions)]})
				}
			}
		}
		for batch, due := legs.Take(at); due; batch, due = legs.Take(at) {
			if err := c.Send(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// regions splits the honest operators into at most count groups of neighbours, by merging the nearest two sites or
// groups that together could still be outvoted, and failing that the nearest two.
func (l *Liar) regions(count int, allies []int) (groups [][]int) {
	for operator := range l.g.N() {
		if !slices.Contains(allies, operator) {
			groups = append(groups, []int{operator})
		}
	}
	for len(groups) > max(count, 1) {
		first, second, least := 0, 0, time.Duration(-1)
		for i := range groups {
			for j := range i {
				cost := l.span(groups[i], groups[j])
				if len(groups[i])+len(groups[j]) > l.g.F() {
					cost += time.Hour * time.Duration(len(groups[i])+len(groups[j]))
				}
				if least < 0 || cost < least {
					first, second, least = j, i, cost
				}
			}
		}
		groups[first] = append(groups[first], groups[second]...)
		groups = slices.Delete(groups, second, second+1)
	}
	return groups
}

// span is the longest round trip between two groups of operators.
func (l *Liar) span(these, those []int) (longest time.Duration) {
	for _, a := range these {
		for _, b := range those {
			longest = max(longest, l.w.RoundTrip(l.w.SiteOf(a), l.w.SiteOf(b)))
		}
	}
	return longest
}
