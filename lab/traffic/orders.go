package traffic

import (
	"time"

	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

// rates splits a phase's rate. Cold accounts are non-makers, and take from the makers only what the rest cannot give.
func (p *Plan) rates(phase int) (orders, makers float64) {
	total := p.w.Phases[phase].TxPerS
	cold := float64(p.w.Phases[phase].ColdAccounts) / float64(p.w.Phases[phase].Seconds)
	makers = max(min(total*p.w.MakerShare(phase), total-cold), 0)
	return max(total-cold-makers, 0), makers
}

// warmAccounts is how many accounts, from rank 0, may send at any time. The rest stay silent until their phase.
func (p *Plan) warmAccounts() int {
	warm := p.w.Accounts
	for _, phase := range p.w.Phases {
		warm -= phase.ColdAccounts
	}
	return max(warm, 1)
}

func (p *Plan) addOrders() {
	random, ranks := p.scene.Random("orders"), newZipf(p.warmAccounts(), p.w.ZipfS)
	rate := byPhase(p.w, func(phase int) float64 {
		orders, _ := p.rates(phase)
		return orders
	})
	p.addFlow(arrivals(pulsed(p.w.Pulses, rate), random.ExpFloat64), func(at time.Duration) {
		from := p.anyone(random, NoFault)
		from.relayed = random.Float64() < p.w.Submit.OneGateway
		account := scene.Account(ranks.pick(random.Float64()))
		p.add(at, record.Order, p.crowd.seat(account, from), fresh(account, at, scene.Take, random))
	})
}

func (p *Plan) addColdAccounts() {
	random, account := p.scene.Random("cold"), scene.Account(p.warmAccounts())
	phase, done := 0, 0
	draw := func() time.Duration {
		for ; phase < len(p.w.Phases); phase, done = phase+1, 0 {
			if count := p.w.Phases[phase].ColdAccounts; done < count {
				done++
				return p.w.PhaseStart(phase) + (p.w.Phases[phase].Seconds * workload.Seconds((float64(done)-0.5)/float64(count))).Duration()
			}
		}
		return record.Never
	}
	p.addFlow(draw, func(at time.Duration) {
		from := p.anyone(random, NoFault)
		from.relayed = random.Float64() < p.w.Submit.OneGateway
		p.add(at, record.Order, p.crowd.seat(account, from), fresh(account, at, scene.Take, random))
		account++
	})
}

func (p *Plan) addProbes() {
	probes, random, accounts := p.w.Probes, p.scene.Random("probes"), p.warmAccounts()
	rate := byPhase(p.w, func(phase int) float64 {
		if p.w.Phases[phase].TxPerS < workload.MinProbeRate {
			return 0
		}
		return probes.PairsPerS
	})
	p.addFlow(arrivals(rate, random.ExpFloat64), func(at time.Duration) {
		lead := probes.Lead[random.IntN(len(probes.Lead))].Duration()
		firstSite := p.w.Sites.Index(probes.FirstSites[random.IntN(len(probes.FirstSites))])
		secondSite := firstSite
		if name := probes.SecondSites[random.IntN(len(probes.SecondSites))]; name != workload.SameSite {
			secondSite = p.w.Sites.Index(name)
		}
		pair, victim := p.newPair(), random.IntN(accounts)
		taker := (victim + 1 + random.IntN(max(accounts-1, 1))) % accounts
		from, account := p.crowd.near(p.clientAt(firstSite, random, NoFault), scene.Account(victim), -1)
		first := p.add(at, record.ProbeFirst, from, fresh(account, at, scene.Cancel, random))
		first.Pair, first.Lead = pair, lead
		from, account = p.crowd.near(p.clientAt(secondSite, random, NoFault), scene.Account(taker), from.member)
		second := p.add(at+lead, record.ProbeSecond, from, fresh(account, at+lead, scene.Take, random))
		second.Pair, second.Lead = pair, lead
	})
}
