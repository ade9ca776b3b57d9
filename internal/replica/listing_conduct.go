package replica

import (
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// conduct meters what each lane's entries cost the others, the own lane's too: see listing_entries.go and listing_breaks.go.
type conduct struct {
	*common
	execution executionForListing

	entries entries
	breaks  breaks
	overdue protocol.Stamp // the last watermark at which the order waited past its deadline
}

func (cn *conduct) noteOrdered(o *ledger.Ordered) {
	if o.Overdue {
		cn.overdue = o.Watermark
	}
	cn.chargeBreaks(breaksOf(o), o.Watermark)
}
