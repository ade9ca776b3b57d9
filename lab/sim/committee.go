package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/rules"
	"tidewater/internal/net/peer"
	"tidewater/internal/store/committees"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// Change is a new committee, approved at a time or once the one before it has taken over.
type Change struct {
	At time.Duration
	// Rotate get new keys, which their twins do not. Replace make way for newcomers, if f allows.
	Rotate, Replace []int
	// Rules draws new leaders, a new hold and deadline, and a new tick.
	Rules bool
	// Edition, unless zero, is approved with it.
	Edition protocol.Edition
}

func (c Change) String() string {
	return fmt.Sprintf("a committee at %v that rotates %v and replaces %v (new parameters %t, edition %d)", c.At, c.Rotate, c.Replace, c.Rules, c.Edition)
}

// DrawSeams is Draw with changes of committee, which mostly fall next to a fault.
func DrawSeams(seed uint64) Scenario {
	s, d := Draw(seed), dice{rand.New(rand.NewPCG(seed, 2))}
	s.Changes = nil
	for range 1 + d.IntN(3) {
		fault, n := pick(d, s.Faults...), s.Operators
		at := pick(d, fault.At, fault.At, fault.At+fault.For, d.millis(0, int(s.Storm/time.Millisecond))) - d.millis(0, 700)
		s.Changes = append(s.Changes, Change{At: min(max(at, 0), s.Storm-time.Millisecond), Rules: d.IntN(2) == 0,
			Rotate: d.Perm(n)[:pick(d, 0, 1, d.IntN(n), n)], Replace: d.Perm(n)[:pick(d, 0, 0, 1, (n-1)/4)]})
	}
	slices.SortStableFunc(s.Changes, func(a, b Change) int { return int(a.At - b.At) })
	if s.Upgrade {
		s.Changes[0].Edition = rules.Known.Newest()
	}
	return s
}

// upgradeOnceBegun restarts each operator on a later release, once the network has a history on this one.
func (w *world) upgradeOnceBegun(book rules.Book) {
	switch {
	case w.now >= w.Storm:
	case len(w.judge.chain) < 2:
		w.after(50*ms, func() { w.upgradeOnceBegun(book) })
	default:
		for _, m := range w.machines {
			m.book = book
			m.end(Kill, w.upTo(100*ms))
		}
	}
}

// change offers one of the scenario's changes until it takes effect, and then the next.
func (w *world) change(index int) {
	if index == len(w.Changes) {
		return
	}
	if w.Upgrade && w.Changes[index].Edition != 0 {
		w.after(max(w.Changes[index].At-2*second-w.now, 0), w.straddle)
	}
	w.after(max(w.Changes[index].At-w.now, 0), func() {
		if w.now >= w.Storm {
			return
		}
		approved := w.approve(w.Changes[index])
		var offer func()
		offer = func() {
			if w.genesis.Latest().Term() > index {
				w.change(index + 1)
			} else if w.now < w.Storm {
				if p := w.machines[w.random.IntN(w.Operators)].process; p != nil {
					p.after(0, func() { p.post(p.replica.Offer(approved)) })
				}
				w.after(w.upTo(600*time.Millisecond), offer)
			}
		}
		offer()
	})
}

// leaveOldRules approves new rules if the storm has left upgraded operators under ones that admit nothing.
func (w *world) leaveOldRules() {
	var approved *protocol.Change
	w.await(RuleRecovery, settleWithin, func(m *machine) string {
		p := m.process
		admitsAfter := func(height int) bool { return m.book.After(w.judge.blocks[w.judge.chain[height]]).Admits }
		if last := len(w.judge.chain) - 1; admitsAfter(last) {
			if p != nil && !admitsAfter(min(int(p.replica.Status().Result.Height), last)) { // the judge sees a seam first
				return "has yet to reach the new rules"
			}
			return m.trouble()
		}
		if approved == nil {
			approved = w.approve(Change{Edition: m.book.Newest()})
		}
		p.after(0, func() { p.post(p.replica.Offer(approved)) })
		return "takes no calls under its rules"
	})
}

// approve drafts a committee, hands out its keys and gathers a quorum's approvals.
func (w *world) approve(c Change) *protocol.Change {
	w.say("%v is approved", c)
	last := w.genesis.Latest()
	change := &protocol.Change{Committee: last.Successor(), Edition: c.Edition}
	next := &change.Committee
	for seat, m := range w.machines[:w.Operators] {
		if m.leaving {
			continue // its newcomer has yet to start
		}
		leaves := slices.Contains(c.Replace, seat) && w.mayBeFaulty(m)
		if !leaves && !slices.Contains(c.Rotate, seat) {
			continue
		}
		key := protocol.KeyFromSeed([32]byte{1, byte(seat), byte(next.Epoch)})
		next.Operators[seat].Key, w.later[key.Public()] = key.Public(), key
		if leaves {
			next.Operators[seat].Name, m.leaving = fmt.Sprint("newcomer-", next.Epoch, "-", seat), true
		} else {
			m.ring = append(m.ring, key)
		}
	}
	if d := (dice{w.random}); c.Rules {
		next.Leaders, next.Params.Tick = d.Perm(w.Operators), protocol.SpanOf(w.Tick/pick[time.Duration](d, 1, 2))
		next.Params.Hold = protocol.SpanOf(d.millis(50, 400))
		next.Params.Deadline = next.Params.Hold + protocol.SpanOf(d.millis(0, 200))
	}
	for _, seat := range w.random.Perm(w.Operators)[:change.Needs(last)] {
		vote, err := change.Approve(w.genesis, w.keyOf(last, seat))
		if err != nil {
			panic(err)
		}
		change.Approvals = append(change.Approvals, vote)
	}
	return change
}

func (w *world) keyOf(committee *protocol.Genesis, seat int) *protocol.PrivateKey {
	if key := w.later[committee.Operators[seat].Key]; key != nil {
		return key
	}
	return w.keys[seat]
}

// findKey is replica.Config.FindKey.
func (m *machine) findKey(public protocol.PublicKey) *protocol.PrivateKey {
	if i := slices.IndexFunc(m.ring, func(key *protocol.PrivateKey) bool { return key.Public() == public }); i >= 0 {
		return m.ring[i]
	}
	return nil
}

var errThief = errors.New("a thief hears of no handover")

// openCommittees gives a process its own knowledge of the committees.
func (p *process) openCommittees(logger *slog.Logger) (err error) {
	if p.liar != nil && p.index != p.operator && p.world.genesis.Latest().KeyTerm(p.operator) > 0 {
		p.genesis = p.first.Keeping(func(*protocol.Handover) error { return errThief })
		return nil
	}
	p.genesis, err = committees.Open(p.disk, dataDirectory, p.first, logger, p.Fail)
	return err
}

// noteCommittee shows the judge what a process has learned, before it acts on it.
func (p *process) noteCommittee() {
	if len(p.Changes) == 0 || p.genesis.Latest().Term() == p.term {
		return
	}
	p.term = p.genesis.Latest().Term()
	for _, h := range p.genesis.Handovers() {
		known := p.world.genesis.Latest()
		if err := p.world.genesis.Learn(h); err != nil {
			p.violate(RuleQuorum, "%v believes a handover: %v", p.machine, err)
		}
		if p.world.genesis.Latest() != known {
			p.handedOver(h)
		}
	}
	for other := range p.Operators {
		if pair := p.network.pairs[p.operator][other]; pair != nil {
			p.relink(pair)
		}
	}
}

// handedOver has each leaver's machine make way for a newcomer's, with an empty disk.
func (w *world) handedOver(h *protocol.Handover) {
	w.say("the committee of epoch %d takes over at height %d", h.Committee.Epoch, h.Certificate.Result.Height)
	w.see("handovers")
	w.judge.final(h.Certificate.Block, h.Certificate.Result.Height)
	if w.judge.blocks[h.Certificate.Block].View != h.Certificate.View {
		w.see("seams final through an echo")
	}
	for seat, m := range w.machines[:w.Operators] {
		if key := w.keyOf(w.genesis.Latest(), seat); m.leaving && m.findKey(key.Public()) == nil {
			w.after(w.upTo(time.Second), func() { m.makeWay(key) })
		}
	}
}

func (m *machine) makeWay(key *protocol.PrivateKey) {
	// A leaver answers for the handover until an operator that stays has it too.
	if !slices.ContainsFunc(m.honest(), func(o *machine) bool {
		return !o.faulty() && o.process != nil && o.process.term == m.genesis.Latest().Term()
	}) {
		m.after(100*time.Millisecond, func() { m.makeWay(key) })
		return
	}
	if m.findKey(key.Public()) != nil {
		return
	}
	m.see("newcomers")
	m.end(Kill, 0)
	m.disk, m.ring, m.stale, m.staleSince = disk.NewMemory(m.random.Uint64()), []*protocol.PrivateKey{key}, true, m.now
	m.leaving = false
	m.judge.signers[m.operator].swaps++
}

// rekeyed reports whether the final blocks have nothing from a seat's key of today that is older than a time.
func (j *judge) rekeyed(seat int, since time.Duration) bool {
	latest := j.genesis.Latest()
	began, _ := j.genesis.At(latest.KeyTerm(seat))
	return began.Seam() != nil && (began.Seam().Result.Time > protocol.StampOf(epoch.Add(since-5*time.Second)) ||
		j.blocks[j.head.Block].Cut[seat].Height < lane.LeastHeight(latest, seat))
}

// trust reports whether each of two processes has the key that the other pins for its seat.
func trust(ends [2]*process) bool {
	for i, p := range ends {
		other := ends[1-i]
		pinned := other.genesis.Latest().Operators[p.operator].Key
		if p.genesis.Latest().Operators[p.operator].Key != pinned || p.findKey(pinned) == nil {
			return false
		}
	}
	return true
}

// relink opens the links that a new committee allows, and soon afterwards ends
// those that it forbids.
func (w *world) relink(p *pair) {
	for class := range peer.Class(peer.Classes) {
		l := &p.links[class]
		if l.ends[0] == nil {
			w.drop(p, class)
			continue
		}
		connection := l.connection
		w.after(time.Second+w.upTo(3*time.Second), func() {
			if l.connection == connection && l.ends[0] != nil && !trust(l.ends) {
				w.drop(p, class)
			}
		})
	}
}

// askCommittees asks a peer that has no link for its handovers, as a node does on the peers' port.
func (p *process) askCommittees() {
	pair := pick(dice{p.random}, p.pairsOf(p.operator)...)
	other := pair.reached[1-pair.end(p.operator)].process
	if pair.links[peer.Urgent].ends[pair.end(p.operator)] == p || other == nil || other.paused ||
		p.now < max(pair.blockedUntil[0], pair.blockedUntil[1]) {
		return
	}
	handovers := other.genesis.Handovers()
	p.after(4*pair.delay, func() { _ = p.genesis.Learn(handovers...) }) // a failed write has ended the process
}
