package replica

import (
	"sync"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// finals are sealed blocks under the last one's certificate. They never change, so the Store stage can make their pages.
type finals struct {
	certificate *protocol.Certificate
	blocks      []*ledger.Sealed
	locs        []wal.Loc // of each unit's body, which the pool's goroutine may log again
	// beyond is nil unless the certificate is of a later feed. It then leads there from the last block's end.
	beyond *protocol.Span
}

func finalsOf(steps []*step, certificate *protocol.Certificate) finals {
	f := finals{certificate: certificate, locs: make([]wal.Loc, 0, len(steps[0].sealed.Txs))}
	for _, s := range steps {
		f.blocks = append(f.blocks, s.sealed)
		for i, tx := range s.sealed.Txs {
			pool.WarmStateAhead(s.sealed.Txs, i)
			f.locs = append(f.locs, tx.Loc)
		}
	}
	return f
}

// appendTo gives the archive a page for each block that has entries, and for the last. It copies no entry
// or hash, since a node that has missed certificates can have seconds of the feed under one.
func (f finals) appendTo(feed *archive.Archive) error {
	spans, locs := make([]*protocol.Span, len(f.blocks)), f.locs
	for i, block := range f.blocks {
		spans[i] = block.Span
	}
	if f.beyond != nil {
		spans = append(spans, f.beyond)
	}
	page := sparePages.Get().(*archive.Page)
	defer sparePages.Put(page)
	for i, span := range protocol.ExtendSpans(spans)[:len(f.blocks)] {
		if block := f.blocks[i]; len(block.Entries) > 0 || i == len(f.blocks)-1 {
			fillPage(page, block, locs)
			page.Certificate, page.Span, locs = f.certificate, span, locs[len(block.Txs):]
			err := feed.Append(*page)
			if emptyPage(page); err != nil {
				return err
			}
		}
	}
	return nil
}

// sparePages have room for bodies and addresses, which the archive does not keep.
var sparePages = sync.Pool{New: func() any { return new(archive.Page) }}

func emptyPage(page *archive.Page) {
	clear(page.Txs)
	clear(page.Calls)
	*page = archive.Page{Txs: page.Txs[:0], Calls: page.Calls[:0], Locs: page.Locs[:0]}
}

// fillPage gives an empty page a block's entries with their bodies, given the address of each unit.
func fillPage(page *archive.Page, block *ledger.Sealed, locs []wal.Loc) {
	bodies := protocol.Bodies{Txs: page.Txs, Calls: page.Calls}
	for i, tx := range block.Txs {
		pool.WarmBodyAhead(block.Txs, i)
		if !tx.IsBundle() {
			bodies.AddTx(protocol.Tx(tx.Body))
			page.Locs = append(page.Locs, locs[i])
			continue
		}
		for call := range tx.Calls() {
			bodies.AddCall(tx.Body.Bundle(), call)
			page.Locs = append(page.Locs, locs[i])
		}
	}
	page.Entries, page.Txs, page.Calls = block.Entries, bodies.Txs, bodies.Calls
}
