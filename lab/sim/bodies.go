package sim

import (
	"bytes"
	"iter"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// bundlesIn finds the bundles in any record or message, whatever their signatures.
func bundlesIn(data []byte, network protocol.Hash) iter.Seq[protocol.Bundle] {
	start := append([]byte{protocol.BundleFormat, protocol.SchemeEd25519}, network[:8]...)
	return func(yield func(protocol.Bundle) bool) {
		for at := bytes.Index(data, start); at >= 0; at = bytes.Index(data, start) {
			bundle, _, err := protocol.CutBundle(data[at:])
			if data = data[at+1:]; err == nil && bundle.Validate(network) == nil && !yield(bundle) {
				return
			}
		}
	}
}

// madeBundle learns of a true bundle.
func (j *judge) madeBundle(bundle protocol.Bundle) pool.Item {
	item := pool.VerifiedBundle(bundle)
	j.txs[item.Ref], j.bundles = &transaction{item, true}, append(j.bundles, bundle)
	j.framed([]pool.Item{item})
	j.clients.units = append(j.clients.units, item)
	return item
}

// genuine reports whether a client validly signed a unit. Any valid signatures will do for a bundle.
func (j *judge) genuine(unit protocol.Unit, ref protocol.Ref) bool {
	tx, bundle := j.txs[ref], unit.Bundle()
	if tx == nil || bundle == nil || bytes.Equal(tx.Body, unit) {
		return tx != nil && tx.valid && bytes.Equal(tx.Body, unit)
	}
	network := j.genesis.Network()
	return bundle.Validate(network) == nil && bundle.Header().ID() == tx.ID && bundle.Verify(network, tx.ID)
}

// shelf is the bundles that the judge has found in a process's log.
type shelf struct {
	// found has the first place of each, in the log up to read.
	found map[protocol.ID]wal.Loc
	read  wal.Loc
	// unreadable is set once the log has failed.
	unreadable bool
}

// commitment is a commit vote, and how much of its signer's log was durable.
type commitment struct {
	*process
	synced wal.Loc
}

// readShelf demands that what a process has stored is validly signed.
func (j *judge) readShelf(p *process) {
	s := &p.shelf
	if s.found == nil {
		s.found = map[protocol.ID]wal.Loc{}
	}
	if s.unreadable = s.unreadable || p.damaged || p.twin; s.unreadable || len(j.bundles) == 0 {
		return
	}
	err := p.log.Scan(max(s.read, p.log.First()), func(record wal.Record) error {
		for bundle := range bundlesIn(record.Data, j.genesis.Network()) {
			id := bundle.Header().ID()
			if !j.genuine(protocol.Unit(bundle), protocol.Ref(id)) {
				j.violate(RuleStored, "%v stores a badly signed copy of %s", p.machine, j.describe(id, j.reports))
			}
			if _, known := s.found[id]; !known {
				s.found[id] = record.Loc
			}
		}
		return nil
	})
	s.read, s.unreadable = p.log.End(), err != nil
}

// committed notes an operator's first commit of a block.
func (j *judge) committed(p *process, block protocol.Hash) {
	j.readShelf(p)
	j.commitments[block] = append(j.commitments[block], commitment{p, p.log.Synced()})
	j.checkCommitments(block)
}

// checkCommitments demands that whoever committed a block had its bundles on disk. It waits until the block's output is known.
func (j *judge) checkCommitments(block protocol.Hash) {
	output, known := j.outputs[block]
	if !known {
		return
	}
	for _, c := range j.commitments[block] {
		for _, id := range output {
			if at, stored := c.shelf.found[id]; !c.shelf.unreadable && (!stored || at >= c.synced) {
				j.violate(RuleStored, "%v commits block %d without the body of %s", c.machine, j.blocks[block].Height, j.describe(id, j.reports))
			}
		}
	}
	delete(j.commitments, block)
}
