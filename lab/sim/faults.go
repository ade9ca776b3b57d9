package sim

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

func diskFailed(err error) bool {
	return errors.Is(err, disk.ErrInjected) || errors.Is(err, syscall.ENOSPC)
}

// backup is a copy of a disk.
type backup struct {
	disk *disk.Memory
	at   time.Duration
}

func (w *world) emptyBackup() *backup { return &backup{disk: disk.NewMemory(w.random.Uint64())} }

func (w *world) schedule(f Fault) {
	f.For = min(f.For, w.Storm-f.At)
	for _, operator := range f.Who {
		m, old := w.machines[operator], w.emptyBackup()
		if f.Kind == OldDisk {
			w.after(max(f.At-f.Amount, 0), func() { *old = backup{m.disk.Copy(), w.now} })
		}
		w.after(f.At, func() { m.befall(f, old) })
	}
}

// befall has the machine suffer a fault, unless that would make more than f faulty.
func (m *machine) befall(f Fault, old *backup) {
	if f.Kind.makesFaulty() && !m.mayBeFaulty(m) {
		return
	}
	m.say("%v: %s for %v", m, f.Kind, f.For)
	if m.see(string(f.Kind)); f.Kind.disturbs() {
		m.judge.disturbedUntil = max(m.judge.disturbedUntil, m.now+f.For+f.Amount)
	}
	m.suffer(f, old)
}

// mayBeFaulty reports whether no more than f would be faulty if m were.
func (w *world) mayBeFaulty(m *machine) bool {
	others := 0
	for _, other := range w.machines[:w.Operators] {
		// Reports that a stale disk lost count until they are ordered, or have expired.
		if other.stale && w.now > other.staleSince+time.Second && other.trouble() == "" {
			other.stale = false
		}
		if other != m && other.faulty() {
			others++
		}
	}
	return others < w.genesis.F()
}

func (m *machine) suffer(f Fault, old *backup) {
	slow := spell{m.now + f.For, f.Amount}
	switch f.Kind {
	case PowerCut:
		m.cutPower(f.For)
	case Kill, Stop:
		m.end(f.Kind, f.For)
	case Pause, Suspend:
		if p := m.process; p != nil && !p.paused {
			if p.pause(f.For); f.Kind == Suspend {
				p.born, m.wrongClock = p.born+f.For, true
			}
		}
	case Relapse:
		m.relapses = 1 + m.random.IntN(3)
		m.end(Kill, f.For)
	case Partition, Deaf, Mute:
		m.cutOff(f)
	case Sever:
		m.sever(f.For)
	case Cloister:
		m.cloister(f.For)
	case Tangle:
		m.tangle(f.Who, m.now+f.For)
	case Coup:
		m.coup(m.now + f.For)
	case Flaky:
		m.flake(m.now + f.For)
	case SlowLinks:
		m.slowLinks = slow
	case SlowDisk:
		m.slowDisk = slow
	case SlowStage:
		m.slowStage[m.random.IntN(replica.Stages)] = slow
	case Surge:
		m.crowd.surgeUntil = m.now + f.For
	case FullDisk:
		m.fill(f.For)
	case WrongClock:
		m.wrongClock, m.wallAhead = true, f.Amount
		m.end(Stop, min(f.For, time.Second))
	case OldDisk, EmptyDisk:
		m.end(Kill, f.For)
		m.disk, m.stale, m.staleSince = old.disk, true, m.now
		m.judge.swapped(m, old.at)
	case Damage:
		m.damage(f.For)
	case Death:
		m.lose()
	}
}

func (m *machine) cutPower(downFor time.Duration) {
	switch p := m.process; {
	case p == nil || m.oneIn(3):
	case m.oneIn(2):
		m.failSoon(8, downFor)
		return
	default:
		m.disk.FailAt(1 + m.random.IntN(2))
		_, _ = p.log.Sync() // the write that the cut tears
	}
	m.end(PowerCut, downFor)
}

// relapse cuts the power soon after a process first publishes something recent.
func (p *process) relapse() {
	if head := p.archive.Head(); p.relapses == 0 || p.relapsing || head == nil || head.Result.Time < p.trueTime()-3*protocol.Second {
		return
	}
	p.relapses, p.relapsing = p.relapses-1, true
	p.after(p.upTo(pick(dice{p.random}, 10*time.Millisecond, 300*time.Millisecond)), func() {
		if p.now < p.Storm {
			p.cutPower(p.upTo(time.Second))
		}
	})
}

func (m *machine) cutOff(f Fault) {
	for other := range m.Operators {
		if slices.Contains(f.Who, other) {
			continue
		}
		if f.Kind != Deaf {
			m.block(m.operator, other, f.For)
		}
		if f.Kind != Mute {
			m.block(other, m.operator, f.For)
		}
	}
}

func (m *machine) sever(length time.Duration) {
	class := peer.Class(m.random.IntN(peer.Classes))
	for _, p := range m.pairsOf(m.operator) {
		if !m.oneIn(3) {
			m.takeDown(p, class, length)
		}
	}
}

func (m *machine) cloister(length time.Duration) {
	for other, p := range m.network.pairs[m.operator] {
		if p != nil && m.machines[other].liar == nil {
			m.takeDown(p, peer.Bulk, length)
		}
	}
}

func (w *world) takeDown(p *pair, class peer.Class, length time.Duration) {
	p.links[class].downUntil = max(p.links[class].downUntil, w.now+length)
	w.drop(p, class)
	w.after(length, func() { w.drop(p, class) })
}

func (m *machine) tangle(among []int, until time.Duration) {
	if m.now >= until {
		return
	}
	if other := among[m.random.IntN(len(among))]; other != m.operator {
		m.block(m.operator, other, min(m.upTo(2*time.Second), until-m.now))
	}
	m.after(m.upTo(time.Second), func() { m.tangle(among, until) })
}

// coup makes a certified block lose. First the next leaders stop hearing the
// leader. Then only the leader hears the votes. Then nobody hears the leader.
func (m *machine) coup(until time.Duration) {
	lead := m.Tick + 2*m.Delay + m.upTo(2*m.Tick)
	if m.now+2*lead >= until || m.process == nil {
		return
	}
	leader := m.process.replica.Status().Consensus.Leader
	others := slices.DeleteFunc(slices.Clone(m.genesis.Leaders), func(operator int) bool { return operator == leader })
	exile := min(2*time.Second+m.upTo(2*time.Second), until-m.now-2*lead)
	for place, operator := range others {
		if place < m.Operators-m.genesis.Quorum() {
			m.block(leader, operator, lead+exile)
		} else {
			m.after(lead, func() { m.block(leader, operator, exile) })
		}
		for _, other := range others[:place] {
			m.takeDown(m.network.pairs[operator][other], peer.Urgent, 2*lead)
		}
	}
	m.after(lead+exile+m.upTo(time.Second), func() { m.coup(until) })
}

func (m *machine) flake(until time.Duration) {
	if m.now < until {
		pairs := m.pairsOf(m.operator)
		m.drop(pairs[m.random.IntN(len(pairs))], peer.Class(m.random.IntN(peer.Classes)))
		m.after(m.upTo(100*time.Millisecond), func() { m.flake(until) })
	}
}

func (m *machine) fill(length time.Duration) {
	filled := m.disk
	filled.SetCapacity(filled.Used() + 1 + m.random.Int64N(20<<10))
	m.full = true
	m.after(length, func() { filled.SetCapacity(0) })
}

// damage flips bits under a running operator, or under one that then restarts.
func (m *machine) damage(downFor time.Duration) {
	if m.oneIn(4) {
		m.after(m.upTo(downFor), func() { m.end(Kill, 0) })
	} else {
		m.end(Stop, downFor)
	}
	m.damaged, m.stale, m.staleSince = true, true, m.now
	m.judge.swapped(m, m.now)
	names := m.disk.Names()
	for flips := 1 + m.random.IntN(3); flips > 0 && len(names) > 0; flips-- {
		name := names[max(m.random.IntN(len(names)), m.random.IntN(len(names)))]
		if data, err := disk.ReadFile(m.disk, name, 1<<30); err == nil && len(data) > 0 {
			m.disk.Corrupt(name, m.random.Int64N(int64(len(data))))
		}
	}
}
