package gateway

import (
	"math/rand/v2"

	"tidewater/protocol"
)

const (
	// The mean gap between checks is the number of transactions seen over doorCheck, so the first 17 are all verified.
	doorCheck = 8
	// maxDoorGap is the mean gap between checks on a long-standing connection.
	maxDoorGap = 512
)

// door picks the transactions of one connection whose signatures are verified
// before they count as received: the first few, and then a thinning random
// sample. To slip in one forgery a sender must first send several good
// transactions, so forgeries can neither fill a lane cheaply nor use up the
// allowance of the account that they name.
type door struct {
	// strict verifies everything.
	strict bool
	seen   int
	gap    int // how many go by before the next check
}

// pick appends to picked the indexes of the next count transactions to verify.
func (d *door) pick(picked []int, count int) []int {
	at := d.gap
	for ; at < count; at++ {
		picked = append(picked, at)
		if mean := min((d.seen+at)/doorCheck, maxDoorGap); !d.strict && mean > 1 {
			at += rand.IntN(2*mean - 1)
		}
	}
	d.seen, d.gap = min(d.seen+count, doorCheck*maxDoorGap), at-count
	return picked
}

// verify sets Verified on the picked items that are well signed, and reports
// whether all of them are.
func (s *Server) verify(items []Item, picked []int) bool {
	switch len(picked) {
	case 0:
		return true
	case 1:
		item := &items[picked[0]]
		item.Verified = item.Body.Verify(s.network, item.ID)
		return item.Verified
	}
	verifier := s.verifiers.Get().(*protocol.TxVerifier)
	defer s.verifiers.Put(verifier)
	for _, i := range picked {
		verifier.Add(items[i].Body, items[i].ID)
	}
	all := true
	for i, good := range verifier.Verify() {
		items[picked[i]].Verified, all = good, all && good
	}
	return all
}
