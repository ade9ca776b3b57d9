package audit

import (
	"fmt"
	"slices"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// replay recomputes one block. The feed is known to reach size.
func (a *auditor) replay(b history.Block, size uint64) error {
	if err := a.checkEdition(b.Block); err != nil {
		return err
	}
	ordered := a.orderer.Order(ledger.Input{Block: b.Block, Segments: b.Segments})
	unplaced, err := a.judge(ordered, size)
	if err != nil {
		return err
	}
	sealed := a.sealer.Seal(ordered)
	if b.Certificate != nil && sealed.Result != b.Certificate.Result {
		return a.mismatch(sealed.Result, b.Certificate.Result)
	}
	for _, tx := range unplaced {
		if ordered.Naming.ByID(tx.Ref) {
			// Either it is validly signed, or more than f operators listed a forgery.
			return violation(fmt.Sprintf("most operators listed transaction %s, and the feed does not have it in its place", tx.ID))
		}
		a.report.noteUnchecked(tx.Ref, b.Block.Height)
	}
	if breach := a.links.check(sealed); breach != "" {
		return violation(breach)
	}
	a.narrator.note(b.Segments, a.orderer, ordered, sealed)
	origins, idle := make([]origin, len(sealed.Txs)), len(ordered.Txs)+countIgnored(ordered)-len(sealed.Txs)
	for i, tx := range sealed.Txs {
		origins[i] = originOf(tx)
	}
	a.note(func() {
		a.conduct.noteHolders(b.Block)
		a.conduct.noteForks(b.Forks)
		a.conduct.noteReports(b.Segments, ordered.Skipped, ordered.Naming)
		a.explainer.note(a.conduct, sealed, origins)
		a.conduct.inquiry.noteUnplaced(idle)
		a.conduct.noteOutput(sealed, origins)
	})
	if c := sealed.Checkpoint; c != nil {
		a.orderer.Forget(c)
		a.sealer.Forget(c)
		a.pastReferences = c.PastReferences()
		pending := pendingNames(a.orderer)
		a.note(func() { a.conduct.sweep(pending) })
	}
	a.report.count(b, sealed)
	a.progress(b.Block.Height, sealed.Result.Size)
	return nil
}

// countIgnored counts each copy once, however many lanes list it.
func countIgnored(ordered *ledger.Ordered) int {
	refs := map[protocol.Ref]struct{}{}
	for _, tx := range ordered.Ignored {
		refs[tx.Ref] = struct{}{}
	}
	return len(refs)
}

// note queues an update to conduct. With an explainer it runs the update at
// once, because the explainer reads both conduct and the orderer's trace.
func (a *auditor) note(work func()) {
	if a.explainer != nil {
		work()
	} else {
		a.notes <- work
	}
}

// judge gives a verdict to a block's output, and returns one copy of each transaction that the feed leaves out.
func (a *auditor) judge(ordered *ledger.Ordered, size uint64) (unplaced []*pool.Tx, err error) {
	for i := 0; i < len(ordered.Txs); {
		copies := ordered.Contenders(i)
		i += len(copies)
		entry, body, err := a.feed.peek(size)
		if err != nil {
			return nil, err
		}
		if winner := slices.IndexFunc(copies, func(tx *pool.Tx) bool { return entry != nil && tx.Ref == entry.Ref }); winner < 0 {
			unplaced = append(unplaced, copies[0])
		} else {
			a.feed.next += uint64(copies[winner].Calls())
			a.accept(copies[:winner], copies[winner], entry.ID, body)
		}
		for _, tx := range copies {
			tx.Check.Settle(pool.Invalid) // unless it won
		}
	}
	if len(a.unchecked) < signatureBatch {
		return unplaced, nil
	}
	return unplaced, a.checkSignatures()
}

// accept takes the feed's word that the winner is validly signed and the copies before it are not, and queues the checks.
func (a *auditor) accept(passed []*pool.Tx, winner *pool.Tx, id protocol.ID, body protocol.Unit) {
	if winner.Bare() { // the conduct's goroutine may be reading any other ID
		winner.ID = id
	}
	winner.Body = body
	if winner.Check.Settle(pool.Valid); a.SkipSignatures || winner.IsBundle() { // a bundle's are checked as they are read
		return
	}
	a.unchecked = append(a.unchecked, claim{&pool.Tx{ID: id, Body: body}, pool.Valid})
	for _, tx := range passed {
		a.unchecked = append(a.unchecked, claim{&pool.Tx{ID: id, Body: tx.BodyLike(body)}, pool.Invalid})
	}
}

// claim is a transaction with no verdict yet, and the verdict that the feed implies.
type claim struct {
	tx      *pool.Tx
	verdict pool.Verdict
}

// checkSignatures finishes the last batch and starts the next, which is checked
// while further blocks are recomputed.
func (a *auditor) checkSignatures() error {
	if err := a.checking.Wait(); err != nil {
		return err
	}
	batch := a.unchecked
	a.unchecked = nil
	a.checking.Go(func() error {
		txs := make([]*pool.Tx, len(batch))
		for i, c := range batch {
			txs[i] = c.tx
		}
		a.checker.Settle(txs)
		for _, c := range batch {
			switch {
			case c.tx.Check.Verdict() == c.verdict:
			case c.verdict == pool.Valid:
				return fmt.Errorf("%w: transaction %s has a position and is not validly signed", ErrViolation, c.tx.ID)
			default:
				return fmt.Errorf("%w: a valid signature of transaction %s was passed over for another", ErrViolation, c.tx.ID)
			}
		}
		return nil
	})
	return nil
}

func (a *auditor) mismatch(got, certified protocol.Result) error {
	detail := fmt.Sprintf("the reports give %+v and the certificate says %+v", got, certified)
	if entry, _, err := a.feed.peek(certified.Size); err == nil && entry != nil {
		detail = fmt.Sprintf("the reports do not put transaction %s at position %d", entry.ID, entry.Position)
	}
	return violation(detail)
}

func violation(detail string) error {
	return fmt.Errorf("%w: %s", ErrViolation, detail)
}
