// Package seam has what readers of old pages share, to refuse those that retired keys have forged: see protocol.Prefix.
//
// It serves Tidewater's own packages, and may change in any release.
package seam

import (
	"slices"
	"sync"

	"tidewater/protocol"
)

// Doubts returns what pages in a row have yet to prove, the last first. Once it is verified, each page
// vouches for the certificates that end in it. So a replay has few doubts.
func Doubts(g *protocol.Genesis, pages []*protocol.Proven) (doubts []protocol.Prefix) {
	var spans []*protocol.Span
	for i, page := range slices.Backward(pages) {
		prefix, doubted := page.Certificate.Doubted(g)
		if !doubted {
			continue
		}
		if spans == nil {
			spans = spansOf(pages)
		}
		if result := prefix.Result; !slices.ContainsFunc(spans[i+1:], func(later *protocol.Span) bool {
			return later != nil && later.Start() <= result.Size && result.Size <= later.End() && later.EdgeAt(result.Size).Root() == result.Root
		}) {
			doubts = append(doubts, prefix)
		}
	}
	return doubts
}

// spansOf leaves out the first page's, which vouches for nothing.
func spansOf(pages []*protocol.Proven) []*protocol.Span {
	spans := make([]*protocol.Span, len(pages))
	var hashing sync.WaitGroup
	for i := 1; i < len(pages); i++ {
		hashing.Go(func() { spans[i], _ = pages[i].Span() }) // a page with no entries has none
	}
	hashing.Wait()
	return spans
}

// maxWaymarks bounds the Waymarks, which take under 16 kB each.
const maxWaymarks = 256

// Waymarks are the receipts that have led old certificates to their seams. Near certificates share most. It is safe for concurrent use.
type Waymarks struct {
	mu       sync.Mutex
	receipts map[uint64]*protocol.Receipt
}

// At returns that of a position, or nil.
func (w *Waymarks) At(position uint64) *protocol.Receipt {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.receipts[position]
}

// Keep takes receipts that have led to a seam's root.
func (w *Waymarks) Keep(receipts ...*protocol.Receipt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.receipts == nil || len(w.receipts)+len(receipts) > maxWaymarks {
		w.receipts = map[uint64]*protocol.Receipt{}
	}
	for _, receipt := range receipts {
		w.receipts[receipt.Entry.Position] = receipt
	}
}
