package ledger

import (
	"slices"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// Nearly always every lane lists the same *pool.Run, so the first to be read leaves a note of it,
// and the others never look at its transactions. A note says that:
//
//   - no expiry is too far ahead if the run's stamp is its page's earliest or later;
//   - each transaction is done, or has the name that the note gives;
//   - if it is a bundle, its predecessor is decided or is after.
//
// Each of these stays true until the notes are dropped. Notes never affect a result.

const (
	// The after of a note of several transactions holds where their names start, above their number less one.
	countBits = 10
	maxNames  = 1 << 21

	noName = order.NoName
	// done stands for a transaction that was done when its run was noted. As a note's name, it means that the whole run is.
	done = order.PastName

	// Runs that arrive together have consecutive numbers, so a page of notes shares what would double each one's size.
	pageNotes = 32
	// The ring of notes doubles, up to 32 MiB, until it lasts for eraBlocks.
	leastNotes = 1 << 9
	maxNotes   = 1 << 21
	eraBlocks  = 64
	// nameBlocks keeps the names few on a quiet network.
	nameBlocks = 256
)

// note is what the ledger remembers of a run. The zero value remembers nothing.
type note struct {
	name  order.Name // or noName, if the run has several transactions
	after order.Name
}

func (n *note) isSeveral() bool { return n.name == noName && n.after != 0 }

// notePage is what the notes of pageNotes numbers share.
type notePage struct {
	number   uint64 // theirs, divided by pageNotes
	earliest protocol.Stamp
}

// notes is a ring of them by the run's number, and has the names of runs of several transactions.
type notes struct {
	ring  []note
	pages []notePage
	wear  int // notes taken in this era
	names []order.Name
}

func (n *notes) placeOf(run uint64) (*note, *notePage) {
	at := run & uint64(len(n.ring)-1)
	return &n.ring[at], &n.pages[at/pageNotes]
}

// noteOf returns the note of the run with a number, or nil, and the stamp from which it surely holds.
func (n *notes) noteOf(run uint64) (_ *note, earliest protocol.Stamp) {
	if found, page := n.placeOf(run); page.number == run/pageNotes && *found != (note{}) {
		return found, page.earliest
	}
	return nil, 0
}

func (n *notes) dropNotes() {
	if n.ring == nil {
		n.ring, n.pages = make([]note, leastNotes), make([]notePage, leastNotes/pageNotes)
	}
	clear(n.ring)
	clear(n.pages)
	n.names = n.names[:0]
}

// tendNotes makes room between blocks, so that a block seldom runs out.
func (n *notes) tendNotes(height uint64) {
	if len(n.names) > maxNames/2 || len(n.names) > 0 && height%nameBlocks == 0 {
		n.dropNotes()
	}
	if n.wear > len(n.ring) && len(n.ring) < maxNotes {
		// Each page is then also where its number never leads.
		n.ring, n.pages = slices.Concat(n.ring, n.ring), slices.Concat(n.pages, n.pages)
	}
	if height%eraBlocks == 0 {
		n.wear = 0
	}
}

// countOf takes the note of several transactions, and so does namesOf.
func countOf(note *note) int { return int(note.after&(1<<countBits-1)) + 1 }

func (n *notes) namesOf(note *note) []order.Name {
	return n.names[note.after>>countBits:][:countOf(note)]
}

// takeNote notes a run, and the stamp from which no expiry in it is too far ahead.
func (n *notes) takeNote(run uint64, taken note, earliest protocol.Stamp) {
	into, page := n.placeOf(run)
	if page.number != run/pageNotes {
		clear(n.ring[run&uint64(len(n.ring)-pageNotes):][:pageNotes])
		*page = notePage{number: run / pageNotes}
	}
	*into, page.earliest = taken, max(page.earliest, earliest)
	n.wear++
}

// noteSeveral notes a run of several transactions, given the name of each, if there is room.
func (o *Orderer) noteSeveral(run uint64, names []order.Name, earliest protocol.Stamp) {
	from := len(o.names)
	if noted, _ := o.noteOf(run); noted != nil || len(names) < 2 || len(names) > 1<<countBits || from+len(names) > maxNames {
		return
	}
	taken := note{after: order.Name(from<<countBits | (len(names) - 1))}
	if !slices.ContainsFunc(names, func(name order.Name) bool { return name != done }) {
		o.takeNote(run, note{name: done}, earliest)
		return
	}
	o.names = append(o.names, names...)
	o.takeNote(run, taken, earliest)
	o.sample(&taken)
}
