package door

import "tidewater/protocol"

// callsPerCheck is how many calls of a bundle take as long to validate as a signature does to verify.
const callsPerCheck = 4

// amount is how much some units hold.
type amount struct {
	calls, signatures int
	// checks is the work of checking them, in format 1 transactions.
	checks int
}

// amountOf goes by a bundle's header, which must be validated.
func amountOf(submit protocol.PackedSubmit) amount {
	if submit.Bundle == nil {
		return amount{submit.Count, submit.Count, submit.Count}
	}
	calls, signatures := submit.Bundle.Header().CallCount(), submit.Bundle.Header().AccountCount()
	return amount{calls, signatures, signatures + (calls-signatures)/callsPerCheck}
}

func signaturesOf(unit protocol.Unit) int {
	if bundle := unit.Bundle(); bundle != nil {
		return bundle.Header().AccountCount()
	}
	return 1
}
