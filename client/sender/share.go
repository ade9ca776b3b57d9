package sender

import (
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// share is how much counts against one account's limit.
type share struct {
	account protocol.PublicKey
	weight  float32
}

// tally adds up shares by account.
type tally struct {
	weights  map[protocol.PublicKey]float32
	heaviest share
}

func (t *tally) add(s share) {
	if t.weights == nil {
		t.weights = map[protocol.PublicKey]float32{}
	}
	s.weight += t.weights[s.account]
	if t.weights[s.account] = s.weight; s.weight > t.heaviest.weight {
		t.heaviest = s
	}
}

// heaviestShare is worked out once, since every link replays the same flights.
func (f *Flight) heaviestShare() share {
	if f.heaviest.weight == 0 {
		var t tally
		for i := range f.items {
			if it := &f.items[i]; !it.ended {
				t.add(share{it.tx.Account(), advice.Weigh(it.tx)})
			}
		}
		f.heaviest = t.heaviest
	}
	return f.heaviest
}
