package pass

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// Covers reports whether so many operators could, from now on, admit a bundle of so many calls and
// bytes that is no cancel, under a pass or in the free part. The zero pass stands for none.
func Covers(issuers *protocol.Issuers, operators int, p protocol.Pass, now protocol.Stamp, calls, bytes int) bool {
	cost := func(q protocol.Quota) time.Duration { return q.Cost(float64(calls), float64(bytes)) }
	return len(issuers.List) == 0 || time.Duration(operators)*cost(issuers.Free) <= freeBurst ||
		p.Expiry >= now && slices.ContainsFunc(issuers.List, func(issuer protocol.Issuer) bool {
			return issuer.Key == p.Issuer && max(cost(p.Quota), cost(issuer.Total)) <= burst
		})
}
