package replica

import (
	"slices"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// finals are sealed blocks under the last one's certificate. They never change, so the Store stage can make their page.
type finals struct {
	certificate *protocol.Certificate
	blocks      []*ledger.Sealed
	locs        []wal.Loc // of each unit's body, which the pool's goroutine may log again
}

func finalsOf(steps []*step, certificate *protocol.Certificate) finals {
	f := finals{certificate: certificate, locs: make([]wal.Loc, 0, len(steps[0].sealed.Txs))}
	for _, s := range steps {
		f.blocks = append(f.blocks, s.sealed)
		for i, tx := range s.sealed.Txs {
			pool.WarmAhead(s.sealed.Txs, i)
			f.locs = append(f.locs, tx.Loc)
		}
	}
	return f
}

func (f finals) page() archive.Page {
	first := f.blocks[0]
	page := archive.Page{Certificate: f.certificate, Before: first.Before, Entries: first.Entries, Span: first.Span}
	for _, later := range f.blocks[1:] {
		if page.Span != nil {
			page.Entries, page.Span = slices.Clone(page.Entries), nil
		}
		page.Entries = append(page.Entries, later.Entries...)
	}
	bodies, locs := protocol.Bodies{Txs: make([]protocol.Tx, 0, len(page.Entries))}, f.locs
	page.Locs = make([]wal.Loc, 0, len(page.Entries))
	for _, block := range f.blocks {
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
		locs = locs[len(block.Txs):]
	}
	page.Txs, page.Calls = bodies.Txs, bodies.Calls
	return page
}
