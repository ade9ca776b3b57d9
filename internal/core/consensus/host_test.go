package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

// disk is what survives a crash.
type disk struct {
	records [][]byte
	base    *Block
	// frontiers has the lanes as held here, this operator's own included.
	frontiers [protocol.MaxOperators]protocol.Stamp
}

func (d disk) clone() disk {
	d.records = slices.Clone(d.records)
	return d
}

// node is a fake host. Its lanes carry nothing but frontiers, and a block's
// result is a function of its hash.
type node struct {
	*network
	operator int
	side     int
	machine  *Machine // nil while down
	life     int
	disk     disk

	syncTime, executeTime time.Duration
	joinTime              time.Duration // beyond the usual
	// intakeTime is how long it takes to store what another lane has sent.
	intakeTime  time.Duration
	pausedUntil time.Duration
	// maxStep, if set, caps how far one block moves a lane.
	maxStep time.Duration
	// keep, if set, is how many final blocks the machine keeps for its peers.
	keep int
	// muteWhileStale stops its lane until it may vote, as a replica does.
	muteWhileStale bool
	// flooders are the operators whose lanes it finds to offend at every tick.
	flooders []int
	standing *standing.Table
	// cheat, if set, changes each cut that this node proposes.
	cheat func(parent *Block, cut []Tip)

	unsynced   [][]byte
	outbox     []func()
	syncing    bool
	reporting  bool
	heardAt    []time.Duration
	acked      [protocol.MaxOperators]protocol.Stamp // the watermark that each peer says it holds
	busyUntil  time.Duration
	joinsAgain time.Duration
	fetching   bool

	// given has the blocks handed over, from the last final one.
	given     []*Block
	finals    []finalAt
	certified []finalAt
	wasStale  bool
	rollbacks int
	jumps     int
}

type finalAt struct{ at, watermark time.Duration }

// after runs something in this life of the node, once it is not paused.
func (n *node) after(delay time.Duration, run func()) {
	life := n.life
	n.network.after(delay, func() {
		switch {
		case n.life != life || n.machine == nil:
		case n.now < n.pausedUntil:
			n.after(n.pausedUntil-n.now, run)
		default:
			run()
		}
	})
}

func (n *node) start() {
	n.life++
	n.outbox, n.syncing, n.reporting, n.fetching = nil, false, false, false
	n.heardAt = slices.Repeat([]time.Duration{n.now}, n.genesis.N())
	n.standing = standing.New(n.genesis.N())
	n.machine = New(Config{Genesis: n.genesis, Standing: n.standing, Self: n.operator, Key: n.keys[n.operator], Nonce: n.random.Uint64() | 1}, n)
	if n.keep > 0 {
		n.machine.chain.keep = n.keep
	}
	for _, record := range n.disk.records {
		if err := n.machine.Restore(record); err != nil {
			n.t.Fatal(err)
		}
	}
	if n.disk.base == nil {
		n.disk.base = GenesisBlock(n.genesis.N())
	}
	n.given = []*Block{n.disk.base}
	n.machine.Start(n.now, n.disk.base)
	n.after(n.upTo(n.tick), n.onTick)
	for _, peer := range n.nodes {
		if peer.machine != nil {
			peer.after(0, func() { peer.machine.Connected(n.operator) })
		}
	}
}

// crash keeps any prefix of the unsynced records.
func (n *node) crash() {
	n.disk.records = append(n.disk.records, n.unsynced[:n.random.IntN(len(n.unsynced)+1)]...)
	n.machine, n.unsynced = nil, nil
}

func (n *node) restartOn(d disk) {
	n.crash()
	n.disk = d.clone()
	n.judge.swapped[n.operator] = true
	n.start()
}

func (n *node) onTick() {
	if n.reporting && (!n.muteWhileStale || !n.machine.Status().Stale) {
		frontier := protocol.SpanOf(n.now)
		n.disk.frontiers[n.operator] = frontier
		supported := n.Supported()
		n.whenDurable(func() {
			for peer := range n.genesis.N() {
				if peer != n.operator {
					n.carry(n, peer, nil, func(to *node) { to.takeIn(func() { to.onFrontier(n.operator, frontier, supported) }) })
				}
			}
		})
	}
	n.standing.SetTime(n.now)
	for _, operator := range n.flooders {
		n.standing.Charge(operator, standing.Lied)
	}
	n.machine.Tick(n.now)
	if err := n.machine.Status().Err; err != nil {
		n.t.Fatalf("operator %d: %v", n.operator, err)
	}
	if n.machine.Status().Behind && n.now >= n.joinsAgain {
		n.joinsAgain = n.now + time.Second
		n.join(n.machine.chain.latest)
	}
	n.after(n.tick, n.onTick)
}

func (n *node) takeIn(store func()) {
	if n.intakeTime == 0 {
		store()
	} else {
		n.after(n.intakeTime, store)
	}
}

func (n *node) onFrontier(lane int, frontier, acked protocol.Stamp) {
	n.acked[lane] = max(n.acked[lane], acked)
	if frontier > n.disk.frontiers[lane] {
		n.disk.frontiers[lane], n.heardAt[lane] = frontier, n.now
		if n.fetching || n.intakeTime > 0 {
			n.machine.Retry(n.now)
		}
	}
}

func (n *node) whenDurable(release func()) {
	n.outbox = append(n.outbox, release)
	if n.syncing {
		return
	}
	n.syncing = true
	n.after(n.syncTime, func() {
		outbox := n.outbox
		n.disk.records = append(n.disk.records, n.unsynced...)
		n.unsynced, n.outbox, n.syncing = nil, nil, false
		for _, release := range outbox {
			release()
		}
	})
}

func (n *node) held() *Block {
	b := GenesisBlock(n.genesis.N())
	for lane := range b.Cut {
		b.Cut[lane].Frontier = n.disk.frontiers[lane]
	}
	return b
}

// age returns how far the final watermark trails the clock.
func (n *node) age() time.Duration { return n.now - n.given[0].Watermark().Duration() }

func (n *node) Propose(parent *Block) ([]Tip, bool) {
	cut := n.held().Cut
	for lane := range cut {
		last := parent.Cut[lane].Frontier
		cut[lane].Frontier = max(cut[lane].Frontier, last)
		if n.maxStep > 0 {
			cut[lane].Frontier = min(cut[lane].Frontier, last+protocol.SpanOf(n.maxStep))
		}
	}
	// Twins must differ even when their lanes do not.
	cut[n.operator].Height = uint64(slices.Index(n.nodes, n))
	if n.cheat != nil {
		n.cheat(parent, cut)
	}
	return cut, true
}

func (*node) Takes(*protocol.Change) bool { return true }

func (n *node) Check(parent, b *Block) Verdict {
	if !follows(b, parent, parent.Hash()) {
		n.t.Fatalf("asked to check a block against one that is not its parent")
	}
	verdict := Valid
	for lane, tip := range b.Cut {
		if tip.Frontier < parent.Cut[lane].Frontier {
			return Invalid
		}
		if tip.Frontier > n.disk.frontiers[lane] {
			verdict = Wait
		}
	}
	if verdict == Wait && !n.fetching && n.intakeTime == 0 {
		n.fetching = true
		n.after(2*n.delay(n.operator, Leader(n.genesis, b.View))+n.tick, func() {
			held := n.nodes[Leader(n.genesis, b.View)].disk.frontiers
			for lane, tip := range b.Cut {
				if tip.Frontier > n.disk.frontiers[lane] && (lane != n.operator || n.reporting) {
					n.disk.frontiers[lane] = max(held[lane], tip.Frontier)
				}
			}
			n.fetching = false
			n.machine.Retry(n.now)
		})
	}
	return verdict
}

func (n *node) Supported() protocol.Stamp         { return n.held().Watermark() }
func (n *node) Clock() protocol.Stamp             { return protocol.SpanOf(n.now) }
func (n *node) Delay() time.Duration              { return n.now - n.Supported().Duration() }
func (n *node) Silent(operator int) time.Duration { return n.now - n.heardAt[operator] }

func (*node) Rested() time.Duration { return 0 }

func (n *node) Certifiable() protocol.Stamp {
	n.acked[n.operator] = n.Supported()
	return slices.Sorted(slices.Values(n.acked[:n.genesis.N()]))[n.genesis.N()-n.genesis.Quorum()]
}

func (n *node) Proposable() protocol.Stamp { return n.Supported() }
func (n *node) Acknowledged(b *Block) bool { return n.Certifiable() >= b.Watermark() }

func (n *node) SupportedBy(operator int) protocol.Stamp { return n.acked[operator] }

func (n *node) Nearest() time.Duration {
	nearest := time.Hour
	for peer := range n.genesis.N() {
		if peer != n.operator {
			nearest = min(nearest, 2*n.delay(n.operator, peer))
		}
	}
	return nearest
}

func (n *node) Store(record []byte) { n.unsynced = append(n.unsynced, record) }

func (n *node) Send(to int, m Message) {
	if to == n.operator {
		n.t.Fatalf("operator %d sends itself a %T", to, m)
	}
	n.whenDurable(func() {
		n.judge.sent(n.operator, m)
		n.send(n, to, m)
	})
}

func (n *node) Broadcast(m Message) {
	n.whenDurable(func() {
		n.judge.sent(n.operator, m)
		for to := range n.genesis.N() {
			if to != n.operator {
				n.send(n, to, m)
			}
		}
	})
}

func resultOf(b *Block) protocol.Result {
	hash := b.Hash()
	return protocol.Result{Height: b.Height, Root: sha256.Sum256(hash[:]), Time: b.Watermark()}
}

func (n *node) Certified(b *Block) {
	depth := int(b.Height) - int(n.given[0].Height)
	if depth < 1 || depth > len(n.given) || n.given[depth-1].Hash() != b.Parent {
		n.t.Fatalf("operator %d is given block %v without its parent, or below its final block", n.operator, b.Rank())
	}
	if depth < len(n.given) {
		n.rollbacks++
	}
	n.given, n.judge.blocks[b.Hash()] = append(n.given[:depth], b), b
	n.certified = append(n.certified, finalAt{n.now, b.Watermark().Duration()})
	n.busyUntil = max(n.busyUntil, n.now) + n.executeTime
	n.after(n.busyUntil-n.now, func() { n.machine.Executed(n.now, b.Hash(), resultOf(b)) })
}

func (n *node) Final(blocks []*Block, c *protocol.Certificate) {
	last := blocks[len(blocks)-1]
	if len(blocks) >= len(n.given) || !slices.Equal(blocks, n.given[1:1+len(blocks)]) || c.Result != resultOf(last) {
		n.t.Fatalf("operator %d is given final blocks that are not the next certified ones", n.operator)
	}
	const period = 2 * protocol.Second
	checkpoint := last.Watermark()/period > n.given[0].Watermark()/period
	n.given = n.given[len(blocks):]
	n.finals = append(n.finals, finalAt{n.now, last.Watermark().Duration()})
	n.whenDurable(func() {
		n.judge.final(last.Name())
		if checkpoint && last.Height > n.disk.base.Height {
			n.checkpoint(last)
		}
	})
}

func (n *node) checkpoint(b *Block) {
	n.disk.base, n.disk.records, n.unsynced = b, n.machine.Records(b.Height), nil
}

func (n *node) join(c *protocol.Certificate) {
	n.after(200*ms+n.joinTime, func() {
		best := n.given[0]
		for _, peer := range n.nodes {
			if peer.machine != nil && peer.side == n.side && peer.disk.base.Height > best.Height {
				best = peer.disk.base
			}
		}
		if best != n.given[0] {
			n.jumps++
			n.given = []*Block{best}
			n.machine.Jump(n.now, best, c)
			n.checkpoint(best)
		}
	})
}

func (n *node) Latest(operator int) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(n.disk.frontiers[operator]))
}

func (n *node) Forgot(evidence []byte) bool {
	return protocol.Stamp(binary.BigEndian.Uint64(evidence)) > n.disk.frontiers[n.operator]
}

func (n *node) Unsigned(uint64) bool { return false }

func (n *node) Rejoined(stale bool) {
	n.reporting, n.wasStale = true, stale
	n.judge.rejoined(n.operator, stale)
}
