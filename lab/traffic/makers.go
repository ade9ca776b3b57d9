package traffic

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/lab/agenda"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

// makers fills the makers' share of the arrivals. An arrival cancels and replaces a quote whose time is up, or else
// opens a new one. A replacement takes the place of the next arrival, which keeps the rate and the pulses exact.
type makers struct {
	plan     *Plan
	random   *rand.Rand
	busiest  picker
	senders  []sender
	quoted   []int           // by maker, for taking its accounts in turn
	leaves   []time.Duration // by maker of a crowd, when its latest frame is due
	nonces   []uint64        // by account, from the first maker's first
	open     agenda.Agenda[quote]
	borrowed bool
}

type quote struct {
	maker   int
	account scene.Account
}

func (p *Plan) addMakers() {
	if p.w.Makers.Count == 0 {
		return
	}
	weights := zipfWeights(p.w.Makers.Count, p.w.Makers.ZipfS)
	m := &makers{
		plan: p, random: p.scene.Random("makers"), busiest: newPicker(weights),
		quoted: make([]int, len(weights)), nonces: make([]uint64, len(weights)*p.w.Makers.AccountsEach),
	}
	m.place(weights)
	if p.crowd != nil {
		m.leaves = slices.Repeat([]time.Duration{-time.Hour}, len(weights))
		p.crowd.seatMakers(m.senders)
	}
	rate := byPhase(p.w, func(phase int) float64 {
		_, makers := p.rates(phase)
		return makers
	})
	p.addFlow(arrivals(pulsed(p.w.Pulses, rate), m.random.ExpFloat64), m.arrive)
}

// MakerRate is how many transactions a second some makers send in a phase.
func MakerRate(w *workload.Workload, phase int, makers []int) (rate float64) {
	weights := zipfWeights(w.Makers.Count, w.Makers.ZipfS)
	each := w.Phases[phase].TxPerS * w.MakerShare(phase) / newPicker(weights).total()
	for _, maker := range makers {
		rate += each * weights[maker]
	}
	return rate
}

// MakerSites puts each maker, busiest first, at the site that is furthest below its share of the flow.
func MakerSites(w *workload.Workload) (sites []int) {
	weights, owed := zipfWeights(w.Makers.Count, w.Makers.ZipfS), w.Sites.Weights(w.Makers.Sites)
	for site, share := range owed {
		if share == 0 {
			owed[site] = math.Inf(-1)
		}
	}
	total := newPicker(weights).total()
	for _, weight := range weights {
		site := slices.Index(owed, slices.Max(owed))
		owed[site] -= weight / total
		sites = append(sites, site)
	}
	return sites
}

// place puts each maker at its site, in the generator that has least so far.
func (m *makers) place(weights []float64) {
	part := m.plan.options.Part
	load, seated := make([]float64, part.Count), map[[2]int]int{}
	for maker, site := range MakerSites(m.plan.w) {
		weight := weights[maker]
		generator := slices.Index(load, slices.Min(load))
		if part.Holds(site) {
			load[generator] += weight
		}
		seat := seated[[2]int{site, generator}]
		seated[[2]int{site, generator}]++
		m.senders = append(m.senders, sender{site: site, lot: seat*part.Count + generator, maker: maker, fault: NoFault})
	}
}

func (m *makers) arrive(at time.Duration) {
	if m.borrowed {
		m.borrowed = false
		return
	}
	w := m.plan.w
	if w.Phases[w.PhaseAt(at)].CancelOnly {
		q, ok := m.open.Take(record.Never)
		if !ok {
			q = m.nextAccount(m.busiest.pick(m.random.Float64()))
		}
		m.send(at, record.Cancel, scene.Cancel, q)
		return
	}
	old, replacing := m.open.Take(at)
	maker := old.maker
	if replacing {
		m.send(at, record.Cancel, scene.Cancel, old)
		m.borrowed = true
	} else {
		maker = m.busiest.pick(m.random.Float64())
	}
	q := m.nextAccount(maker)
	m.send(at, record.Quote, scene.Quote, q)
	if m.random.Float64() < w.Makers.CancelFraction {
		m.open.Add(at+LogUniform(w.Makers.ReplaceAfter, m.random).Duration(), q)
	}
}

func (m *makers) nextAccount(maker int) quote {
	m.quoted[maker]++
	return quote{maker, m.plan.scene.MakerAccount(maker, m.quoted[maker]%m.plan.w.Makers.AccountsEach)}
}

func (m *makers) send(at time.Duration, kind record.Kind, trade scene.Trade, q quote) {
	from := m.senders[q.maker]
	from.relayed = m.random.Float64() < m.plan.w.Submit.OneGateway
	if m.leaves != nil && !from.relayed {
		from.held = m.gather(q.maker, at) - at
	}
	nonce := &m.nonces[q.account-m.plan.scene.MakerAccount(0, 0)]
	*nonce++
	c := content{account: q.account, nonce: *nonce, made: at, trade: trade, noise: m.random.Uint64()}
	m.plan.add(at, kind, from, c)
	m.plan.forge(c)
}

// gather returns when a transaction leaves. As in package client, an idle maker sends at once, and a busy one keeps
// its frames maker_gather_ms apart.
func (m *makers) gather(maker int, at time.Duration) time.Duration {
	if at > m.leaves[maker] {
		m.leaves[maker] = max(at, m.leaves[maker]+m.plan.w.Crowd.MakerGather.Duration())
	}
	return m.leaves[maker]
}
