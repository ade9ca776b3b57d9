package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// windowPage is how many entries Restore asks for at a time.
const windowPage = 1 << 16

// Window returns at least one of the feed's entries, starting at from and
// ending before to. The entries must be verified, because the ledger trusts
// them. It may read them until Restore returns. Of a bundle that expires before
// the checkpoint's Remembered, it may leave out the calls between two others.
type Window func(from, to uint64) ([]protocol.Entry, error)

// Resolver returns the transaction, with or without its body, that stands for a
// pending stub or bare reference.
type Resolver func(pool.Item) *pool.Tx

// Restore returns both stages as they were after a checkpoint's block. It calls
// window only if the checkpoint's is not empty, and resolve once for each pending
// copy, so the genesis checkpoint needs neither.
func Restore(config Config, c *Checkpoint, window Window, resolve Resolver) (*Orderer, *Sealer, error) {
	return Legacy{}.Restore(config, c, window, resolve)
}

// Restore is the package's Restore, but asks window only for what follows the legacy.
func (l Legacy) Restore(config Config, c *Checkpoint, window Window, resolve Resolver) (*Orderer, *Sealer, error) {
	if err := config.Rules.Check(c.Block); err != nil {
		return nil, nil, err
	}
	config.maxLonely = cmp.Or(config.maxLonely, MaxLonely(config.Genesis))
	config.patience = cmp.Or(config.patience, patience)
	config.patienceTime = cmp.Or(config.patienceTime, patienceTime)
	config.quantum = cmp.Or(config.quantum, quantum)
	ordered, ids, from := l.tables(config, c)
	o := &Orderer{config: config, ordered: ordered, chain: checkpointChain{c.Block.Hash()}}
	s := &Sealer{ids: ids, reach: reachOf(c), chain: checkpointChain{c.Block.Hash()}}
	// Rewind removes names by their count, and must keep all of these.
	remember := func(ref *protocol.Ref) {
		if protocol.ID(*ref).UnitExpiry() >= c.Horizon {
			place := placeOf((*[32]byte)(ref))
			o.ordered.add(&place, c.outputs-1)
		}
	}
	// Each table takes in one page while the next is read.
	var filling sync.WaitGroup
	defer filling.Wait()
	for next := from; next < c.Size; {
		entries, err := c.readPages(window, next)
		if err != nil {
			return nil, nil, err
		}
		next = entries[len(entries)-1].Position + 1
		filling.Wait()
		filling.Go(func() {
			for i := range entries {
				if entry := &entries[i]; entry.ID.UnitExpiry() >= c.oldest/bucketSpan*bucketSpan {
					place := placeOf((*[32]byte)(&entry.ID))
					s.ids.add(&place, seatOf(entry.Position, entry.ID.InBundle() && entry.ID != protocol.ID(entry.Ref)))
				}
			}
			s.ids.relieve(nil)
		})
		filling.Go(func() {
			for i := range entries {
				remember(c.naming.OfEntry(&entries[i]))
			}
			o.ordered.relieve(nil)
		})
	}
	filling.Wait()
	for i := range c.unplaced {
		remember(&c.unplaced[i])
	}
	if err := o.load(c, resolve); err != nil {
		return nil, nil, err
	}
	s.load(c)
	return o, s, nil
}

// PendingAt returns what was pending at a checkpoint. Unlike Restore it needs no window.
func PendingAt(config Config, c *Checkpoint, resolve Resolver) (pending []*pool.Tx, err error) {
	_, err = c.restoreRule(config, resolve, func(_ order.Slot, copies []Copy) {
		for _, each := range copies {
			pending = append(pending, each.Tx)
		}
	})
	return pending, err
}

// Remembered returns the expiry below which Restore keeps nothing of an entry.
func (c *Checkpoint) Remembered() protocol.Stamp {
	return min(c.oldest/bucketSpan*bucketSpan, c.Horizon)
}

// readPages joins short pages, since each wait for the tables is long on a full machine.
func (c *Checkpoint) readPages(window Window, from uint64) ([]protocol.Entry, error) {
	var pages [][]protocol.Entry
	for count := 0; count < windowPage && from < c.Size; {
		page, err := c.readPage(window, from)
		if err != nil {
			return nil, err
		}
		pages, count, from = append(pages, page), count+len(page), page[len(page)-1].Position+1
	}
	if len(pages) == 1 {
		return pages[0], nil
	}
	return slices.Concat(pages...), nil
}

// readPage returns the window's next entries, from a position on.
func (c *Checkpoint) readPage(window Window, from uint64) ([]protocol.Entry, error) {
	entries, err := window(from, min(from+windowPage, c.Size))
	if err != nil {
		return nil, fmt.Errorf("read the checkpoint's window at position %d: %w", from, err)
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("the checkpoint's window lacks position %d", from)
	}
	want := from
	for i := range entries {
		e := &entries[i]
		abridged := e.Position > want && i > 0 && e.Ref == entries[i-1].Ref && e.ID.UnitExpiry() < c.Remembered()
		if e.Position != want && !abridged {
			return nil, fmt.Errorf("the checkpoint's window has position %d in place of %d", e.Position, want)
		} else if want = e.Position + 1; want >= c.Size {
			return entries[:i+1], nil
		}
	}
	return entries, nil
}

// Rewind undoes every block after a checkpoint or a savepoint, which must be one that this
// Orderer took or was restored from, and no older than the last given to Forget.
func (o *Orderer) Rewind(c *Checkpoint, resolve Resolver) error {
	chain, err := o.chain.upTo(c)
	if err == nil {
		err = o.load(c.thawed(), resolve)
	}
	if err != nil {
		return err
	}
	o.chain, o.unsaved = chain, 0
	o.ordered.truncate(c.outputs)
	return nil
}

// Rewind undoes every block after a checkpoint, as Orderer.Rewind does.
func (s *Sealer) Rewind(c *Checkpoint) error {
	chain, err := s.chain.upTo(c)
	if err != nil {
		return err
	}
	s.chain = chain
	s.load(c)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ids.truncate(seatOf(c.Size, false))
	s.reach.numbered = c.Size
	return nil
}

// Forget frees what only a Rewind to before a final checkpoint could need. It
// ignores a checkpoint that this Orderer has not taken.
func (o *Orderer) Forget(final *Checkpoint) {
	if o.chain.dropBefore(final) {
		o.ordered.forget(final.Horizon)
	}
}

// Forget frees memory, as Orderer.Forget does.
func (s *Sealer) Forget(final *Checkpoint) {
	if s.chain.dropBefore(final) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.ids.forget(s.reach.pass(final))
	}
}

func (o *Orderer) load(c *Checkpoint, resolve Resolver) error {
	if len(c.frontiers) != o.config.Genesis.N() {
		return fmt.Errorf("the checkpoint has %d lanes and the network has %d", len(c.frontiers), o.config.Genesis.N())
	}
	type slotted struct {
		tx   *pool.Tx
		slot order.Slot
	}
	var pending []slotted
	others := map[order.Slot][]Copy{}
	rule, err := c.restoreRule(o.config, resolve, func(slot order.Slot, copies []Copy) {
		if pending = append(pending, slotted{copies[0].Tx, slot}); len(copies) > 1 {
			others[slot] = slices.Clone(copies[1:])
		}
	})
	if err != nil {
		return err
	}
	if trace := o.config.Trace; trace != nil {
		rule.Trace = func(cycle order.Cycle) { trace(rule, cycle) }
	}
	o.rule, o.head, o.orderState = rule, c.Block.Hash(), c.clone()
	o.horizon, o.due = c.Horizon, dueSet{}
	o.pending, o.others = newPendingSet(rule), others
	o.dropNotes()
	o.breaks = breakWatch{}
	for _, p := range pending {
		var l lookup
		l.set(o.naming.Of(p.tx))
		o.pending.add(p.slot, p.tx, unknownLane, uint16(p.tx.Calls()), &l.place)
	}
	return nil
}

func (s *Sealer) load(c *Checkpoint) {
	s.sealState = c.sealState
	s.unplaced = slices.Clone(c.unplaced)
}

func (c Config) ruleParams() order.Params {
	params := c.Genesis.Params
	return order.Params{Lanes: c.Genesis.N(), Hold: params.Hold, Deadline: params.Deadline}
}

// checkpointChain names the blocks that a stage can rewind to, oldest first.
type checkpointChain []protocol.Hash

func (chain checkpointChain) upTo(c *Checkpoint) (checkpointChain, error) {
	i := slices.Index(chain, c.Block.Hash())
	if i < 0 {
		return nil, fmt.Errorf("cannot rewind to block %d: it is forgotten or on another chain", c.Block.Height)
	}
	return chain[:i+1], nil
}

func (chain *checkpointChain) dropBefore(c *Checkpoint) bool {
	i := slices.Index(*chain, c.Block.Hash())
	*chain = (*chain)[max(i, 0):]
	return i >= 0
}
