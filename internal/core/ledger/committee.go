package ledger

import (
	"fmt"

	"tidewater/internal/core/consensus"
)

// adoptWaits gives the rule the hold and deadline of a block's committee. That is all that
// the ledger knows of a change of committee: its state goes on as it is.
func (o *Orderer) adoptWaits(b *consensus.Block) {
	committee, err := o.config.Genesis.AtView(b.View)
	if err != nil {
		panic(fmt.Sprintf("ledger: block %d: %v", b.Height, err))
	}
	o.rule.SetWaits(committee.Params.Hold, committee.Params.Deadline)
}
