package sim

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/rules"
	"tidewater/internal/net/clock"
	"tidewater/internal/replica"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const dataDirectory = "data"

// machine is what outlives a process: a disk, a wall clock and their faults.
type machine struct {
	*world
	index, operator int
	twin, lost      bool
	liar            *liar                  // or nil
	ring            []*protocol.PrivateKey // its first key, and those it has been given since
	leaving         bool                   // a newcomer is to take its seat
	book            rules.Book             // the rules that its next process knows, or nil for the release's
	relapses        int
	disk            *disk.Memory
	process         *process // nil while it is down
	keyNote         keyNote
	downUntil       time.Duration

	wallAhead time.Duration
	drift     int64 // of the monotonic clock, in parts per million

	slowDisk, slowLinks spell
	slowStage           [replica.Stages]spell
	// A failing disk takes the power with it, for failingFor. A full one does not.
	failing, full bool
	failingFor    time.Duration

	// stale lasts until the operator has caught up, and the other two for good.
	stale, damaged, wrongClock bool
	staleSince                 time.Duration
}

// spell is an extra delay that lasts a while.
type spell struct{ until, delay time.Duration }

func (w *world) extra(s spell) time.Duration {
	if w.now >= s.until {
		return 0
	}
	return w.upTo(s.delay)
}

func (w *world) addMachine(operator int) *machine {
	m := &machine{world: w, index: len(w.machines), operator: operator, disk: disk.NewMemory(w.random.Uint64()),
		wallAhead: w.upTo(40*time.Millisecond) - 20*time.Millisecond, drift: w.random.Int64N(200) - 100}
	m.ring = []*protocol.PrivateKey{w.keys[operator]}
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) String() string {
	if m.index != m.operator {
		return fmt.Sprintf("twin of operator %d", m.operator)
	}
	return fmt.Sprintf("operator %d", m.operator)
}

// faulty reports whether the operator counts towards f now.
func (m *machine) faulty() bool {
	return m.twin || m.lost || m.leaving || m.stale || m.damaged || m.wrongClock
}

func (m *machine) bootAfter(delay time.Duration) {
	m.downUntil = max(m.downUntil, min(m.now+delay, max(m.Storm, m.now)))
	m.after(m.downUntil-m.now, m.boot)
}

func (m *machine) boot() {
	if m.process != nil || m.now < m.downUntil {
		return
	}
	p := &process{machine: m, born: m.now}
	m.process = p
	m.say("%v starts", m)
	if m.now < m.Storm-time.Second && m.now > time.Second && m.oneIn(10) && !m.startsSafely {
		m.failSoon(4, m.upTo(500*time.Millisecond)) // in the middle of recovery
	}
	if err := p.open(); err != nil {
		p.Fail(fmt.Errorf("cannot start: %w", err))
		return
	}
	m.see("starts")
	p.start()
	m.redial(m.operator)
}

func (p *process) open() (err error) {
	p.clock = clock.New(clock.Config{Operators: p.Operators, Monotonic: p.since,
		Wall: func() time.Time { return epoch.Add(p.now + p.wallAhead) }})
	// Small files, tables and caches bring every path of the storage within a run's reach.
	if p.log, err = wal.Open(p.disk, dataDirectory, wal.Options{FileBytes: 64 << 10}); err != nil {
		return err
	}
	logger := slog.New(slog.DiscardHandler)
	if p.trace != nil {
		logger = slog.New(slog.NewTextHandler(voice{p.machine}, &slog.HandlerOptions{ReplaceAttr: withoutTime}))
	}
	if err = p.openCommittees(logger); err != nil {
		return err
	}
	if p.archive, err = archive.Open(p.log, p.genesis, archive.Options{RetainBytes: p.RetainBytes, RecentBytes: cmp.Or(p.Scale.RecentBytes, 2<<10),
		TableEntries: 32, CachedTables: 4, Shrink: p.Scale.Shrink}); err != nil {
		return err
	}
	config := replica.Config{Genesis: p.genesis, Key: p.ring[0], FindKey: p.findKey, Self: p.operator, Log: p.log,
		Archive: p.archive, Env: p, Logger: logger, Nonce: p.random.Uint64() | 1, SharesKey: p.twin, Rules: p.book, HeldBytes: p.HeldBytes}
	config.Shrink, config.BusyCalls, config.UnprovenCalls = uint64(p.Scale.Shrink), p.Scale.BusyCalls, p.Scale.UnprovenCalls
	config.RetainTxs, config.UnsyncedBytes, config.LingerBytes = p.Scale.RetainTxs, p.Scale.UnsyncedBytes, p.Scale.LingerBytes
	config.Author = watchedAuthor{signs: p.judge.noteSigned}
	config.NamesBytes, config.ShrinkBlocks = p.Scale.NamesBytes, p.Scale.ShrinkBlocks
	if p.liar != nil {
		config.Author = p.liar
	}
	if p.Hasty {
		config.BusyCalls = 1
	}
	if p.KeyNotes {
		config.KeyNote = p.machine
	}
	config.Published = func(o *ledger.Ordered) {
		if !p.lost {
			p.judge.ordered(o)
			p.judge.placed(o)
		}
	}
	config.RoundTrip = p.clock.RoundTrip
	p.replica, err = replica.Open(config)
	return err
}

// voice puts an operator's log in the trace.
type voice struct{ *machine }

func (v voice) Write(line []byte) (int, error) {
	v.say("%v: %s", v.machine, line[:len(line)-1])
	return len(line), nil
}

func withoutTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
		return slog.Attr{}
	}
	return a
}

// report puts an operator's state in the trace.
func (p *process) report() {
	if p.trace == nil {
		return
	}
	s, lanes := p.replica.Status(), ""
	for _, frontier := range s.Frontiers {
		lanes += fmt.Sprintf(" %.1f", max(frontier.Time().Sub(epoch), 0).Seconds())
	}
	c := s.Consensus
	p.say("%v: view %d of %d, voting %t, certified %v, executed %d, final %d, published %d, holds %d, lanes%s %s",
		p.machine, c.View, c.Leader, c.Voting, c.Certified, c.Executed, c.Final, s.Result.Height, s.Held, lanes, s.Behind)
}

// failSoon cuts the power at one of the disk's next steps.
func (m *machine) failSoon(steps int, downFor time.Duration) {
	m.failing, m.failingFor = true, downFor
	m.disk.FailAt(1 + m.random.IntN(steps))
}

// end ends the process, if there is one, and starts another later.
func (m *machine) end(how Kind, downFor time.Duration) {
	if p := m.process; p != nil {
		m.say("%v ends: %s", m, how)
		p.tally()
		if how == Stop && p.log != nil {
			_ = p.log.Close() // a full disk refuses, and the next start copes
		}
		p.dead, m.process = true, nil
		m.redial(m.operator)
	}
	if m.failing = false; how == PowerCut {
		m.disk.Crash()
	} else {
		m.disk.Kill()
	}
	m.bootAfter(downFor)
}

// tally adds what a process has done to the outcome.
func (p *process) tally() {
	if p.replica == nil {
		return
	}
	status, seen := p.replica.Status(), p.outcome.Seen
	seen["view changes"] += int(status.Consensus.ViewChanges)
	seen["rewinds"] += int(status.Counts.Rewinds)
	seen["joins"] += int(status.Counts.Joins)
	seen["lane restarts"] += int(status.Counts.LaneRestarts)
	seen["relays"] += int(status.Counts.Relayed)
	seen["forks known"] += len(status.Forked)
	if p.log.Pruned() {
		seen["pruned logs"]++
	}
}
