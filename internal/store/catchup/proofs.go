package catchup

import (
	"maps"
	"slices"
	"time"

	"tidewater/protocol"
)

// proofs is the job of fetching single entries with their proofs. A joining node has ordered and voted for blocks whose
// certificates it never saw. The proof of a block's last entry, or of the next, lets it archive that block and all before it.
type proofs struct {
	window    *window
	scheduler *scheduler
	blocks    []protocol.Result // In order.
	// checkpoint is the certificate of the one that is being fetched, or nil.
	checkpoint *protocol.Certificate
	got        map[uint64]*Proof // By position.
	progress   time.Duration     // When one last came, or was first wanted.
}

// Proof shows that a certified feed begins with some entries.
type Proof struct {
	Certificate *protocol.Certificate
	// Span is of one entry in that feed. It is nil for the proof of the whole feed.
	Span *protocol.Span
}

// Proves reports whether the feed that ends with a block is final.
func (p *Proof) Proves(block protocol.Result) bool {
	if p.Span == nil {
		return block.Size == p.Certificate.Result.Size && block.Root == p.Certificate.Result.Root
	}
	return p.Span.Start() <= block.Size && block.Size <= p.Span.End() && p.Span.EdgeAt(block.Size).Root() == block.Root
}

// ProofOf returns the Proof in a verified entry.
func ProofOf(page *protocol.Proven) (*Proof, error) {
	span, err := page.Span()
	return &Proof{page.Certificate, span}, err
}

func newProofs(w *window, s *scheduler) *proofs {
	return &proofs{window: w, scheduler: s, got: map[uint64]*Proof{}}
}

// want replaces the blocks.
func (p *proofs) want(now time.Duration, blocks []protocol.Result) {
	if !slices.Equal(p.blocks, blocks) {
		p.blocks, p.progress = blocks, now
	}
}

// lacking returns the positions that have no proof yet, of the blocks' last entries. It adds
// the next for each that a peer has refused, since a hole that a jump made ends with a block.
func (p *proofs) lacking(blocks []protocol.Result) (last, next []span) {
	for _, block := range blocks {
		at := span{From: block.Size - 1, To: block.Size}
		if p.got[at.From] != nil || len(p.window.archive.Holes(at)) == 0 {
			continue
		}
		last = append(last, at)
		if p.got[at.To] == nil && at.To < p.checkpoint.Result.Size && len(p.scheduler.lackedBy(1, p, []span{at}, anyLack)) > 0 {
			next = append(next, span{From: at.To, To: at.To + 1})
		}
	}
	return last, next
}

// split parts the blocks into those that a proof covers, and the rest.
func (p *proofs) split() (covered, rest []protocol.Result) {
	for i, block := range slices.Backward(p.blocks) {
		if slices.ContainsFunc(p.around(block), func(proof *Proof) bool { return proof.Proves(block) }) {
			return p.blocks[:i+1], p.blocks[i+1:]
		}
	}
	return nil, p.blocks
}

// around returns the proofs that may be of a block.
func (p *proofs) around(block protocol.Result) []*Proof {
	return slices.DeleteFunc([]*Proof{p.got[block.Size-1], p.got[block.Size], {Certificate: p.checkpoint}}, func(proof *Proof) bool { return proof == nil })
}

// open returns the positions that are still sought. Those of covered blocks could only bring their own certificates, and so their reports.
func (p *proofs) open() (covered, rest []span) {
	if p.checkpoint == nil {
		return nil, nil
	}
	before, after := p.split()
	covered, _ = p.lacking(before)
	last, next := p.lacking(after)
	return covered, common([][]span{last, next}, 1)
}

func (p *proofs) wanted() []span {
	covered, rest := p.open()
	return common([][]span{covered, rest}, 1)
}

// over reports whether each block has its proof, or the peers have denied it. They may have pruned it long ago.
func (p *proofs) over() bool {
	covered, rest := p.open()
	return count(p.scheduler.refusedByMost(p, covered)) == count(covered) && count(p.scheduler.denied(p, rest)) == count(rest)
}

func (p *proofs) offeredBy(peer int) bool { return p.window.offeredBy(peer) }

func (p *proofs) request(_ time.Duration, id uint64, free span) (message, span) {
	asked := lastPart(free, 1)
	return &getEntries{id, asked, false}, asked
}

func (p *proofs) check(asked span, answer message) (uint64, error) {
	return p.window.check(asked, answer)
}

func (p *proofs) accept(now time.Duration, answer message) {
	page := answer.(*entries).pages[0]
	if proof, err := ProofOf(page); err == nil {
		p.got[page.Start()], p.progress = proof, now
	}
}

// list returns those that have come, in order, and then the checkpoint's.
func (p *proofs) list() (list []*Proof) {
	for _, position := range slices.Sorted(maps.Keys(p.got)) {
		list = append(list, p.got[position])
	}
	return append(list, &Proof{Certificate: p.checkpoint})
}
