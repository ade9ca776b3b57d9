package settle

import "tidewater/protocol"

// Teller gives the settled time to readers from edition 8 on. A replay sees only entries, so a certificate
// tells nothing that the next entry could not repeat after a stall. See journal/delays-of-any-length.md.
type Teller struct {
	// Last is the last entry's time. It is zero until Begin, and then noEntry until there is one.
	Last protocol.Stamp
}

// noEntry leaves the settled time unlimited, as earlier editions have told it.
const noEntry protocol.Stamp = 1

// Begin starts the Teller, unless it has begun.
func (t *Teller) Begin() { t.Last = max(t.Last, noEntry) }

// Place returns the time of the next entry. It must take a position, or no replay would learn what it tells.
func (t *Teller) Place(watermark, settled protocol.Stamp) protocol.Stamp {
	oldest := watermark.WholeMilliseconds() - protocol.LongestLag
	time := protocol.EntryTime(watermark, max(settled, oldest))
	switch {
	case settled >= oldest || t.Last == noEntry:
		t.Last = time
	case time.WholeMilliseconds() > t.Last: // or else it shares the last one's time
		t.Last = protocol.LimitedEntryTime(watermark, settled-t.Last)
	}
	return t.Last
}

// Certified returns what a certificate gives of the settled time.
func (t *Teller) Certified(settled protocol.Stamp) protocol.Stamp {
	switch served := settled - t.Last; {
	case t.Last == noEntry:
		return settled
	case served >= protocol.LeastServed:
		return protocol.Limited(settled, served)
	}
	if told := (&protocol.Entry{Time: t.Last}).Settled(); told == told.WholeMilliseconds() {
		return told
	}
	return 0 // takers are held
}
