package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// A lane's first report of an ID gives its stamp, whatever the signature. The signatures of those
// reports are the ID's copies, and one of them takes the position. An ID is output only once f+1 honest
// lanes list it, so some copy is valid, and with its body anyone can check the others.

// Copy is one signature of a pending transaction.
type Copy struct {
	Tx *pool.Tx
	// Listers counts the lanes whose first report had it.
	Listers int

	lane int // one of them, or unknownLane
}

const unknownLane = -1

// Loser is a copy that was passed over unchecked, since more than f lanes listed the winner.
type Loser struct {
	Lane       int
	Tx, Winner *pool.Tx
}

// copySet has each pending ID's copies other than the one in pendingSet. Only
// that held copy is ever noted, so the shortcuts in reading never skip another.
// The held copy's listers are those that no other copy has.
type copySet struct {
	others   map[order.Slot][]Copy
	claims   []claim // in the block that is being read
	stamps   []order.Stamp
	gathered []Copy
}

// claim is a report with another signature than the held one. It may not be its lane's first.
type claim struct {
	Copy
	slot order.Slot
	at   protocol.Stamp
}

// settleClaims counts the claims, once a block's reports are in.
func (o *Orderer) settleClaims() {
	for _, c := range o.claims {
		if o.stamps = o.rule.Stamps(c.slot, o.stamps[:0]); o.stamps[c.lane] != c.at {
			continue
		}
		others := o.others[c.slot]
		if i := slices.IndexFunc(others, func(other Copy) bool { return other.Tx.Ref == c.Tx.Ref }); i >= 0 {
			others[i].Listers++
		} else {
			o.others[c.slot] = append(others, c.Copy)
		}
	}
	clear(o.claims)
	o.claims = o.claims[:0]
}

// copiesOf returns those of a pending transaction. The next call overwrites them.
func (o *Orderer) copiesOf(slot order.Slot, listers int) []Copy {
	held := &o.pending.held[slot]
	o.gathered = rankCopies(o.gathered, Copy{held.tx, listers, int(held.lane)}, o.others[slot])
	return o.gathered
}

// rankCopies overwrites copies with the most listed first, and then by reference. The held one comes with all the ID's listers.
func rankCopies(copies []Copy, held Copy, others []Copy) []Copy {
	copies = append(copies[:0], held)
	if len(others) == 0 {
		return copies
	}
	for _, other := range others {
		copies[0].Listers -= other.Listers
		copies = append(copies, other)
	}
	slices.SortFunc(copies, func(a, b Copy) int {
		return cmp.Or(b.Listers-a.Listers, bytes.Compare(a.Tx.Ref[:], b.Tx.Ref[:]))
	})
	return copies
}

// Contenders returns the copies that may take the position. If more than f
// lanes list a copy, an honest lane has checked it. It is then the only
// contender, so forgeries cost no checks.
func Contenders(copies []Copy, f int) []Copy {
	if copies[0].Listers > f {
		return copies[:1]
	}
	return copies
}

// emitCopies outputs the contenders for a position.
func (o *Orderer) emitCopies(output order.Output, out *Ordered) {
	copies := o.copiesOf(output.Slot, int(output.Listers))
	contenders, calls := Contenders(copies, o.config.Genesis.F()), o.pending.held[output.Slot].calls
	for i, c := range copies {
		if i < len(contenders) {
			last := i == len(contenders)-1
			out.Txs, out.marks = append(out.Txs, c.Tx), append(out.marks, mark{calls, output.Closes && last, !last})
			out.Calls += int(calls)
		} else if out.Ignored = append(out.Ignored, c.Tx); c.lane != unknownLane {
			out.Losers = append(out.Losers, Loser{c.lane, c.Tx, copies[0].Tx})
		}
	}
	o.release(output.Slot)
}

// Contenders returns Txs[i] and the copies of it that follow.
func (o *Ordered) Contenders(i int) []*pool.Tx {
	end := i + 1
	for end < len(o.Txs) && o.marks[end-1].contested {
		end++
	}
	return o.Txs[i:end]
}

// restoreRule reads what Frozen.encode wrote, and gives visit the copies of each pending transaction.
func (c *Checkpoint) restoreRule(config Config, resolve Resolver, visit func(order.Slot, []Copy)) (*order.Order, error) {
	r := protocol.NewReader(c.signatures)
	var copies []Copy
	rule, err := order.Restore(config.ruleParams(), c.snapshot, func(name protocol.Ref, slot order.Slot) {
		if c.naming.ByID(name) {
			copies = readCopies(r, config.Genesis, protocol.ID(name), resolve, copies[:0])
		} else {
			copies = append(copies[:0], Copy{resolve(pool.Item{Ref: name}), 0, unknownLane})
		}
		if r.Err() == nil {
			visit(slot, copies)
		}
	})
	if err = cmp.Or(err, r.Finish()); err != nil {
		return nil, fmt.Errorf("restore the order: %w", err)
	}
	return rule, nil
}

// readCopies appends those of one pending ID.
func readCopies(r *protocol.Reader, g *protocol.Genesis, id protocol.ID, resolve Resolver, copies []Copy) []Copy {
	count := r.Uint8()
	if count == noCopies {
		bundle := pool.ReadItem(r, g, pool.BundleStub)
		if r.Err() != nil || bundle.ID != id {
			r.Fail(errors.New("a pending ID has neither a signature nor its header"))
			return copies
		}
		return append(copies, Copy{resolve(bundle), 0, unknownLane})
	}
	for range count {
		listers := int(r.Uint8())
		copies = append(copies, Copy{resolve(pool.Stub(id, r.Signature())), listers, unknownLane})
	}
	return copies
}
