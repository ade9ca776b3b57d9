package traffic

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

// FaultAccounts is how many accounts a client fault spreads its transactions over.
const FaultAccounts = 1000

// hostile makes the transactions of one entry of client_faults.
type hostile struct {
	*Plan
	workload.ClientFault
	index  int
	random *rand.Rand
}

// addFault plans the kinds that send transactions of their own. The others change how the load behaves.
func (p *Plan) addFault(index int) {
	h := &hostile{p, p.w.ClientFaults[index], index, p.scene.Random("client fault", uint64(index))}
	poisson := func(rate float64, emit func(time.Duration)) {
		p.addFlow(arrivals(during(h.Period, rate), h.random.ExpFloat64), emit)
	}
	switch h.Kind {
	case workload.SubsetSend:
		poisson(h.TxPerS, h.subset)
	case workload.StaggeredSend:
		poisson(h.TxPerS, h.staggered)
	case workload.CraftedOrder:
		p.addFlow(arrivals(during(h.Period, h.TxPerS/float64(h.CycleLen)), evenly), h.crafted())
	case workload.NonceConflict:
		poisson(h.TxPerS/2, h.conflict)
	case workload.NonceGap:
		accounts, rate := max(h.Accounts, 1), h.TxPerS
		if rate == 0 {
			rate = float64(accounts)
		}
		poisson(rate, h.gap(accounts))
	case workload.Replay:
		p.history.reach = max(p.history.reach, h.Age[1].Duration()+time.Second)
		p.signed.reach = p.history.reach
		poisson(h.TxPerS, h.replay)
	case workload.BadSignature:
		poisson(h.TxPerS, h.badSignature)
	case workload.Malformed:
		h.addMalformed(poisson)
	case workload.OneAccountFlood, workload.FreshKeyFlood:
		site, account := p.sites.pick(h.random.Float64()), scene.FaultAccount(index, 0)
		poisson(h.TxPerS, func(at time.Duration) {
			from, c := p.clientAt(site, h.random, index), fresh(account, at, scene.Take, h.random)
			c.size = h.Payload
			p.add(at, record.Flood, from, c)
			if h.Kind == workload.FreshKeyFlood {
				account++
			}
		})
	}
}

// Clients spreads count acts of a client fault evenly over a period and by weight over the sites, and yields the time
// and the site of those that are this part's. It may be called from any goroutine.
func (p *Plan) Clients(fault int, period workload.Period, count int) iter.Seq2[time.Duration, int] {
	return func(yield func(time.Duration, int) bool) {
		random := p.scene.Random("clients", uint64(fault))
		for i := 0; i < count && period.For >= 0; i++ {
			at := period.At + period.For*workload.Seconds(i)/workload.Seconds(count)
			if from := p.anyone(random, fault); p.options.Part.Owns(from.site, from.lot) && !yield(at.Duration(), from.site) {
				return
			}
		}
	}
}

func (h *hostile) client() sender { return h.anyone(h.random, h.index) }

func (h *hostile) content(at time.Duration) content {
	return fresh(scene.FaultAccount(h.index, h.random.IntN(cmp.Or(h.Accounts, FaultAccounts))), at, scene.Take, h.random)
}

func (h *hostile) subset(at time.Duration) {
	from := h.client()
	var candidates []int
	if h.Pick == "farthest" {
		candidates = h.w.Nearest(from.site)
		slices.Reverse(candidates)
	} else {
		candidates = h.random.Perm(h.w.Operators)
	}
	candidates = slices.DeleteFunc(candidates, func(operator int) bool {
		return slices.Contains(h.AlsoTo, operator) || h.w.FaultyAt(operator, at)
	})
	if targets := slices.Concat(candidates[:min(h.HonestTargets, len(candidates))], h.AlsoTo); len(targets) > 0 {
		h.add(at, record.Subset, from, h.content(at)).Legs = []Leg{{Operators: targets}}
	}
}

func (h *hostile) staggered(at time.Duration) {
	operators := h.random.Perm(h.w.Operators)
	first, rest := operators[:h.FirstTargets], operators[h.FirstTargets:]
	if len(h.LateTo) > 0 {
		first, rest = slices.DeleteFunc(operators, func(operator int) bool { return slices.Contains(h.LateTo, operator) }), h.LateTo
	}
	legs := []Leg{{Operators: first}}
	if len(rest) > 0 {
		legs = append(legs, Leg{LogUniform(h.RestAfter, h.random).Duration(), rest})
	}
	h.add(at, record.Staggered, h.client(), h.content(at)).Legs = legs
}

// cycleGroup is the group of a crafted cycle to which an operator belongs. Group g gets member g of each set first.
func cycleGroup(operator, cycleLen int) int { return operator % cycleLen }

// crafted sends sets of transactions that each group of operators sees in another rotation.
// Chained sets start evenly, and so overlap. Unchained ones go in volleys, with a quiet time between.
func (h *hostile) crafted() func(time.Duration) {
	gap, groups := h.Gap.Duration(), make([][]int, h.CycleLen)
	for operator := range h.w.Operators {
		group := cycleGroup(operator, h.CycleLen)
		groups[group] = append(groups[group], operator)
	}
	legs := make([][]Leg, h.CycleLen)
	for member := range legs {
		for step := range h.CycleLen {
			legs[member] = append(legs[member], Leg{time.Duration(step) * gap, groups[(member-step+h.CycleLen)%h.CycleLen]})
		}
	}
	volley := 2 * time.Duration(h.CycleLen) * gap
	return func(at time.Duration) {
		if !h.Chained && volley > 0 {
			at = at.Truncate(volley) + volley
		}
		from, set := h.client(), h.newPair()
		for member := range legs {
			c := h.content(at)
			c.nonce += uint64(member)
			tx := h.add(at, record.Crafted, from, c)
			tx.Pair, tx.Legs = set, legs[member]
		}
	}
}

func (h *hostile) conflict(at time.Duration) {
	split := h.Split
	if len(split) == 0 {
		split = []int{h.w.Operators / 2, h.w.Operators - h.w.Operators/2}
	}
	from, c, pair, operators := h.client(), h.content(at), h.newPair(), h.random.Perm(h.w.Operators)
	for _, size := range split {
		tx := h.add(at, record.NonceConflict, from, c)
		tx.Pair, tx.Legs = pair, []Leg{{Operators: operators[:size]}}
		operators, c.trade, c.noise = operators[size:], scene.Cancel, h.random.Uint64()
	}
}

// gap has each account count 1, 3, 4, 5 and so on.
func (h *hostile) gap(accounts int) func(time.Duration) {
	sent := 0
	return func(at time.Duration) {
		c := fresh(scene.FaultAccount(h.index, sent%accounts), at, scene.Take, h.random)
		if c.nonce = uint64(sent/accounts) + 1; c.nonce > 1 {
			c.nonce++
		}
		sent++
		h.add(at, record.NonceGap, h.client(), c)
	}
}

func (h *hostile) replay(at time.Duration) {
	c, ok := h.history.near(at - uniform(h.Age, h.random).Duration())
	if !ok {
		return
	}
	tx := h.add(at, record.Replay, h.client(), c)
	if h.random.Float64() < h.ResignFraction {
		tx.variant = variant{resigned, h.random.Uint64()}
	}
}

// forger is a bad signature that waits for the next maker's transaction, to copy it and get there first.
type forger struct {
	from sender
	salt uint64
}

func (h *hostile) badSignature(at time.Duration) {
	f := forger{h.client(), h.random.Uint64()}
	if _, makers := h.rates(h.w.PhaseAt(at)); h.random.Float64() < h.ClaimMakerIdentity && makers > 0 {
		h.forgers = append(h.forgers, f)
		return
	}
	h.add(at, record.BadSignature, f.from, h.content(at)).variant = variant{badlySigned, f.salt}
}

func (p *Plan) forge(c content) {
	for _, f := range p.forgers {
		p.add(max(c.made-foresight, 0), record.BadSignature, f.from, c).variant = variant{badlySigned, f.salt}
	}
	p.forgers = p.forgers[:0]
}

func (h *hostile) addMalformed(poisson func(float64, func(time.Duration))) {
	var forms []form
	for _, name := range h.Forms {
		if form, known := malformedForms[name]; known {
			forms = append(forms, form)
		} else {
			h.NotRun = append(h.NotRun, "malformed: "+name)
		}
	}
	if len(forms) == 0 {
		return
	}
	poisson(h.TxPerS, func(at time.Duration) {
		h.add(at, record.Malformed, h.client(), h.content(at)).variant = variant{forms[h.random.IntN(len(forms))], h.random.Uint64()}
	})
}
