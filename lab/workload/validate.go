package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"tidewater/internal/door/doorlink"
	"tidewater/protocol"
)

// Limits on what a file may ask for.
const (
	maxOperators = 125
	maxSites     = 200
	maxAccounts  = 100_000_000
	maxMakers    = 30_000
	maxPayload   = 1 << 20
	maxRate      = 100_000_000
	maxSeconds   = 7 * 24 * 3600
	maxSessions  = 100_000
	maxClients   = 10_000_000
)

// problems gathers everything that is wrong with a file, so that one attempt shows it all.
type problems struct {
	w    *Workload
	list []error
}

func (p *problems) need(ok bool, format string, args ...any) {
	if !ok {
		p.list = append(p.list, fmt.Errorf(format, args...))
	}
}

func (p *problems) within(name string, value, low, high float64) {
	p.need(value >= low && value <= high, "%s is %g, outside %g to %g", name, value, low, high)
}

func (p *problems) oneOf(name, value string, allowed ...string) {
	p.need(slices.Contains(allowed, value), "%s is %q, not one of %q", name, value, allowed)
}

func (p *problems) weights(name string, weights ...float64) {
	sum := 0.0
	for _, weight := range weights {
		p.within(name+": a weight", weight, 0, 1)
		sum += weight
	}
	p.need(math.Abs(sum-1) < 0.005, "%s: weights sum to %g, not 1", name, sum)
}

func (p *problems) sites(name string, sites ...string) {
	for _, site := range sites {
		p.need(p.w.Sites.Index(site) >= 0, "%s names %q, which is not in sites", name, site)
	}
}

func (p *problems) siteWeights(name string, weights map[string]float64) {
	p.sites(name, slices.Sorted(maps.Keys(weights))...)
	p.weights(name, slices.Collect(maps.Values(weights))...)
}

func (p *problems) indexes(name string, list []int, count int) {
	for i, index := range list {
		p.need(index >= 0 && index < count, "%s lists %d, outside 0 to %d", name, index, count-1)
		p.need(!slices.Contains(list[:i], index), "%s lists %d twice", name, index)
	}
}

func (p *problems) period(name string, period Period) {
	p.within(name+".at_s", float64(period.At), 0, maxSeconds)
	p.within(name+".for_s", float64(period.For), 0, maxSeconds)
}

func (w *Workload) validate() error {
	p := &problems{w: w}
	p.need(w.Name != "", "name is empty")
	p.need(w.Operators >= 5 && w.Operators <= maxOperators && w.Operators%4 == 1,
		"operators is %d: it must be 4f+1, from 5 to %d", w.Operators, maxOperators)
	p.need(len(w.Sites) <= maxSites, "sites has more than %d entries", maxSites)
	if p.list != nil {
		return errors.Join(p.list...)
	}
	p.checkMap()
	p.checkTraffic()
	p.within("doors", float64(w.Doors), 0, doorlink.MaxDoors)
	if w.Passes != nil {
		p.within("passes.free_calls", float64(w.Passes.FreeCalls), float64(protocol.LeastFree.Calls), 1e6)
	}
	if w.Crowd != nil {
		p.within("crowd.retail_clients", float64(w.Crowd.RetailClients), 0, maxClients)
		p.within("crowd.maker_gather_ms", float64(w.Crowd.MakerGather), 0, 1000)
		p.need(w.Crowd.RetailClients != 0 || !w.hasRetailTraffic(), "crowd.retail_clients is 0, but not all the traffic is the makers'")
	}
	for i, machine := range w.Machines {
		p.checkMachine(fmt.Sprintf("machines[%d]", i), machine)
	}
	for i, fault := range w.Faults {
		p.checkFault(fmt.Sprintf("faults[%d]", i), fault)
	}
	for i, fault := range w.ClientFaults {
		p.checkClientFault(fmt.Sprintf("client_faults[%d]", i), fault)
	}
	for i, exception := range w.LatencyExceptions {
		p.need(exception.From <= exception.To, "latency_exceptions[%d] ends before it starts", i)
	}
	return errors.Join(p.list...)
}

func (w *Workload) hasRetailTraffic() bool {
	for i, phase := range w.Phases {
		if phase.TxPerS > 0 && w.MakerShare(i) < 1 || phase.ColdAccounts > 0 {
			return true
		}
	}
	return w.Probes.PairsPerS > 0
}

func (p *problems) checkMap() {
	w, placed, pairs := p.w, 0, map[string]bool{}
	for a, site := range w.Sites {
		p.within("sites."+site.Name, float64(site.Operators), 0, maxOperators)
		placed += site.Operators
		for b, other := range w.Sites {
			pairs[site.Name+"-"+other.Name] = true
			there, given := w.roundTrip(a, b)
			back, _ := w.roundTrip(b, a)
			if a < b {
				p.need(given || len(w.RTT) == 0, "rtt_ms lacks %s-%s", site.Name, other.Name)
				p.need(there == back, "rtt_ms gives %s-%s two values", site.Name, other.Name)
			}
		}
	}
	p.need(placed == w.Operators, "sites hold %d operators, not %d", placed, w.Operators)
	for _, pair := range slices.Sorted(maps.Keys(w.RTT)) {
		p.need(pairs[pair], "rtt_ms names %q, which is not a pair of sites", pair)
		p.within("rtt_ms."+pair, float64(w.RTT[pair]), 0, 60_000)
	}
	p.within("jitter_ms", float64(w.Jitter), 0, 60_000)
	p.within("loss_percent", w.LossPercent, 0, 100)
	p.within("detour_ms", float64(w.Detour), 0, 60_000)
	p.need(w.Detour == 0 || w.Crowd != nil || w.Bundles(), "detour_ms needs a crowd, or format 2")
	p.siteWeights("client_sites", w.ClientSites)
	for i, event := range w.NetworkEvents {
		name := fmt.Sprintf("network_events[%d]", i)
		p.period(name, event.Period)
		p.sites(name+".sites", event.Sites...)
		p.within(name+".add_rtt_ms", float64(event.AddRTT), 0, 60_000)
		p.within(name+".loss_percent", event.LossPercent, 0, 100)
	}
}

func (p *problems) checkTraffic() {
	w := p.w
	p.within("format", float64(w.Format), 1, 2)
	p.within("accounts", float64(w.Accounts), 1, maxAccounts)
	p.within("zipf_s", w.ZipfS, 0, 10)
	p.within("makers.count", float64(w.Makers.Count), 0, maxMakers)
	if w.Makers.Count > 0 {
		p.within("makers.accounts_each", float64(w.Makers.AccountsEach), 1, 1000)
		p.within("makers.zipf_s", w.Makers.ZipfS, 0, 10)
		p.within("makers.cancel_fraction", w.Makers.CancelFraction, 0, 1)
		p.need(w.Makers.CancelFraction == 0 || w.Makers.ReplaceAfter[0] > 0, "makers.replace_after_ms must be above 0")
		p.siteWeights("makers.sites", w.Makers.Sites)
	}
	var weights []float64
	for _, pair := range w.PayloadBytes {
		p.within("payload_bytes: a size", pair[0], 1, maxPayload)
		weights = append(weights, pair[1])
	}
	p.weights("payload_bytes", weights...)
	p.need(len(w.Phases) > 0, "phases is empty")
	cold := 0
	for i, phase := range w.Phases {
		name := fmt.Sprintf("phases[%d]", i)
		p.within(name+".seconds", float64(phase.Seconds), 0.001, maxSeconds)
		p.within(name+".tx_per_s", phase.TxPerS, 0, maxRate)
		p.within(name+": the makers' share", w.MakerShare(i), 0, 1)
		p.need(w.MakerShare(i) == 0 || w.Makers.Count > 0, "%s gives makers a share, but there are none", name)
		p.within(name+".cold_accounts", float64(phase.ColdAccounts), 0, min(maxAccounts, phase.TxPerS*float64(phase.Seconds)+1))
		cold += phase.ColdAccounts
	}
	p.need(cold <= w.Accounts, "phases ask for %d cold accounts, of %d accounts", cold, w.Accounts)
	if w.Pulses != (Pulses{}) {
		p.within("pulses.share", w.Pulses.Share, 0, 1)
		p.need(w.Pulses.Width > 0 && w.Pulses.Width <= w.Pulses.Period, "pulses.width_ms must be above 0 and at most period_ms")
	}
	if len(w.SignatureMix) > 0 {
		p.weights("signature_mix", slices.Collect(maps.Values(w.SignatureMix))...)
	}
	p.weights("submit", w.Submit.All, w.Submit.OneGateway)
	p.within("feed_readers", float64(w.FeedReaders), 0, 1000)
	p.within("probes.pairs_per_s", w.Probes.PairsPerS, 0, maxRate)
	if w.Probes.PairsPerS > 0 {
		p.need(len(w.Probes.Lead) > 0 && slices.Min(w.Probes.Lead) >= 0, "probes.lead_ms must list leads of 0 or more")
		p.sites("probes.first_sites", w.Probes.FirstSites...)
		p.sites("probes.second_sites", slices.DeleteFunc(slices.Clone(w.Probes.SecondSites), func(s string) bool { return s == SameSite })...)
	}
}

func (p *problems) checkFault(name string, f Fault) {
	w := p.w
	p.period(name, f.Period)
	p.need(len(f.Operators) > 0, "%s lists no operators", name)
	p.indexes(name+".operators", f.Operators, w.Operators)
	p.indexes(name+".others", f.Others, w.Operators)
	p.indexes(name+".serve_only", f.ServeOnly, w.Operators)
	p.indexes(name+".victim_makers", f.VictimMakers, w.Makers.Count)
	p.within(name+".victim_account_share", f.VictimAccountShare, 0, 1)
	p.need(min(f.On, f.Off, f.Window, f.Delay) >= 0 && min(f.IOPS, f.MiBPerS, f.RacesPerS, f.TxPerS, f.DelayFractionOfTimeout) >= 0 && f.GrindTries >= 0,
		"%s has a negative value", name)
	if f.Door != nil {
		p.need(*f.Door >= 0 && *f.Door < w.Doors, "%s.door is %d, but doors is %d, and they count from 0", name, *f.Door, w.Doors)
		p.need(len(f.Others) == 0, "%s.others cannot go with door, since a door is cut off from its own core", name)
	}
	switch f.Kind {
	case Kill:
		if f.Mode != "" {
			p.oneOf(name+".mode", f.Mode, Graceful, Crash, PowerLoss)
		}
	case Pause:
		p.need(f.On == 0 && f.Off == 0 || f.On >= 1 && f.Off >= 1, "%s needs both on_ms and off_ms, of 1 or more, or neither", name)
	case Partition:
		p.need(!slices.ContainsFunc(f.Others, f.Hits), "%s has an operator on both sides", name)
	case OldDisk:
		p.within(name+".snapshot_at_s", float64(f.SnapshotAt), 0, float64(f.At))
	case SlowDisk:
		p.need(f.IOPS > 0 || f.MiBPerS > 0, "%s needs iops or mib_s", name)
	case LieFrontrun:
		p.within(name+".chains_per_s", f.ChainsPerS, 0, 1000)
	case LieTwins:
		p.need(len(f.Operators) == 1 && f.RacesPerS > 0, "%s needs one operator, and races_per_s", name)
	case Equivocate:
		p.need(len(f.Groups) == 2, "%s needs two groups", name)
		p.indexes(name+".groups", slices.Concat(f.Groups...), w.Operators)
	}
	if f.Faulty() && f.For > 0 {
		// A millisecond in, so that the rounding of scaled times cannot make back-to-back faults overlap.
		faulty, excused := w.countFaulty(f.Start() + time.Millisecond)
		p.need(faulty <= w.F() || excused, "%s makes %d operators faulty at once, more than f = %d, without beyond_f", name, faulty, w.F())
	}
}

func (w *Workload) countFaulty(t time.Duration) (count int, beyondF bool) {
	for operator := range w.Operators {
		if w.FaultyAt(operator, t) {
			count++
		}
	}
	return count, slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.BeyondF && f.Covers(t) })
}

func (p *problems) checkClientFault(name string, f ClientFault) {
	n := p.w.Operators
	p.period(name, f.Period)
	p.within(name+".tx_per_s", f.TxPerS, 0, maxRate)
	p.within(name+".share", f.Share, 0, 1)
	p.indexes(name+".also_to", f.AlsoTo, n)
	p.indexes(name+".planted_from", f.PlantedFrom, n)
	p.indexes(name+".allied_with", f.AlliedWith, n)
	switch f.Kind {
	case Retry:
		p.need(f.After >= 1 && f.MaxTries > 0, "%s needs after_ms and max_tries of 1 or more", name)
	case Reconnect:
		p.need(f.Every >= 0.001, "%s needs every_s", name)
	case ConnectStorm:
		p.within(name+".new_sessions", float64(f.NewSessions), 1, maxSessions)
	case ReceiptLookup:
		p.within(name+".per_s", f.PerS, 0, maxRate)
		p.need(f.SubmittedBetween[0] < f.SubmittedBetween[1], "%s needs submitted_between_s", name)
	case Spam:
		p.within(name+".count", float64(f.Count), 1, maxSessions)
		p.need(f.TxPerS > 0 && f.Payload > 0, "%s needs tx_per_s and payload", name)
	case SlowReader:
		p.within(name+".count", float64(f.Count), 1, maxSessions)
		p.within(name+".read_bytes_per_s", f.ReadBytesPerS, 0, 1e12)
	case SubsetSend:
		p.within(name+".honest_targets", float64(f.HonestTargets), 0, float64(n))
		p.need(f.HonestTargets+len(f.AlsoTo) > 0, "%s sends to nobody", name)
		if f.Pick != "" {
			p.oneOf(name+".pick", f.Pick, "random", "farthest")
		}
	case StaggeredSend:
		p.within(name+".accounts", float64(f.Accounts), 0, 1_000_000)
		if p.indexes(name+".late_to", f.LateTo, n); len(f.LateTo) > 0 {
			p.need(f.FirstTargets == 0 && len(f.LateTo) < n, "%s.late_to must leave an operator out, and cannot go with first_targets", name)
		} else {
			p.within(name+".first_targets", float64(f.FirstTargets), 1, float64(n))
		}
	case CraftedOrder:
		p.within(name+".cycle_len", float64(f.CycleLen), 2, float64(n))
		p.within(name+".gap_ms", float64(f.Gap), 0, 10_000)
	case NonceConflict:
		if len(f.Split) > 0 {
			p.need(len(f.Split) == 2 && slices.Min(f.Split) > 0 && slices.Max(f.Split) < n && f.Split[0]+f.Split[1] <= n,
				"%s.split must be two group sizes that sum to at most %d", name, n)
		}
	case NonceGap:
		p.within(name+".accounts", float64(f.Accounts), 0, 1_000_000)
	case Replay:
		p.within(name+".resign_fraction", f.ResignFraction, 0, 1)
	case BadSignature:
		p.within(name+".claim_maker_identity", f.ClaimMakerIdentity, 0, 1)
		p.need(f.ClaimMakerIdentity == 0 || p.w.Makers.Count > 0, "%s claims a maker's identity, but there are no makers", name)
	case Malformed:
		p.need(len(f.Forms) > 0, "%s lists no forms", name)
	}
}
