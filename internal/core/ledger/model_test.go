package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/settle"
	"tidewater/protocol"
)

// model states the ledger's rules with plain maps that forget nothing. It has no bars, and abandons nothing.
type model struct {
	config Config
	facts  map[protocol.Ref]fact
	rule   *order.Order

	slots       map[protocol.Ref]order.Slot // of what is pending
	out, placed map[protocol.Ref]bool
	firsts      map[protocol.Ref]map[int]listing // the first counted report, by name and lane
	frontiers   []protocol.Stamp
	idsFrom     protocol.Stamp // IDs count from this expiry on, if it is not zero

	crossover protocol.Stamp // format 1 dies by the horizon from this expiry on, if it is not zero

	horizon, grace, nextGrace, sinceGrace protocol.Stamp
	lags, lost                            []protocol.Stamp
	heldSince, told                       protocol.Stamp // the last entry's time in edition 8, and what a certificate gives
	sightings                             []settle.Sightings

	time, settledTime protocol.Stamp // of the last block's entries, and after them

	batch     uint64
	feed      []protocol.Entry
	outOfTurn map[int][]protocol.Ref // in the last block, by lane
	died      map[int]int            // units, by how many lanes listed them
	late      int                    // format 1 IDs that became pending after the watermark had passed them
}

func newModel(config Config, s *script) *model {
	n := config.Genesis.N()
	return &model{
		config: config, facts: s.facts, rule: order.New(config.ruleParams()),
		slots: map[protocol.Ref]order.Slot{}, out: map[protocol.Ref]bool{}, placed: map[protocol.Ref]bool{},
		firsts: map[protocol.Ref]map[int]listing{}, died: map[int]int{}, sightings: make([]settle.Sightings, n),
		frontiers: make([]protocol.Stamp, n), lags: make([]protocol.Stamp, n), lost: make([]protocol.Stamp, n),
	}
}

// reference returns the model's feed for a whole script.
func reference(config Config, s *script) []protocol.Entry {
	m := newModel(config, s)
	for _, step := range s.steps {
		m.run(step)
	}
	return m.feed
}

func (m *model) byID(l listing) bool { return m.idsFrom != 0 && l.ref.Expiry() >= m.idsFrom }

func (m *model) mortal(id protocol.ID) bool {
	return id.InBundle() || m.crossover != 0 && id.Expiry() >= m.crossover
}

func (m *model) decided(id protocol.ID) bool {
	return m.out[protocol.Ref(id)] || id.UnitExpiry() < m.horizon
}

func (m *model) run(step step) {
	g, bundles := m.config.Genesis, step.block.Edition >= bundleEdition
	if m.idsFrom == 0 && (slices.Contains(step.byID, true) || bundles) {
		m.idsFrom = 1
		if frontier := slices.Sorted(slices.Values(m.frontiers))[g.N()-1-g.F()]; frontier > 0 {
			m.idsFrom = frontier + 10*second + g.Params.MaxExpiry
		}
	}
	if m.crossover == 0 && step.block.Edition >= oneHorizonEdition {
		m.crossover = max(m.rule.Watermark(), 1)
	}
	m.rule.SetOwesAll(m.idsFrom == 0)
	m.rule.SetUncapped(step.block.Edition < marksEdition)
	m.rule.SetFixedBudget(step.block.Edition <= marksEdition)
	m.rule.SetHasty(step.block.Edition <= marksEdition)
	m.outOfTurn = map[int][]protocol.Ref{}
	for lane, listings := range step.listings {
		if step.byID[lane] || !slices.ContainsFunc(listings, m.byID) {
			for _, l := range listings {
				m.read(lane, l, bundles)
			}
		}
		m.frontiers[lane] = max(m.frontiers[lane], step.block.Cut[lane].Frontier)
		if step.block.Edition >= marksEdition {
			m.lost[lane] = max(m.lost[lane], min(step.marks[lane].Lost, step.block.Cut[lane].Frontier))
			m.sightings[lane].Add(step.block.Cut[lane].Frontier, min(step.marks[lane].Seen, m.rule.Watermark()))
		}
	}
	before := m.rule.Watermark()
	held, base := step.block.Edition > marksEdition, max(m.settledTime, before-9*second)
	for ended := false; !ended; base = max(base, m.rule.Settled()) {
		limit := order.Missing
		if held {
			limit = base/ms*ms + 9936*ms
		} else if bundles {
			limit = m.settledTime + 9999*ms
		}
		var outputs []order.Output
		outputs, ended = m.rule.AdvanceTo(limit, m.frontiers, nil)
		if m.time = m.rule.Watermark(); held {
			m.time = m.heldTime(m.time / ms * ms)
		} else if bundles {
			m.time = protocol.EntryTime(m.time, m.settledTime)
		}
		size := len(m.feed)
		for _, output := range outputs {
			if m.place(m.rule.Ref(output.Slot)); output.Closes {
				m.closeBatch()
			}
		}
		if held && len(m.feed) > size {
			m.heldSince = m.time
		}
		if bundles {
			m.settledTime = max(m.settledTime, m.settledNow(step.block.Edition)/ms*ms)
		}
	}
	if m.told = m.settledTime - m.code()*ms + m.code(); m.code() == 1 {
		if m.told = m.feed[len(m.feed)-1].Settled(); m.heldSince%ms < 63 {
			m.told = 0
		}
	}
	if m.horizon = m.rule.Watermark(); bundles {
		m.holdHorizon(before, held)
	}
}

// code names the longest delay that all entries have served, once edition 8 has one.
func (m *model) code() protocol.Stamp {
	if m.heldSince == 0 {
		return 0
	}
	code := protocol.Stamp(1)
	for unit := 50 * ms; code < 62; unit *= 2 {
		for _, delay := range []protocol.Stamp{4 * unit, 5 * unit, 6 * unit, 7 * unit} {
			if code == 62 || m.settledTime < m.heldSince+delay {
				return code
			}
			code++
		}
	}
	return code
}

// heldTime returns the time of a stage's entries in edition 8.
func (m *model) heldTime(watermark protocol.Stamp) protocol.Stamp {
	switch lag := (watermark - m.settledTime) / ms; {
	case lag <= 9936:
		return watermark + ms + 9999 - lag
	case m.heldSince >= watermark+ms:
		return m.heldSince
	}
	return watermark + ms + 63 - m.code()
}

// settledNow returns the settled time after a stage.
func (m *model) settledNow(edition protocol.Edition) protocol.Stamp {
	f, cleared := m.config.Genesis.F(), m.rule.Settled()
	if edition < marksEdition {
		return cleared
	}
	for name := range m.slots {
		var backed []protocol.Stamp
		for lane, first := range m.firsts[name] {
			if m.keepsUp(lane) && first.at > m.lost[lane] {
				backed = append(backed, first.at)
			}
		}
		if slices.Sort(backed); len(backed) > f {
			cleared = min(cleared, backed[f]-1)
		}
	}
	limit := settle.Limit(m.sightings, cleared)
	if edition == marksEdition {
		limit = max(limit, slices.Sorted(slices.Values(m.frontiers))[f]-9*second)
	}
	return min(m.rule.Settled(), limit)
}

func (m *model) keepsUp(lane int) bool {
	return m.lags[lane] < cmp.Or(m.config.patienceTime, 120*second)
}

// read is the table of which reports count.
func (m *model) read(lane int, l listing, bundles bool) {
	name, tx := l.ref, m.facts[l.ref].stub.Tx()
	if m.byID(l) {
		name = protocol.Ref(tx.ID)
	}
	_, pending := m.slots[name]
	mortal := tx.IsBundle() || !tx.ID.InBundle() && m.mortal(tx.ID)
	after, linked := tx.After()
	_, listedAfter := m.firsts[protocol.Ref(after)][lane]
	switch {
	case m.out[name], mortal && m.decided(tx.ID), !mortal && !pending && tx.Expiry() < m.rule.Watermark():
	case l.at <= m.frontiers[lane], tx.Expiry() > l.at+m.config.Genesis.Params.MaxExpiry:
	case tx.ID.InBundle() && tx.IsBundle() != bundles:
	case linked && !m.decided(after) && !listedAfter:
		m.outOfTurn[lane] = append(m.outOfTurn[lane], name)
	default:
		if !pending {
			if !tx.IsBundle() && tx.Expiry() < m.rule.Watermark() {
				m.late++
			}
			m.slots[name], m.firsts[name] = m.rule.Add(name), map[int]listing{}
		}
		m.rule.Report(lane, m.slots[name], l.at)
		m.firsts[name][lane] = cmp.Or(m.firsts[name][lane], l)
	}
}

func (m *model) place(name protocol.Ref) {
	m.out[name] = true
	delete(m.slots, name)
	for _, ref := range contenders(m.firsts[name], m.config.Genesis.F()) {
		if f := m.facts[ref]; f.verdict == pool.Valid && !m.placed[protocol.Ref(f.id)] {
			m.placed[protocol.Ref(f.id)] = true
			for call := range f.stub.Tx().Calls() {
				m.feed = append(m.feed, protocol.Entry{Position: uint64(len(m.feed)), Batch: m.batch, Time: m.time, ID: f.id.Call(call), Ref: ref})
			}
		}
	}
}

func (m *model) closeBatch() {
	if len(m.feed) > 0 {
		m.batch = m.feed[len(m.feed)-1].Batch + 1
	}
}

// holdHorizon lowers the horizon from the watermark to where pending units hold it, and drops those below.
func (m *model) holdHorizon(before protocol.Stamp, steady bool) {
	watermark := m.rule.Watermark()
	counted := min(watermark-before, 200*ms)
	if m.sinceGrace += counted; steady && watermark <= before+2*second {
		m.sinceGrace += watermark - before - counted
	} else if steady && m.nextGrace >= before-2*second {
		m.sinceGrace = 0
	}
	if m.sinceGrace >= second {
		m.grace, m.nextGrace, m.sinceGrace = m.nextGrace, watermark, 0
	}
	for lane, frontier := range m.frontiers {
		m.lags[lane] = max(0, min(m.lags[lane]+counted, watermark-frontier))
	}
	inGrace := func(expiry protocol.Stamp) bool {
		return expiry >= m.grace && (!steady || expiry >= m.grace+m.sinceGrace || expiry+2*second >= 2*watermark-before)
	}
	for name := range m.slots {
		if id := protocol.ID(name); m.mortal(id) && (inGrace(id.UnitExpiry()) || m.viable(id)) {
			m.horizon = min(m.horizon, id.UnitExpiry())
		}
	}
	for name, slot := range m.slots {
		if id := protocol.ID(name); m.mortal(id) && id.UnitExpiry() < m.horizon {
			m.died[len(m.firsts[name])]++
			m.rule.Drop(slot)
			delete(m.slots, name)
		}
	}
	if !m.rule.Owes() {
		m.closeBatch()
	}
}

func (m *model) viable(id protocol.ID) bool {
	hopes := 0
	for lane, frontier := range m.frontiers {
		first, listed := m.firsts[protocol.Ref(id)][lane]
		if listed && first.at <= m.lost[lane] && len(m.firsts[protocol.Ref(id)]) <= 2*m.config.Genesis.F() {
			continue
		}
		if m.keepsUp(lane) && (listed && first.at <= id.UnitExpiry() || frontier < id.UnitExpiry()) {
			hopes++
		}
	}
	return hopes > m.config.Genesis.F()
}

func contenders(firsts map[int]listing, f int) []protocol.Ref {
	listers := map[protocol.Ref]int{}
	for _, l := range firsts {
		listers[l.ref]++
	}
	refs := slices.SortedFunc(maps.Keys(listers), func(a, b protocol.Ref) int {
		return cmp.Or(listers[b]-listers[a], bytes.Compare(a[:], b[:]))
	})
	if listers[refs[0]] > f {
		return refs[:1]
	}
	return refs
}

// follow runs a block that is final at once, and fails unless the node makes of it what the model does.
func (n *node) follow(m *model, s step) *Sealed {
	n.tb.Helper()
	m.run(s)
	from := len(n.feed)
	ordered, sealed := n.final(s)
	outOfTurn := map[int][]protocol.Ref{}
	for _, skip := range ordered.Skipped {
		if skip.Why == OutOfTurn {
			outOfTurn[skip.Lane] = append(outOfTurn[skip.Lane], skip.Tx.Ref)
		}
	}
	switch {
	case !slices.Equal(n.feed[from:], m.feed[from:]):
		n.tb.Fatalf("block %d adds %v, and in the model %v", s.block.Height, n.feed[from:], m.feed[from:])
	case sealed.Checkpoint == nil && sealed.Result.Settled() != m.told:
		n.tb.Fatalf("block %d has the settled time %d, and in the model %d", s.block.Height, sealed.Result.Settled(), m.told)
	case sealed.Horizon != m.horizon:
		n.tb.Fatalf("block %d has the horizon %d, and in the model %d", s.block.Height, sealed.Horizon, m.horizon)
	case !maps.EqualFunc(outOfTurn, m.outOfTurn, sameRefs):
		n.tb.Fatalf("block %d finds %v out of turn, and in the model %v", s.block.Height, outOfTurn, m.outOfTurn)
	}
	return sealed
}

// sameRefs sorts two lists and compares them.
func sameRefs(a, b []protocol.Ref) bool {
	for _, refs := range [][]protocol.Ref{a, b} {
		slices.SortFunc(refs, func(a, b protocol.Ref) int { return bytes.Compare(a[:], b[:]) })
	}
	return slices.Equal(a, b)
}
