package ledger

import (
	"fmt"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// paramsOf returns the parameters of a block's committee. That is all that
// the ledger knows of a change of committee: its state goes on as it is.
func (o *Orderer) paramsOf(b *consensus.Block) protocol.Params {
	committee, err := o.config.Genesis.AtView(b.View)
	if err != nil {
		panic(fmt.Sprintf("ledger: block %d: %v", b.Height, err))
	}
	return committee.Params
}
