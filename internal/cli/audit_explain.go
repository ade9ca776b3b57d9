package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/audit"
	"tidewater/protocol"
)

// explain audits the blocks around one or two calls.
func (r *auditRun) explain(ctx context.Context) (*audit.Report, error) {
	var entries []protocol.Entry
	var heights []uint64
	for _, text := range r.IDs {
		var id protocol.ID
		if err := id.UnmarshalText([]byte(bareHex(text))); err != nil {
			return nil, err
		}
		receipt, err := r.session.Receipt(ctx, id)
		if len(r.IDs) == 1 {
			if r.options.Tell = &id; protocol.CodeOf(err) == protocol.CodeNotFound {
				return r.explainUnplaced(ctx, id)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("transaction %s: %w", id, err)
		}
		r.console.warn(sharedRef(ctx, r.session, receipt.Entry))
		entries, heights = append(entries, receipt.Entry), append(heights, receipt.Certificate.Result.Height)
	}
	if len(entries) == 2 {
		if r.options.Explain = (*[2]protocol.Entry)(entries); entries[0] == entries[1] {
			return nil, errors.New("--explain needs two different transactions")
		}
	}
	if r.saved() {
		return r.auditFrom(ctx, r.sources(), 0, 0)
	}
	// Most reports of a transaction come within a second of its block.
	first, last, second := slices.Min(heights), slices.Max(heights), audit.MostBlocks(r.options.Genesis, protocol.Second)
	return r.auditFrom(ctx, r.sources(), first-min(first, second), max(last, min(last+second, r.head().Height)))
}

// explainUnplaced audits the whole life of an ID that has no receipt.
func (r *auditRun) explainUnplaced(ctx context.Context, id protocol.ID) (*audit.Report, error) {
	if r.saved() {
		return r.auditFrom(ctx, r.sources(), 0, 0)
	}
	head := r.head()
	return r.auditFrom(ctx, r.sources(), r.reachBack(head, audit.LifeBegins(r.options.Genesis, id)), head.Height)
}
