package audit

import (
	"slices"

	"tidewater/internal/core/consensus"
)

// noteHolders starts a new row for each seat that has changed hands by a block, so that
// a newcomer does not answer for the leaver.
func (c *conduct) noteHolders(b *consensus.Block) {
	committee, err := c.genesis.AtView(b.View)
	if err != nil || committee == c.committee {
		return
	}
	for seat, holder := range committee.Operators {
		if holder.Name == c.operators[seat].Name {
			continue
		}
		if c.committee != nil {
			for _, s := range c.placed {
				c.judge(s, false)
				c.forget(s.ref)
			}
			c.placed, c.leavers = nil, append(c.leavers, c.operators[seat])
		}
		c.inquiry.reseat(seat, holder.Name)
		c.operators[seat] = Conduct{Operator: seat, Name: holder.Name}
	}
	c.committee = committee
}

// holder returns the row of whoever had a seat in a term, or nil if the audit began after it left.
func (c *conduct) holder(seat, term int) *Conduct {
	committee, err := c.genesis.At(term)
	if err != nil {
		return nil
	}
	for _, rows := range [][]Conduct{c.operators, c.leavers} {
		if i := slices.IndexFunc(rows, func(o Conduct) bool { return o.Operator == seat && o.Name == committee.Operators[seat].Name }); i >= 0 {
			return &rows[i]
		}
	}
	return nil
}
