package sender

import (
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// tally adds up shares by account.
type tally struct {
	weights  map[protocol.PublicKey]float32
	heaviest advice.Share
}

func (t *tally) add(s advice.Share) {
	if t.weights == nil {
		t.weights = map[protocol.PublicKey]float32{}
	}
	s.Weight += t.weights[s.Account]
	if t.weights[s.Account] = s.Weight; s.Weight > t.heaviest.Weight {
		t.heaviest = s
	}
}

// heaviestShare is worked out once, since every link replays the same flights.
func (f *Flight) heaviestShare() advice.Share {
	if f.heaviest.Weight == 0 && !f.awaiting && !f.unsigned() {
		var t tally
		var space [1]advice.Share
		for i := range f.items {
			if it := &f.items[i]; !it.ended {
				for _, share := range it.shares(space[:0]) {
					t.add(share)
				}
			}
		}
		f.heaviest = t.heaviest
	}
	return f.heaviest
}

// shares appends the share of each of its calls.
func (it *item) shares(to []advice.Share) []advice.Share {
	if it.flight.bundle == nil {
		return append(to, advice.ShareOf(it.tx))
	}
	for _, call := range it.flight.bundle.body.Calls() {
		to = append(to, advice.Share{Account: call.Account, Weight: advice.WeighCall(len(call.Payload))})
	}
	return to
}
