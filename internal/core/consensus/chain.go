package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/protocol"
)

// entry is a block and what this node has done with it.
type entry struct {
	*Block
	heardAt time.Duration // when it came from its leader, or zero once the next view has ended
	hash    protocol.Hash
	// watermark is the block's, which each tick asks of many.
	watermark protocol.Stamp

	verdict   Verdict // Wait until the host has decided
	certified bool    // it or a descendant has a certificate
	stored    bool
	ordered   bool // handed to Host.Certified, and not rolled back

	result      *protocol.Result
	committed   bool
	committedAt time.Duration
	echoedIn    uint64                // of a seam: the latest view that has certified an echo of it
	certificate *protocol.Certificate // set if it became final by its own
}

func newEntry(b *Block, hash protocol.Hash) *entry {
	return &entry{Block: b, hash: hash, watermark: b.Watermark(), verdict: Wait}
}

func (e *entry) Watermark() protocol.Stamp { return e.watermark }

func (e *entry) name() Name { return Name{e.Rank(), e.hash} }

// chain holds blocks, and the certificates that wait for them.
type chain struct {
	// finals has consecutive final blocks, and is never empty after Start.
	finals  []*entry
	settled map[protocol.Hash]*entry // the same, by hash
	// open has the blocks that may yet become final.
	open map[protocol.Hash]*entry
	// ordered has the open blocks that the host has been given, in chain order.
	ordered  []*entry
	executed uint64

	// awaited has certified blocks of one view, and pending has commit
	// certificates, both in rising order, whose chains are incomplete.
	awaited []Name
	pending []*protocol.Certificate
	latest  *protocol.Certificate // the highest known, or nil
	// earlier has certified blocks that the host may have been given before a start or a jump, and signed commits for.
	earlier []Name

	// The last keep final blocks are kept, and all from the host's checkpoint on.
	keep       int
	checkpoint uint64
	// reach is how far above the tip a block may be.
	reach  uint64
	limits limits
}

func newChain(tick time.Duration, limits limits) chain {
	c := chain{settled: map[protocol.Hash]*entry{}, open: map[protocol.Hash]*entry{}, limits: limits}
	c.setTick(tick)
	return c
}

// setTick sizes the chain for a block every tick.
func (c *chain) setTick(tick time.Duration) {
	c.keep = max(c.limits.kept, int(c.limits.keepTime/tick))
	c.reach = uint64(c.keep)
}

func (c *chain) final() *entry { return c.finals[len(c.finals)-1] }

func (c *chain) finalHeight() uint64 {
	if len(c.finals) == 0 {
		return 0
	}
	return c.final().Height
}

// tip returns the block last given to the host.
func (c *chain) tip() *entry {
	if len(c.ordered) == 0 {
		return c.final()
	}
	return c.ordered[len(c.ordered)-1]
}

// reaches reports whether a height is near enough to be worth holding or fetching.
func (c *chain) reaches(height uint64) bool { return height <= c.tip().Height+c.reach }

func (c *chain) find(hash protocol.Hash) *entry {
	if e := c.open[hash]; e != nil {
		return e
	}
	return c.settled[hash]
}

func (c *chain) insert(b *Block, hash protocol.Hash) *entry {
	e := c.find(hash)
	if e == nil {
		e = newEntry(b, hash)
		c.open[hash] = e
	}
	return e
}

// gap is a missing block. The zero gap means that none is missing.
type gap struct {
	hash   protocol.Hash
	height uint64
}

// trace walks down from a certified block to one that the host has been given,
// and returns the blocks in between, parents first. It fails at a missing block,
// or with no gap if the block is off the final chain.
func (c *chain) trace(hash protocol.Hash, height uint64) (path []*entry, missing gap, ok bool) {
	for final := c.final(); hash != final.hash; height-- {
		if height <= final.Height {
			return nil, gap{}, false
		}
		e := c.open[hash]
		if e == nil {
			return nil, gap{hash, height}, false
		}
		if e.ordered {
			break
		}
		e.certified = true
		path, hash = append(path, e), e.Parent
	}
	slices.Reverse(path)
	return path, gap{}, true
}

// enqueue appends to a list of at most about oldest+newest. A full list keeps its oldest items, which are the
// nearest to complete, and its newest, which follow the checkpoint that the host will jump to.
func enqueue[T any](list []T, item T, oldest, newest int) []T {
	if len(list) >= oldest+newest {
		list = slices.Delete(list, oldest, oldest+1)
	}
	return append(list, item)
}

func (m *Machine) setHigh(p *Prepared) {
	m.high = p
	m.sharedHigh.Store(p)
}

// adoptHigh takes any prepare certificate that outranks the one held.
func (m *Machine) adoptHigh(p *Prepared) {
	if !p.Above(m.high.Rank) {
		return
	}
	if p.View != m.high.View {
		m.chain.awaited = nil
	}
	m.setHigh(p)
	m.host.Store(Encode(nil, p))
	m.chain.awaited = enqueue(m.chain.awaited, p.Name, m.chain.limits.awaited, 1)
	m.changed = true
	if p.View > m.view.number {
		m.enter(p.View)
	}
}

// adoptFinal takes any commit certificate higher than those known.
func (m *Machine) adoptFinal(c *protocol.Certificate) {
	if m.chain.latest != nil && c.Result.Height <= m.chain.latest.Result.Height {
		return
	}
	if m.chain.latest = c; m.recent(c) {
		m.repair.headAt = m.now
	}
	m.sharedFinal.Store(c.Result.Height)
	m.chain.pending = enqueue(m.chain.pending, c, m.chain.limits.awaited, m.chain.keep) // the host holds a block in memory until one proves it
	m.changed = true
}

// follow hands the host every certified and final block whose chain is complete.
// It depends on no promise, so a node that may not vote still follows.
func (m *Machine) follow() {
	c := &m.chain
	for ; len(c.pending) > 0; c.pending = c.pending[1:] {
		certificate := c.pending[0]
		if certificate.Result.Height <= c.final().Height {
			continue
		}
		path, missing, ok := c.trace(certificate.Block, certificate.Result.Height)
		if missing != (gap{}) {
			break
		}
		if !ok {
			m.err = fmt.Errorf("the other operators' block %d is final, but does not descend from this one's final block %d; keep this disk, since theirs may be empty or old", certificate.Result.Height, c.final().Height)
			return
		}
		m.order(path)
		m.finalize(certificate)
	}
	for ; len(c.awaited) > 0; c.awaited = c.awaited[1:] {
		name := c.awaited[0]
		if !name.Above(c.final().Rank()) {
			continue
		}
		path, missing, _ := c.trace(name.Block, name.Height)
		if missing != (gap{}) {
			break
		}
		m.order(path)
	}
}

func (m *Machine) order(path []*entry) {
	c := &m.chain
	for i, e := range path {
		if seam := c.find(e.Parent); seam.ends(e.View) {
			for _, echo := range path[i:] {
				m.store(echo)
			}
			if view := path[len(path)-1].View; view > seam.echoedIn {
				seam.echoedIn, seam.committed = view, false
			}
			return
		}
		for c.tip().hash != e.Parent {
			lost := c.tip()
			lost.ordered, lost.result = false, nil
			c.ordered = c.ordered[:len(c.ordered)-1]
			c.executed = min(c.executed, lost.Height-1)
		}
		m.store(e)
		e.ordered = true
		c.ordered = append(c.ordered, e)
		m.host.Certified(e.Block)
	}
}

func (m *Machine) finalize(certificate *protocol.Certificate) {
	c := &m.chain
	blocks := make([]*Block, certificate.Result.Height-c.final().Height)
	for i, e := range c.ordered[:len(blocks)] {
		blocks[i] = e.Block
		c.settle(e)
	}
	c.ordered = c.ordered[len(blocks):]
	c.final().certificate = certificate
	m.prune()
	if m.repair.finalAt = m.now; m.recent(certificate) {
		m.repair.timelyAt = m.now
	}
	m.host.Store(Encode(nil, &Finalized{certificate}))
	m.host.Final(blocks, certificate)
}

func (c *chain) settle(e *entry) {
	e.ordered = true
	delete(c.open, e.hash)
	c.settled[e.hash] = e
	c.finals = append(c.finals, e)
}

// prune drops the blocks that can no longer become final, and old final ones.
func (m *Machine) prune() {
	c := &m.chain
	final := c.final()
	for hash, e := range c.open {
		if e.Height <= final.Height || e.View < final.View {
			delete(c.open, hash)
		}
	}
	for height := range m.view.proposed {
		if height <= final.Height {
			delete(m.view.proposed, height)
		}
	}
	maps.DeleteFunc(m.view.commits, func(height uint64, _ protocol.Commit) bool { return height <= final.Height })
	for len(c.finals) > c.keep && c.finals[0].Height < c.checkpoint {
		delete(c.settled, c.finals[0].hash)
		c.finals[0] = nil
		c.finals = c.finals[1:]
	}
}

// rebase makes base the last final block that the host has been given. Whatever
// is held above it waits to be handed over. Peers may need all blocks from a height on.
func (m *Machine) rebase(base *Block, neededFrom uint64) {
	c := &m.chain
	if len(c.ordered) > 0 {
		c.earlier = append(c.earlier, c.tip().name())
	}
	for _, e := range c.finals {
		c.open[e.hash] = e
		if e.certificate != nil {
			c.pending = append(c.pending, e.certificate)
		}
	}
	slices.SortStableFunc(c.pending, func(a, b *protocol.Certificate) int { return cmp.Compare(a.Result.Height, b.Result.Height) })
	c.finals, c.ordered = nil, nil
	clear(c.settled)
	for _, e := range c.open {
		e.ordered, e.result = false, nil
	}

	// The ancestors of base are kept for peers that are a little behind.
	var ancestors []*entry
	for e := c.insert(base, base.Hash()); e != nil; e = c.open[e.Parent] {
		ancestors = append(ancestors, e)
	}
	for _, e := range slices.Backward(ancestors) {
		c.settle(e)
	}
	c.executed, c.checkpoint = base.Height, neededFrom
	c.awaited = append(c.lastWhole(m.high.Rank), m.high.Name)
	m.prune()
	m.repair.restart(m.now)
	m.changed = true
}

// lastWhole returns the highest of the earlier blocks below a rank whose chain is held, if there is one. A
// later certificate may lie beyond a gap, and the host must not lose sight of what it has voted for.
func (c *chain) lastWhole(below Rank) (last []Name) {
	c.earlier = slices.DeleteFunc(c.earlier, func(name Name) bool { return name.Height <= c.final().Height })
	for _, name := range slices.Backward(c.earlier) {
		if below.Above(name.Rank) && (last == nil || name.Above(last[0].Rank)) {
			if _, _, whole := c.trace(name.Block, name.Height); whole {
				last = []Name{name}
			}
		}
	}
	return last
}
