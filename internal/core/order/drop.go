package order

// Drop forgets pending transactions between two blocks, and frees their slots. They block nothing
// from then on, and are owed no longer.
func (o *Order) Drop(slots ...Slot) {
	o.catchUp()
	for _, s := range slots {
		b, bit := o.bandOf(s), bitOf(s)
		if b.entered&bit != 0 {
			id := o.entryOf(s)
			e := &o.entries[id]
			if o.shorten(e, int(s-e.head)); e.length == 0 {
				o.retire(id)
				if Slot(id) != s {
					o.freeSlots.give(int(id))
				}
			}
		}
		if b.waiting&bit == 0 {
			o.endLoneliness(int(s>>6), bit)
		}
		o.owed -= oneIf(b.owed&bit != 0)
		b.waiting, b.owed = b.waiting&^bit, b.owed&^bit
		o.freeSlot(s)
		o.freeSlots.give(int(s))
	}
}

// Owes reports whether the last batch is still open.
func (o *Order) Owes() bool { return o.owed > 0 }
