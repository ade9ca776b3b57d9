package admit

import (
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// claim is one account's part of a unit.
type claim struct {
	account  uint64 // a hash
	weight   float32
	reserved float32 // the account's rate
	long     bool    // its calls weigh more than one each

	// These are set while its batch is judged.
	open  bool // its unit had no code
	owed  bool // it is no repeat
	item  int32
	cover float32 // pass.Verdict.Cover, or infinite if calls need no passes
	tally *tally
}

// appendClaims appends those of a validated unit. A bundle's accounts share its weight by their calls.
func (c *Controller) appendClaims(claims []claim, unit protocol.Unit) []claim {
	bundle := unit.Bundle()
	if bundle == nil {
		return append(claims, c.claimOf(unit.Tx().Account(), 1, advice.Weigh(unit.Tx())))
	}
	header := bundle.Header()
	calls := c.calls[:header.AccountCount()]
	clear(calls)
	bundle.CountCalls(calls)
	each := advice.WeighBundle(header) / float32(header.CallCount())
	for account := range bundle.Accounts() {
		count := float32(calls[0])
		claims, calls = append(claims, c.claimOf(account, count, each)), calls[1:]
	}
	return claims
}

func (c *Controller) claimOf(account protocol.PublicKey, calls, each float32) claim {
	claim := claim{account: c.hasher.hash((*[32]byte)(&account)), weight: calls * each, long: each > 1}
	if len(c.config.Reserved) > 0 {
		claim.reserved = c.config.Reserved[account]
	}
	return claim
}
