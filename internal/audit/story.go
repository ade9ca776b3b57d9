package audit

import (
	"errors"
	"fmt"
	"io"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Fate is what has become of a call by the end of an audit.
type Fate string

// The fates.
const (
	// Placed: it has a position.
	Placed Fate = "placed"
	// Dead: it has expired, and no block can give it a position.
	Dead Fate = "dead"
	// Open: it may yet take one.
	Open Fate = "open"
)

// Story says what became of one call, and why.
type Story struct {
	ID   protocol.ID `json:"id"`
	Fate Fate        `json:"fate"`
	// Height is the block that placed it, or from which it is dead. Entry is nil unless it is placed.
	Height uint64          `json:"height,omitempty"`
	Entry  *protocol.Entry `json:"entry,omitempty"`
	// Bundle is nil in format 1, and if no operator reported the call.
	Bundle *BundleStory `json:"bundle,omitempty"`
	// Needed is how many reports, stamped by its expiry, keep a call from dying.
	Needed  int      `json:"needed"`
	Reports []Listed `json:"reports"`
}

// BundleStory gives a call's bundle, its index there, and the bundle's
// predecessor.
type BundleStory struct {
	ID    protocol.ID `json:"id"`
	Index int         `json:"index"`
	Calls int         `json:"calls"`
	After protocol.ID `json:"after,omitzero"`
}

// Listed is what one operator reported of a call. Stamp is from the first
// report that counted, or zero. Skipped is the reason for the first report that
// did not count.
type Listed struct {
	Name    string         `json:"name"`
	Stamp   protocol.Stamp `json:"stamp,omitempty"`
	Skipped string         `json:"skipped,omitempty"`
	// Late means that the stamp is from a block after Height, and so decided nothing.
	Late bool `json:"late,omitempty"`
}

var skipWords = map[ledger.Reason]string{
	ledger.NoRoom:    "its lane was barred",
	ledger.NoStubs:   "its segment had no stubs",
	ledger.Backdated: "it was backdated",
	ledger.TooFar:    "the expiry was too far ahead",
	ledger.BadFormat: "the rules did not take its format",
	ledger.OutOfTurn: "it came before the lane's report of the bundle that it follows",
}

// narrator follows one call through an audit. A nil one does nothing.
type narrator struct {
	Story
	genesis *protocol.Genesis
	partial bool            // it was pending at the start
	ended   protocol.Stamp  // the time of block Height
	unnamed bool            // its edition's reports do not show IDs
	refOf   *protocol.Entry // whose ref it is, and so no ID
	over    bool            // no more of its reports are awaited
}

func newNarrator(g *protocol.Genesis, id *protocol.ID) *narrator {
	if id == nil {
		return nil
	}
	return &narrator{genesis: g, Story: Story{ID: *id, Fate: Open, Needed: g.F() + 1, Reports: make([]Listed, g.N())}}
}

// holds reports whether a unit has the call.
func (n *narrator) holds(tx *pool.Tx) bool {
	switch {
	case n.Bundle != nil:
		return tx.IsBundle() && tx.ID == n.Bundle.ID
	case !tx.IsBundle():
		return !n.ID.InBundle() && !tx.Bare() && tx.ID == n.ID
	case tx.Expiry() != n.ID.UnitExpiry():
		return false
	}
	for index := range tx.Calls() {
		if tx.ID.Call(index) == n.ID {
			after, _ := tx.After()
			n.Bundle = &BundleStory{ID: tx.ID, Index: index, Calls: tx.Calls(), After: after}
			return true
		}
	}
	return false
}

func (n *narrator) pendingIn(orderer *ledger.Orderer) bool {
	for tx := range orderer.Pending() {
		if n.holds(tx) {
			return true
		}
	}
	return false
}

func (n *narrator) start(orderer *ledger.Orderer) {
	if n != nil {
		n.partial = n.pendingIn(orderer)
	}
}

// note takes the block that orderer ordered last.
func (n *narrator) note(lanes [][]*lane.Segment, orderer *ledger.Orderer, ordered *ledger.Ordered, sealed *ledger.Sealed) {
	if n == nil || n.over {
		return
	}
	n.unnamed = ordered.Naming != ledger.NamingFromStart && !ordered.Naming.ByID(protocol.Ref(n.ID))
	for r := range reportsOf(lanes, ordered.Skipped) {
		switch listed := &n.Reports[r.lane]; {
		case !n.holds(r.tx()):
		case r.skipped == 0 && listed.Stamp == 0:
			listed.Stamp, listed.Late = r.stamp, n.Fate != Open
		case r.skipped != 0 && listed.Skipped == "":
			listed.Skipped = skipWords[r.skipped]
		}
	}
	if n.Fate != Open {
		n.over = sealed.Result.Time > n.ended+grace/2
		return
	}
	for _, entry := range sealed.Entries {
		if entry.ID == n.ID {
			n.Fate, n.Entry = Placed, &entry
		} else if !n.ID.InBundle() && entry.Ref == protocol.Ref(n.ID) {
			n.refOf = &entry
		}
	}
	// Below the crossover, format 1 has no horizon: what is pending lives on.
	passed := sealed.Result.Time
	if ordered.Crossover.ByHorizon(n.ID) {
		passed = sealed.Horizon
	}
	if n.Fate == Open && n.ID.UnitExpiry() < passed && !n.pendingIn(orderer) {
		n.Fate = Dead
	}
	if n.Fate != Open {
		n.Height, n.ended = sealed.Result.Height, sealed.Result.Time
	}
	if committee, err := n.genesis.AtView(sealed.Block.View); err == nil {
		for seat, operator := range committee.Operators {
			n.Reports[seat].Name = operator.Name
		}
	}
}

// finish returns the story. began is the time from which the audit ran, which
// must precede the call's whole life to show that it has no position.
func (n *narrator) finish(began protocol.Stamp) (*Story, error) {
	if n == nil {
		return nil, nil
	}
	if e := n.refOf; e != nil {
		return nil, fmt.Errorf("%s is not an ID, but the ref of ID %s at position %d", n.ID, e.ID, e.Position)
	}
	if n.unnamed {
		return nil, errors.New("the reports of that earlier edition name a transaction only by a hash, so only a pair with positions can be explained")
	}
	if n.partial || n.Fate != Placed && began > LifeBegins(n.genesis, n.ID) {
		return nil, fmt.Errorf("%w: they lack the start of the call's story", ErrOutOfRange)
	}
	return &n.Story, nil
}

// LifeBegins returns a time before any block that could give an ID a position.
func LifeBegins(g *protocol.Genesis, id protocol.ID) protocol.Stamp {
	return max(g.Params.EarliestStamp(id.UnitExpiry())-grace, 1)
}

func (s *Story) print(w io.Writer) {
	expiry, timely := s.ID.UnitExpiry(), 0
	for _, r := range s.Reports {
		if r.Stamp != 0 && r.Stamp <= expiry && !r.Late {
			timely++
		}
	}
	switch fmt.Fprintf(w, "\n%s expires at %s. ", s.ID, clockTime(expiry)); s.Fate {
	case Placed:
		fmt.Fprintf(w, "Block %d gave it position %d, in batch %d.\n", s.Height, s.Entry.Position, s.Entry.Batch)
	case Dead:
		fmt.Fprintf(w, "It has no position, and since block %d it can take none.\n", s.Height)
		fmt.Fprintf(w, "%d of %d operators had a report that counted by its expiry. It needed %d to be sure of a position.\n", timely, len(s.Reports), s.Needed)
	case Open:
		fmt.Fprintln(w, "It has no position in these blocks, and may yet take one.")
	}
	if b := s.Bundle; b != nil {
		fmt.Fprintf(w, "It is call %d of %d in bundle %s, whose calls are reported and placed as one.\n", b.Index+1, b.Calls, b.ID)
		if b.After != (protocol.ID{}) {
			fmt.Fprintf(w, "That bundle follows bundle %s.\nAn operator's report of a bundle counts only after its report of the predecessor, or once the predecessor has a position or can take none.\n", b.After)
		}
	}
	fmt.Fprintln(w, "\nOPERATOR\tSAW IT (UTC)\tNOTES")
	for _, r := range s.Reports {
		var notes string
		switch {
		case r.Skipped != "":
			notes = "a report did not count: " + r.Skipped
		case r.Late:
			notes = fmt.Sprint("reported after block ", s.Height)
		case r.Stamp > expiry:
			notes = "after the expiry"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", r.Name, clockTime(r.Stamp), notes)
	}
}
