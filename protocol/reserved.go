package protocol

// ReservedPath is where a node gives the Reserved that it applies.
const ReservedPath = "/v1/reserved"

// Limits of Reserved.
const (
	MaxReserved     = 10_000
	MaxReservedRate = 1_000_000
)

// Reserved has accounts' reserved rates, in calls a second. Among issuers, each counts as a pass that never expires.
type Reserved struct {
	Rates map[PublicKey]float32 `json:"rates"`
}

// CommonReserved returns the accounts that at least so many lists name, each with the median of its rates.
// It ignores a rate that passes the limits.
func CommonReserved(lists []*Reserved, least int) map[PublicKey]float32 {
	named := map[PublicKey][]float32{}
	for _, list := range lists {
		for account, rate := range list.Rates {
			if rate >= 1 && rate <= MaxReservedRate {
				named[account] = append(named[account], rate)
			}
		}
	}
	common := map[PublicKey]float32{}
	for account, rates := range named {
		if len(rates) >= least && len(common) < MaxReserved {
			common[account] = median(rates)
		}
	}
	return common
}
