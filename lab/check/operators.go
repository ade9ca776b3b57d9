package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/lab/record"
	"tidewater/protocol"
)

// retryPause comes before the last round of asking for something that nobody gave.
const retryPause = 250 * time.Millisecond

// leastParts is how many cores at least may verify what operators serve.
const leastParts = 4

// readHeads finds how far each operator is, and which can be asked for evidence.
func (c *checker) readHeads(ctx context.Context) error {
	c.heads = make([]*protocol.Head, c.n)
	var group sync.WaitGroup
	for operator := range c.n {
		if c.run.Solo && operator > 0 {
			break
		}
		group.Go(func() {
			head, err := c.network.head(ctx, operator)
			switch {
			case err == nil:
				c.heads[operator], c.report.PerOperator[operator].Size = head, head.Size
			case c.inFault(operator, func(w record.Window) bool { return w.Lying || w.To > c.ended-orderBound }):
				c.note("operator %d was still faulty after the run, and did not answer: %v", operator, err)
			default:
				c.fail("operator %d did not answer after the run: %v", operator, err)
			}
		})
	}
	group.Wait()
	for operator, head := range c.heads {
		if head != nil && !c.inFault(operator, func(w record.Window) bool { return w.Lying }) {
			c.sources = append(c.sources, operator)
		}
	}
	return nil
}

func (c *checker) inFault(operator int, matches func(record.Window) bool) bool {
	return slices.ContainsFunc(c.run.Faults, func(w record.Window) bool { return slices.Contains(w.Operators, operator) && matches(w) })
}

// newest returns the head of the source that is furthest on.
func (c *checker) newest() (newest protocol.Head) {
	for _, operator := range c.sources {
		if c.heads[operator].Height > newest.Height {
			newest = *c.heads[operator]
		}
	}
	return newest
}

// gather fetches the range [from, to) from the sources in turn, starting with
// source number first. ask returns how far it got. gather returns how far it
// got, with the last error if that is short of to.
func (c *checker) gather(ctx context.Context, first int, from, to uint64, ask func(operator int, from uint64) (uint64, error)) (uint64, error) {
	cause := errors.New("no honest operator answers")
	for attempt, failed := first, 0; from < to && failed < 2*len(c.sources) && ctx.Err() == nil; attempt++ {
		if failed == len(c.sources) {
			time.Sleep(retryPause)
		}
		operator := c.sources[attempt%len(c.sources)]
		reached, err := ask(operator, from)
		if failed++; reached > from {
			from, failed = reached, 0
		}
		if err != nil {
			cause = fmt.Errorf("operator %d: %w", operator, err)
		}
	}
	if from >= to {
		return to, nil
	}
	return from, cause
}

// share splits from..to-1 among the sources, so that each one's data is
// judged and none has to serve it all. A lone source serves several parts at once.
func (c *checker) share(from, to uint64, take func(first int, from, to uint64)) {
	parts := uint64(max(len(c.sources), leastParts))
	var group sync.WaitGroup
	for i := range parts { // all at once, since a source takes longer over a part than the checker does
		group.Go(func() { take(int(i), from+(to-from)*i/parts, from+(to-from)*(i+1)/parts) })
	}
	group.Wait()
}

// follow passes one operator's verified entries and bodies from..to-1 to visit,
// and returns how far it got.
func (c *checker) follow(ctx context.Context, operator int, from, to uint64, visit func(page *protocol.Proven, i int)) (uint64, error) {
	if to = min(to, c.heads[operator].Size); from >= to {
		return from, fmt.Errorf("its feed ends at position %d", c.heads[operator].Size)
	}
	verifier := protocol.NewTxVerifier(c.genesis.Network())
	err := c.network.feed(ctx, operator, from, func(page *protocol.Proven) error {
		if err := c.verifyPage(operator, page, from, verifier); err != nil {
			return badPage{err}
		}
		for i := 0; i < len(page.Entries) && from < to; i, from = i+1, from+1 {
			visit(page, i)
		}
		if from == to {
			return errEnough
		}
		return nil
	})
	if errors.As(err, new(badPage)) {
		c.violate(promiseSequence, 1, "operator %d served a bad page at position %d: %v", operator, from, err)
	}
	if from == to {
		return to, nil
	}
	return from, err
}

func (c *checker) verifyPage(operator int, page *protocol.Proven, from uint64, verifier *protocol.TxVerifier) error {
	if !page.Contiguous() || page.Start() != from || len(page.Txs) != len(page.Entries) {
		return errors.New("it has a gap or lacks a body")
	}
	if !c.admit(page.Certificate, fmt.Sprint("operator ", operator), record.Never) {
		return errors.New("its certificate is not valid")
	}
	if err := page.VerifyProof(c.genesis.Network()); err != nil {
		return err
	}
	return page.VerifyBundles(verifier) // no hash vouches for those signatures
}

// readBodies fetches the body of every position from some operator. It also
// reads from each operator its last page, whose certificate commits to all the
// rest, and what it put out just as each of its faults began.
func (c *checker) readBodies(ctx context.Context) error {
	var bodies atomic.Uint64
	c.follows = slices.Repeat([]rowNumber{noRow}, c.placed)
	c.share(0, uint64(c.placed), func(first int, from, to uint64) {
		reached, err := c.gather(ctx, first, from, to, func(operator int, from uint64) (uint64, error) {
			compare := c.comparer(operator)
			return c.follow(ctx, operator, from, to, func(page *protocol.Proven, i int) {
				compare(page, i)
				c.judgeBody(&page.Entries[i], page.Txs[i], page.Bodies().Call(i))
			})
		})
		if bodies.Add(reached - from); err != nil {
			c.violate(promiseSaved, to-reached, "no operator serves the bodies from position %d on (%v)", reached, err)
		}
	})
	c.report.Checked.Bodies = bodies.Load()

	return together(len(c.sources), func(i int) error {
		operator := c.sources[i]
		size := min(c.heads[operator].Size, uint64(c.placed))
		if size < uint64(c.placed) {
			c.note("operator %d was %d positions behind after the run", operator, uint64(c.placed)-size)
		}
		spans := [][2]uint64{{max(size, 1) - 1, size}}
		for _, w := range c.run.Faults {
			if slices.Contains(w.Operators, operator) {
				spans = append(spans, [2]uint64{c.positionAt(w.From - time.Second), min(c.positionAt(w.From), size)})
			}
		}
		for _, span := range spans {
			if span[0] >= span[1] {
				continue
			}
			if reached, err := c.follow(ctx, operator, span[0], span[1], c.comparer(operator)); err != nil {
				c.note("operator %d does not serve position %d: %v", operator, reached, err)
			}
		}
		return nil
	})
}

func (c *checker) positionAt(t record.Time) uint64 {
	return uint64(sort.Search(c.placed, func(i int) bool { return c.at(c.rows[i].agreed) >= t }))
}

func (c *checker) comparer(operator int) func(*protocol.Proven, int) {
	source := fmt.Sprint("operator ", operator)
	return func(page *protocol.Proven, i int) { c.compare(entryOf(&page.Entries[i]), source) }
}

// judgeBody is called once for each position, with its transaction or its call.
func (c *checker) judgeBody(entry *protocol.Entry, tx protocol.Tx, call protocol.BundledCall) {
	if call.Bundle != nil {
		c.judgeCall(entry, call)
		return
	}
	// The lab knows which of its own transactions are valid.
	if !c.rows[entry.Position].recorded && (c.genesis.ValidateTx(tx) != nil || !tx.Verify(c.genesis.Network(), entry.ID)) {
		c.violate(promiseSequence, 1, "position %d holds an invalid transaction", entry.Position)
	}
}

func entryOf(e *protocol.Entry) record.Entry {
	return record.Entry{ID: e.ID, Ref: e.Ref, Place: record.Place{Position: e.Position, Batch: e.Batch, Stamp: int64(e.Time)}}
}
