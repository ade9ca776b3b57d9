package catchup

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// proofs is the job of fetching single entries with their proofs. A joining node has ordered and voted for blocks whose
// certificates it never saw. The proof of a block's last entry lets it archive the whole block before it jumps.
type proofs struct {
	window    *window
	positions []uint64 // Sorted.
	got       map[uint64]*protocol.Proven
	progress  time.Duration // When one last came, or was first wanted.
}

func newProofs(w *window) *proofs { return &proofs{window: w, got: map[uint64]*protocol.Proven{}} }

// want replaces the positions.
func (p *proofs) want(now time.Duration, positions []uint64) {
	if !slices.Equal(p.positions, positions) {
		p.positions, p.progress = positions, now
	}
}

func (p *proofs) wanted() (spans []span) {
	for _, position := range p.positions {
		if p.got[position] == nil {
			spans = append(spans, p.window.archive.Holes(span{From: position, To: position + 1})...)
		}
	}
	return spans
}

// over reports whether each has come, or the peers have denied it. They may have pruned it long ago.
func (p *proofs) over(s *scheduler) bool {
	wanted := p.wanted()
	return count(s.denied(p, wanted)) == count(wanted)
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
	p.got[page.Start()], p.progress = page, now
}

// list returns those that have come, in order.
func (p *proofs) list() (pages []*protocol.Proven) {
	for _, position := range p.positions {
		if page := p.got[position]; page != nil {
			pages = append(pages, page)
		}
	}
	return pages
}
