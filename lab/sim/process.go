package sim

import (
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/clock"
	"tidewater/internal/net/peer"
	"tidewater/internal/node"
	"tidewater/internal/replica"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// process is one life of an operator's program. It is its replica's Env.
type process struct {
	*machine
	born    time.Duration
	genesis *protocol.Genesis // with the committees that this process knows
	term    int               // as of its last pass
	clock   *clock.Clock
	log     *wal.Log
	archive *archive.Archive
	replica *replica.Replica
	sources [1]pool.Source // of what arrives with no door
	front
	processor processor

	dead, paused bool
	frozen       []func() // what fell due during a pause

	events  []replica.Event
	passDue bool
	tickDue protocol.Stamp  // or zero if no timer is set
	handed  <-chan struct{} // see node.AwaitDoors
	// passAsked is when the voter was last woken, and passWait how long it took to run before that.
	passAsked, passWait time.Duration

	unsynced []durable
	syncing  bool
	stageDue [replica.Stages]time.Duration

	shelf  shelf
	judged uint64 // the judge has read the feed up to here
	debts  *debts // of its disk
	// heightAtStart is that of its archive's head, and offersRead has the checkpoints whose windows the judge has read from it.
	heightAtStart uint64
	offersRead    []uint64
	// rejoining holds until a process on a swapped disk is through its start-up exchange.
	rejoining bool
	relapsing bool
}

type durable struct {
	end  wal.Loc
	call func()
}

// since is the monotonic clock.
func (p *process) since() time.Duration {
	age := p.now - p.born
	return age + age*time.Duration(p.drift)/1e6
}

func (p *process) after(delay time.Duration, do func()) { p.agenda.Add(p.now+delay, task{p, do}) }

func (p *process) every(interval time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		p.after(interval+p.upTo(interval/50), again)
	}
	p.after(interval, again)
}

func (p *process) start() {
	p.rejoining = p.stale
	p.judge.started(p)
	p.openDoor()
	p.post(p.replica.Start)
	if len(p.Changes) > 0 {
		p.every(200*time.Millisecond, p.askCommittees)
	}
	p.every(clock.Interval, func() {
		p.probe(replica.Everyone, p.clock.Tick())
		p.Synced(func() {})
	})
	p.every(time.Second, func() {
		p.report()
		p.judge.alarmed(p)
		if err := p.archive.Maintain(); err != nil {
			p.Fail(err)
		}
	})
}

// setTimer schedules the replica's next tick, unless an earlier one is
// scheduled.
func (p *process) setTimer(now replica.Moment) {
	due := p.replica.NextTick()
	if p.tickDue != 0 && p.tickDue <= due {
		return
	}
	p.tickDue = due
	wait := node.Until(due, now)
	p.after(wait+p.upTo(wait/50), func() {
		if p.tickDue == due {
			p.tickDue = 0
			p.post(p.replica.Tick)
		}
	})
}

func (p *process) post(event replica.Event) {
	if event == nil {
		return
	}
	if p.events = append(p.events, event); !p.passDue {
		p.passDue, p.passAsked = true, p.now+p.upTo(p.Tick/10)
		p.after(p.passAsked-p.now, func() { p.work(voter, 0, p.pass) })
	}
}

func (p *process) pass() {
	p.noteCommittee()
	p.handed = nil
	horizon := p.take()
	events, arrivals := p.events, p.intake.Arrivals
	p.events, p.intake.Arrivals, p.passDue = nil, nil, false
	p.passWait = p.now - p.passAsked
	before := p.replica.Counts()
	now := replica.Moment{DoorWait: p.desk.DoorWait(), Checked: p.desk.Checked(), Ample: p.desk.Ample(),
		Time: lane.Time{Since: p.since(), Clock: horizon}, Trail: p.clock.Now() - horizon, InStep: p.clock.InStep(), OpenFor: p.desk.OpenFor(), CalmFor: p.desk.CalmFor()}
	now.RoomFor = p.desk.RoomFor()
	p.replica.Pass(now, arrivals, events)
	p.setTimer(now)
	if p.handed = node.AwaitDoors(p.replica, p.door, p.desk); p.handed != nil {
		p.check()
	}
	if p.desk.Cut() {
		p.post(func() {})
	}
	after := p.replica.Counts()
	if p.spend(p.costOfPass(arrivals, before, after)); after.Joins > before.Joins {
		p.aimer.cue(p, Jumps)
	}
	p.door.Flush()
	if p.rejoining && !p.dead {
		if status := p.replica.Status().Consensus; !status.Starting {
			p.rejoining = false
			p.judge.rejoined(p.machine, status.Stale || status.WasStale && p.replica.Status().Counts.LaneRestarts > 0)
		}
	}
}

func (p *process) receive(from *process, class peer.Class, message []byte) {
	// Each class has links of its own, so a vote or a probe does not wait behind bodies.
	cost := costOfMessage + costOfByte*time.Duration(len(message))
	if class == peer.Urgent {
		p.spend(cost)
		p.decode(from, class, message)
	} else {
		p.work(decoder, cost, func() { p.decode(from, class, message) })
	}
}

func (p *process) decode(from *process, class peer.Class, message []byte) {
	if p.liar != nil && p.liar.intercepts(from, message) {
		return
	}
	var event replica.Event
	var err error
	switch message[0] {
	case replica.TagClock:
		var reply []byte
		if reply, err = p.clock.Handle(from.operator, message[1:]); reply != nil {
			p.probe(from.operator, reply)
		}
	case replica.TagWish:
		err = p.poll.Hear(p.since(), from.operator, message[1:])
	default:
		if class == peer.Lane { // its link reads the next into the same bytes
			message = slices.Clone(message)
			defer clear(message)
		}
		event, err = p.replica.Decode(from.operator, message)
	}
	if err != nil && !p.dead && !from.twin && !p.twin && p.log.Err() == nil {
		p.violate(RuleMessage, "%v refuses a %v message of %v: %v", p.machine, class, from.machine, err)
	}
	p.post(event)
}

func (p *process) connected(operator int, class peer.Class) {
	if class == peer.Urgent {
		p.probe(operator, p.clock.Ping())
	}
	p.post(p.replica.Connected(operator, class))
}

func (p *process) probe(to int, message []byte) {
	p.Send(to, peer.Urgent, append([]byte{replica.TagClock}, message...))
}

// Send implements replica.Env.
func (p *process) Send(to int, class peer.Class, message []byte) {
	if p.dead {
		return
	}
	if p.liar != nil && p.liar.replaces(message) {
		return
	}
	sent := false
	for operator := range p.Operators {
		if operator == p.operator || to != operator && to != replica.Everyone || p.liar != nil && p.liar.keepsFrom(operator, message) {
			continue
		}
		if p.liar == nil {
			sent = p.transmit(p, operator, class, message) || sent
		} else if tampered := p.liar.tamper(message); tampered != nil {
			sent = p.transmit(p, operator, class, tampered) || sent
		}
	}
	if sent {
		p.judge.sent(p.machine, message)
		p.aimer.sent(p, message)
	} else {
		p.judge.unsent(p.machine, message)
	}
}

// Synced implements replica.Env.
func (p *process) Synced(f func()) {
	if p.unsynced = append(p.unsynced, durable{p.log.End(), f}); !p.syncing {
		p.syncing = true
		p.after(p.upTo(4*time.Millisecond), p.sync)
	}
}

// sync serves the calls that are waiting now. On a slow disk, calls that come
// meanwhile wait for the next sync.
func (p *process) sync() {
	waiting := p.unsynced
	p.unsynced = nil
	if slow := p.extra(p.slowDisk); slow > 0 {
		p.after(slow, func() { p.synced(waiting) })
	} else {
		p.synced(waiting)
	}
}

func (p *process) synced(waiting []durable) {
	if p.syncing = len(p.unsynced) > 0; p.syncing {
		p.after(0, p.sync)
	}
	for _, d := range waiting {
		if p.log.Synced() < d.end {
			if _, err := p.log.Sync(); err != nil {
				p.Fail(err)
				return
			}
		}
		d.call()
	}
}

// Go implements replica.Env.
func (p *process) Go(stage replica.Stage, work func() replica.Event) {
	p.stageDue[stage] = max(p.stageDue[stage], p.now+p.upTo(time.Millisecond)+p.extra(p.slowStage[stage]))
	p.after(p.stageDue[stage]-p.now, func() {
		p.work(firstStage+worker(stage), 0, func() { p.runStage(stage, work) })
	})
}

func (p *process) runStage(stage replica.Stage, work func() replica.Event) {
	before, head := p.archive.Size(), p.archive.Head()
	p.post(work())
	p.aimer.staged(p, stage, head)
	if stage != replica.Store || p.dead {
		return
	}
	if _, made := p.archive.Recent(before); made { // and not passed over by a join
		p.spend(costOfPosition * time.Duration(p.archive.Size()-before))
	}
	p.judge.published(p)
	p.desk.Match()
	p.door.Flush()
	p.relapse()
}

// Fail implements replica.Env. Only a failed disk excuses it.
func (p *process) Fail(err error) {
	switch {
	case p.dead:
	case p.liar != nil && p.replica == nil && p.now >= p.Storm:
		p.lose() // it would start again at once, for ever
	case p.liar != nil:
		p.end(Kill, p.upTo(time.Second)+time.Second)
	case !diskFailed(err) || !p.failing && !p.full:
		p.violate(RuleHalt, "%v stops: %v", p.machine, err)
	case p.failing:
		p.see("power cuts in a write")
		p.end(PowerCut, p.failingFor)
	default:
		p.see("stops on a full disk")
		p.end(Stop, 200*time.Millisecond+p.upTo(time.Second))
	}
}

func (p *process) pause(length time.Duration) {
	p.paused = true
	p.world.after(length, func() {
		p.paused = false
		for _, do := range p.frozen {
			if !p.dead {
				do()
			}
		}
		p.frozen = nil
	})
}
