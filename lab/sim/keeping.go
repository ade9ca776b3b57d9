package sim

import (
	"slices"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// The judge of what a vote promises. It goes by the messages that leave an operator and by what
// its archive can serve, and knows nothing of how the operator joins.

// debts is what an operator's disk must keep.
type debts struct {
	// votes are its commits of blocks that it has yet to go past.
	votes []protocol.Commit
	// owed is the positions of those that became final, in order.
	owed []archive.Range
}

// keeping is what the judge remembers for these rules.
type keeping struct {
	debts map[*disk.Memory]*debts
	// sizes has the feed's size after each block that an honest operator has committed.
	sizes map[protocol.Hash]uint64
	// windows has, by height, the first position of a call that is live at a checkpoint.
	windows map[uint64]uint64
	// prunedTo is the first position that retention has yet to take anywhere.
	prunedTo uint64

	// disturbedUntil is when the last fault of links, disks or load ends. The quorum has
	// had all it needs since ableSince, and the chain had grown to grownTo by then.
	disturbedUntil, ableSince time.Duration
	grownTo                   int
	watchesHalts              bool
}

func newKeeping() keeping {
	return keeping{debts: map[*disk.Memory]*debts{}, sizes: map[protocol.Hash]uint64{}, windows: map[uint64]uint64{}}
}

// sound reports whether the machine's disk and program are as its operator left them.
func (m *machine) sound() bool { return !m.twin && !m.lost && !m.damaged }

// started gives a process the debts of its disk.
func (j *judge) started(p *process) {
	if j.debts[p.disk] == nil {
		j.debts[p.disk] = new(debts)
	}
	if p.debts = j.debts[p.disk]; p.archive.Head() != nil {
		p.heightAtStart = p.archive.Head().Result.Height
	}
}

// promised notes an operator's first commit of a block.
func (j *judge) promised(p *process, vote protocol.Commit) {
	j.sizes[vote.Block] = vote.Result.Size
	// One that has gone past a block only tells a peer what is final.
	if head := p.archive.Head(); head == nil || head.Result.Height < vote.Result.Height {
		p.debts.votes = append(p.debts.votes, vote)
	}
}

// stepped checks the rules after a step of a process, or of none.
func (j *judge) stepped(p *process) {
	if p != nil && !p.dead && p.sound() && p.log.Err() == nil {
		j.checkKept(p)
	}
	if j.watchesHalts && j.now < j.Storm {
		j.checkGoingOn()
	}
}

// checkKept demands that an operator holds each final block that it committed, once it has gone past it.
func (j *judge) checkKept(p *process) {
	head := p.archive.Head()
	if head == nil || head.Result.Height <= p.heightAtStart {
		return // it may be filling in, from its log, what a crash took from its archive
	}
	d := p.debts
	for len(d.votes) > 0 && d.votes[0].Result.Height <= head.Result.Height && d.votes[0].Result.Height < uint64(len(j.chain)) {
		vote := d.votes[0]
		if d.votes = d.votes[1:]; j.chain[vote.Result.Height] == vote.Block {
			d.owe(j.positionsOf(vote))
		}
	}
	for _, owed := range d.owed {
		if owed.From, owed.To = max(owed.From, j.prunedTo), min(owed.To, head.Result.Size); owed.From >= owed.To {
			continue
		}
		for _, hole := range p.archive.Holes(owed) {
			if j.notePruning(); hole.To > j.prunedTo {
				j.violate(RuleKept, "%v has gone on to block %d without positions %d to %d", p.machine, head.Result.Height, hole.From, hole.To-1)
			}
		}
	}
}

// disowned demands that an operator owes none of the positions that it tells a peer it has gone past without.
// A joiner gives blocks up on such words, so the rule holds even while a replay refills the archive.
func (j *judge) disowned(p *process, hole archive.Range) {
	j.see("holes named to a peer")
	j.notePruning()
	owed := slices.Clone(p.debts.owed)
	for _, vote := range p.debts.votes {
		if height := vote.Result.Height; height < uint64(len(j.chain)) && j.chain[height] == vote.Block {
			owed = append(owed, j.positionsOf(vote))
		}
	}
	for _, r := range owed {
		if from, to := max(r.From, hole.From, j.prunedTo), min(r.To, hole.To); from < to {
			j.violate(RuleDenied, "%v says that it has gone on without positions %d to %d", p.machine, from, to-1)
		}
	}
}

// notePruning looks at how far retention has got. All operators retain as much, so what one may prune, all may.
func (j *judge) notePruning() {
	for _, m := range j.machines {
		if p := m.process; j.RetainBytes > 0 && p != nil && p.archive != nil && m.sound() {
			j.prunedTo = max(j.prunedTo, p.archive.First())
		}
	}
}

// positionsOf returns those of a block, and of the blocks before it that only it makes final.
func (j *judge) positionsOf(vote protocol.Commit) archive.Range {
	for height := vote.Result.Height - 1; height > 0; height-- {
		if size, known := j.sizes[j.chain[height]]; known {
			return archive.Range{From: size, To: vote.Result.Size}
		}
	}
	return archive.Range{To: vote.Result.Size}
}

func (d *debts) owe(r archive.Range) {
	if last := len(d.owed) - 1; last >= 0 && d.owed[last].From <= r.From && r.From <= d.owed[last].To {
		d.owed[last].To = max(d.owed[last].To, r.To)
	} else if r.From < r.To {
		d.owed = append(d.owed, r)
	}
}

// offered demands that whoever offers a checkpoint can serve the calls that are still live at it.
// A joiner needs those, or it would order them twice.
func (j *judge) offered(p *process, checkpoint protocol.Result) {
	j.see("checkpoints offered")
	window := archive.Range{From: j.windowOf(checkpoint), To: checkpoint.Size}
	if window.From == window.To {
		return
	}
	if holes := p.archive.Holes(window); len(holes) > 0 {
		j.violate(RuleOffered, "%v offers the checkpoint of block %d, and lacks %v of its live calls", p.machine, checkpoint.Height, holes)
	}
	if slices.Contains(p.offersRead, checkpoint.Height) {
		return
	}
	p.offersRead = append(p.offersRead, checkpoint.Height)
	if _, err := p.archive.ReadWhole(window); err != nil && p.log.Err() == nil && !diskFailed(err) {
		j.violate(RuleOffered, "%v offers the checkpoint of block %d, and cannot read %v: %v", p.machine, checkpoint.Height, window, err)
	}
}

func (j *judge) windowOf(checkpoint protocol.Result) uint64 {
	first, known := j.windows[checkpoint.Height]
	for ; !known && first < checkpoint.Size; first++ {
		if entry, served := j.sequence[first]; served && entry.ID.UnitExpiry() > checkpoint.Time {
			break
		}
	}
	j.windows[checkpoint.Height] = first
	return first
}

// checkGoingOn demands, in the storm too, that blocks become final while a quorum runs undisturbed.
// timeWaits is stricter, but sees no halt in which the doors admit nothing.
func (j *judge) checkGoingOn() {
	able := 0
	for _, m := range j.machines[:j.Operators] {
		if p := m.process; p != nil && !p.paused && !m.faulty() && !m.failing {
			able++
		}
	}
	switch {
	case able < j.genesis.Quorum() || j.now < j.disturbedUntil || len(j.chain) > j.grownTo || j.finalTime() == 0:
		j.ableSince, j.grownTo = j.now, len(j.chain)
	case j.now-j.ableSince > orderAfterOutage+second:
		j.await(RuleGoingOn, 0, func(m *machine) string { return "sees nothing new become final, and " + m.trouble() })
	}
}
