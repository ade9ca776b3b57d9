// Package audit recomputes a range of the sequence from the operators' signed
// reports, and checks it against the certificates.
//
// It trusts only the genesis. The reports may come from anyone: each block must
// chain to a certified one, and each segment to its block. The feed supplies
// the transactions' bodies. Every ID that the order outputs must have a
// position. Earlier editions ordered only hashes, called references. The audit
// cannot tell why the feed leaves a reference out, so the report lists those as
// unchecked.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

const (
	// maxUncertified bounds the blocks that wait for a descendant's certificate.
	maxUncertified = 1 << 16
	// signatureBatch is how many signatures are gathered before they are checked.
	signatureBatch = 1 << 14
	// maxUnnoted bounds the blocks that are recomputed and not yet in the operators'
	// conduct. Beyond it the recomputation waits.
	maxUnnoted = 64
	// maxAhead bounds the blocks that are decoded and not yet recomputed.
	maxAhead = 8
)

// ErrViolation marks a failure that the network is to blame for: a quorum signed
// a result that its own reports do not give. Any other error says only that the
// audit could not be done from that source.
var ErrViolation = errors.New("the certified sequence breaks the rules")

// ErrOutOfRange means that the reports start too late or end too soon.
var ErrOutOfRange = errors.New("the reports do not cover enough")

// ErrEnded means that a source gave all that it has so far, and that is too little.
var ErrEnded = errors.New("the certified reports end")

var errCovered = errors.New("the range is covered")

// FirstHeight returns the height of the first block in reports, or 0 if there
// is none.
func FirstHeight(reports io.Reader, g *protocol.Genesis) (height uint64, err error) {
	err = history.Read(reports, g, func(b history.Block) error {
		height = b.Block.Height
		return errCovered
	})
	if errors.Is(err, errCovered) {
		err = nil
	}
	return height, err
}

// Feed calls handle with verified pages, transactions included, from a position
// on, until handle fails. Client.Follow is one.
type Feed func(ctx context.Context, from uint64, handle func(*protocol.Proven) error) error

// Options describe one audit.
type Options struct {
	Genesis *protocol.Genesis
	// Reports is one answer of /v1/reports, or several in order, which may overlap. The audit
	// starts at block 1, or else after the first certified checkpoint.
	Reports io.Reader
	// Saved is the first block of Reports, if Reports is a saved file. The report
	// then lists the saved blocks, from FromHeight on, that could not be
	// recomputed.
	Saved uint64
	// Lead, if set, supplies the blocks below Saved, and a certified checkpoint among them to start from.
	Lead io.Reader
	// Tails, if set, gives each source's reports from a height on, in case no certificate ends the saved ones.
	Tails func(height uint64) iter.Seq[io.Reader]
	// ToHeight, if set, must be covered, and the audit ends at the first certificate
	// that does. Otherwise it ends at the last.
	ToHeight uint64
	// EndUnknown says that ToHeight stands for the latest block, on the word of nodes that are behind.
	EndUnknown bool
	// Resume, if set, supplies other reports from height on, when the current
	// ones fail or end before ToHeight. lacking is the first block that no source
	// has given. It is above height if the blocks between have no certificate
	// yet. An error from Resume ends the audit.
	Resume func(height, lacking uint64, cause error) (io.Reader, error)
	Feed   Feed
	// FromHeight and FromTime, if set, must be covered. An audit that would start
	// later fails at once, with ErrOutOfRange.
	FromHeight uint64
	FromTime   protocol.Stamp
	// Workers is the number of goroutines that help to check signatures.
	Workers int
	// SkipSignatures leaves out the transactions' signatures, most of the cost.
	SkipSignatures bool
	// FeedChecksBundles says that Feed has checked the signatures of bundles, as Client.Follow does.
	FeedChecksBundles bool
	// Explain, if set, names two ordered transactions to compare.
	Explain *[2]protocol.Entry
	// Tell, if set, names a call whose Story is wanted. The audit ends once the
	// story is complete.
	Tell *protocol.ID
	// Progress, if set, is called often.
	Progress func(Progress)
}

// Progress says how far an audit is.
type Progress struct {
	// Height is the block last checked, and Position the next of the feed. While
	// Position is below Start, the audit is still loading a checkpoint's window.
	Height, Position, Start uint64
}

type auditor struct {
	Options
	ctx       context.Context
	report    Report
	waiting   []history.Block
	unchecked []claim
	checking  errgroup.Group // checks the previous batch of signatures
	// notes queues the updates to conduct. They are costly, so a separate
	// goroutine runs them, in order.
	notes chan func()

	last      *consensus.Block // the block last read
	checked   *consensus.Block // the block last recomputed, or started from
	broken    bool             // the recomputation has failed, and cannot go on
	feed      *cursor
	orderer   *ledger.Orderer
	sealer    *ledger.Sealer
	checker   *pool.Checker
	conduct   *conduct
	links     links
	explainer *explainer
	narrator  *narrator

	began          protocol.Stamp // the time of the checkpoint that it started from
	pastReferences bool           // of the last checkpoint
}

// Run audits the reports.
func Run(ctx context.Context, options Options) (*Report, error) {
	g := options.Genesis
	a := &auditor{Options: options, ctx: ctx, conduct: newConduct(g), explainer: newExplainer(g, options.Explain)}
	a.narrator, a.links.followed = newNarrator(g, options.Tell), map[protocol.ID]protocol.ID{}
	a.checker = pool.NewChecker(g, options.Workers)
	defer func() {
		a.feed.close()
		_ = a.checking.Wait()
	}()
	if err := a.readAndNote(); err != nil {
		return nil, cmp.Or(a.checking.Wait(), err) // a violation outranks a source that failed later
	}
	if a.report.Blocks == 0 {
		return nil, fmt.Errorf("%w: they have no certified block after a checkpoint", ErrOutOfRange)
	}
	if err := cmp.Or(a.checkSignatures(), a.checking.Wait()); err != nil {
		return nil, err
	}
	a.noteLimits()
	a.report.Operators = a.conduct.finish(a.orderer)
	a.report.Cycles = a.conduct.inquiry.finish()
	var err error
	if a.report.Explanation, err = a.explainer.finish(); err != nil {
		return nil, err
	}
	if a.report.Story, err = a.narrator.finish(a.began); err != nil {
		return nil, err
	}
	return &a.report, nil
}

// noteLimits records all that the audit did not check.
func (a *auditor) noteLimits() {
	r := &a.report
	if from := max(a.Saved, a.FromHeight); a.Saved > 0 && from < r.FirstHeight {
		r.PassedOver = append(r.PassedOver, Heights{from, r.FirstHeight - 1})
	}
	if a.Saved > 0 && len(a.waiting) > 0 {
		r.PassedOver = append(r.PassedOver, Heights{a.checked.Height + 1, a.last.Height})
	}
	r.SignaturesSkipped, r.EndUnknown = a.SkipSignatures, a.EndUnknown
	r.Complete = len(r.limits()) == 0
}

// readAndNote returns once every block that was recomputed is in the conduct.
func (a *auditor) readAndNote() error {
	var noting sync.WaitGroup
	defer noting.Wait()
	a.notes = make(chan func(), maxUnnoted)
	defer close(a.notes)
	noting.Go(func() {
		for note := range a.notes {
			note()
		}
	})
	return a.read()
}

// read takes the reports from as many sources as it needs.
func (a *auditor) read() error {
	if a.Lead != nil {
		if err := history.Read(a.Lead, a.Genesis, a.takeLead); err != nil && !errors.Is(err, errCovered) {
			return err
		}
	}
	for reports, lacking := a.Reports, uint64(0); ; {
		err := a.readAhead(reports)
		if errors.Is(err, errCovered) {
			return nil
		}
		if err == nil && a.Tails != nil && len(a.waiting) > 0 {
			return a.readTail()
		}
		if err == nil && a.checked != nil && a.checked.Height < a.ToHeight {
			err = fmt.Errorf("%w at block %d", ErrEnded, a.checked.Height)
		}
		if err == nil || a.Resume == nil || a.checked == nil || a.broken || a.ctx.Err() != nil {
			return err
		}
		// What no certificate vouches for may be the source's invention.
		a.last, a.waiting, lacking = a.checked, nil, max(lacking, a.last.Height+1)
		if reports, err = a.Resume(a.last.Height+1, lacking, err); err != nil {
			return err
		}
	}
}

// readAhead takes the blocks of some reports, while the next are decoded. It does not wait for a source that has more to give.
func (a *auditor) readAhead(reports io.Reader) error {
	blocks, done := make(chan history.Block, maxAhead), make(chan struct{})
	defer close(done)
	var failure error
	go func() {
		defer close(blocks)
		failure = history.Read(reports, a.Genesis, func(b history.Block) error {
			select {
			case blocks <- b:
				return nil
			case <-done:
				return errCovered
			}
		})
	}()
	for b := range blocks {
		if b.Block.Height < a.Saved { // it would pass for an overlap
			return fmt.Errorf("the reports begin at block %d and have block %d later, so join the exports in the order of their heights", a.Saved, b.Block.Height)
		}
		if err := a.take(b); err != nil {
			return err
		}
	}
	return failure
}

// takeLead takes the blocks before Saved.
func (a *auditor) takeLead(b history.Block) error {
	if b.Block.Height >= a.Saved {
		return errCovered
	}
	return a.take(b)
}

// readTail looks for a certificate that covers the last of the saved blocks.
func (a *auditor) readTail() error {
	last, waiting := a.last, a.waiting
	a.ToHeight = last.Height
	for reports := range a.Tails(last.Height + 1) {
		if err := history.Read(reports, a.Genesis, a.take); errors.Is(err, errCovered) {
			return nil
		} else if a.broken {
			return err
		}
		a.last, a.waiting = last, waiting
	}
	return nil
}

// take holds blocks back until a certificate vouches for them, so that nothing
// uncertified is counted, and the feed is never awaited beyond its end.
func (a *auditor) take(b history.Block) error {
	if err := a.ctx.Err(); err != nil {
		return err
	}
	if a.last == nil {
		if b.Block.Height != 1 {
			return a.startAt(b)
		}
		if err := a.start(ledger.GenesisCheckpoint(a.Genesis)); err != nil {
			return err
		}
	}
	if b.Block.Height <= a.last.Height {
		return nil
	}
	if err := b.CheckChain(a.Genesis, a.last); err != nil {
		return err
	}
	a.last = b.Block
	if a.waiting = append(a.waiting, b); len(a.waiting) > maxUncertified {
		return fmt.Errorf("%d blocks in a row have no certificate", maxUncertified)
	}
	if b.Certificate == nil {
		return nil
	}
	for _, next := range a.waiting {
		if err := a.replay(next, b.Certificate.Result.Size); err != nil {
			a.broken = true
			return fmt.Errorf("block %d: %w", next.Block.Height, err)
		}
		a.checked = next.Block
	}
	a.waiting = nil
	if a.ToHeight > 0 && b.Block.Height >= a.ToHeight || a.narrator != nil && a.narrator.over {
		return errCovered
	}
	return nil
}

// startAt starts after b if it carries a checkpoint and a certificate. Without one, the checkpoint would rest on the source's word.
func (a *auditor) startAt(b history.Block) error {
	if b.Checkpoint == nil || b.Certificate == nil {
		return nil
	}
	c, err := ledger.DecodeCheckpoint(b.Checkpoint)
	if err != nil {
		return err
	}
	if err := b.CheckEvidence(a.Genesis); err != nil {
		return err
	}
	if c.Block.Hash() != b.Block.Hash() || c.Result() != b.Certificate.Result {
		return fmt.Errorf("the checkpoint in the reports is not that of block %d", b.Block.Height)
	}
	if a.FromHeight > 0 && c.Block.Height >= a.FromHeight || a.FromTime > 0 && c.Time > a.FromTime {
		return fmt.Errorf("%w: their first checkpoint is at block %d", ErrOutOfRange, c.Block.Height)
	}
	a.conduct.noteHolders(b.Block)
	a.conduct.noteForks(b.Forks)
	return a.start(c)
}

func (a *auditor) start(c *ledger.Checkpoint) (err error) {
	a.last = c.Block
	a.report.FirstHeight, a.report.FirstPosition = c.Block.Height+1, c.Size
	var verifier *protocol.TxVerifier
	if !a.SkipSignatures && !a.FeedChecksBundles {
		verifier = protocol.NewTxVerifier(a.Genesis.Network())
	}
	a.feed = newCursor(a.ctx, a.Feed, c.Window, verifier)
	config := ledger.Config{Genesis: a.Genesis, Trace: a.trace}
	window := func(from, to uint64) ([]protocol.Entry, error) {
		a.progress(c.Block.Height, from)
		return a.feed.entries(to)
	}
	a.orderer, a.sealer, err = ledger.Restore(config, c, window, pool.Item.Tx)
	if err != nil {
		return err
	}
	for name := range pendingNames(a.orderer) {
		a.conduct.markPartial(name)
	}
	a.narrator.start(a.orderer)
	a.checked, a.pastReferences, a.began, a.links.horizon = c.Block, c.PastReferences(), c.Time, c.Horizon
	return nil
}

func (a *auditor) trace(rule *order.Order, cycle order.Cycle) {
	a.report.Forced++
	a.explainer.trace(rule, cycle)
}

func (a *auditor) progress(height, position uint64) {
	if a.Progress != nil {
		a.Progress(Progress{Height: height, Position: position, Start: a.report.FirstPosition})
	}
}
