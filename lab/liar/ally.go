package liar

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/internal/core/pool"
	"tidewater/lab/agenda"
	"tidewater/lab/scene"
	"tidewater/lab/traffic"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// plantEvery is how densely allies plant: a chain of cycles gains most from many small steps back in time.
const plantEvery = 10 * time.Millisecond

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
			if crafted[accountOf(tx)] {
				return stamp + tooLate
			}
			return stamp
		}}
	sites := traffic.MakerSites(l.w)
	racing := slices.ContainsFunc(l.w.Faults, func(race workload.Fault) bool {
		return race.Kind == workload.LieFrontrun && race.Start() < fault.End() && fault.Start() < race.End() &&
			slices.ContainsFunc(race.VictimMakers, func(maker int) bool { return l.nearest(sites[maker], fault.AlliedWith) == l.Self })
	})
	if racing {
		told.act = func(ctx context.Context) error { return l.plant(ctx, fault) }
	}
	return told
}

// plant sends two streams, and leaves it to the order to find the longest chain through them. A rotation reaches
// each region a gap after the one before. A staircase goes only to the farthest regions, and so stretches the spread
// to the time that relays take. Groups that mixed regions would be undone at once by their neighbours' relays.
func (l *Liar) plant(ctx context.Context, fault workload.ClientFault) error {
	c, err := l.connect(ctx, fault.Start())
	if c == nil {
		return err
	}
	defer c.Close()
	regions, here := l.regions(fault.CycleLen, fault.AlliedWith), []int{l.Self}
	slices.SortStableFunc(regions, func(a, b []int) int { return cmp.Compare(l.span(here, b), l.span(here, a)) })
	var legs agenda.Agenda[client.Batch]
	for at := fault.Start(); at < fault.End() && l.Scene.Clock.SleepUntil(ctx, at); at += time.Millisecond {
		for first := 0; first < len(regions) && (at-fault.Start())%plantEvery == 0; first++ {
			rotated := []protocol.Tx{l.trade(planter, 1).Body.Tx()}
			for leg := range regions {
				legs.Add(at+time.Duration(leg)*fault.Gap.Duration(), client.Batch{Txs: rotated, To: regions[(first+leg)%len(regions)]})
			}
			legs.Add(at, client.Batch{Txs: []protocol.Tx{l.trade(planter, 1).Body.Tx()}, To: slices.Concat(regions[:first+1]...)})
		}
		for batch, due := legs.Take(at); due; batch, due = legs.Take(at) {
			if err := c.Send(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// regions splits the honest operators into at most count groups of neighbours, by merging the nearest two groups
// that together have at most f, since more would veto an edge, and failing that the smallest two.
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
