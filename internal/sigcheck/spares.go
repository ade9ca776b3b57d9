package sigcheck

import "math"

const (
	// The first spare is priced at this part of its cost, because the checks that
	// it saves are ones for which a block would wait. An operator that is swamped
	// pays in full: its processors are what blocks wait for, and more checks make all words later.
	firstSparePrice = 0.25
	// inertia is the part of a spare's cost that a change must save.
	inertia = 0.1
	// Shortfalls are averaged over about 1/shortfallRate blocks.
	shortfallRate = 1.0 / 64
)

// spares chooses how many checkers a class has beyond f+1, from none to f. Each
// costs an operator 1/n checks a transaction, and a transaction that is short of
// words costs it a whole one.
type spares struct {
	count int
	cost  float64
	// shortfalls[k] is the running share of transactions that lacked k words from
	// their first f+1 trusted checkers. It does not depend on count, so spares
	// that work do not hide the need for them.
	shortfalls []float64
}

func newSpares(operators, faulty int) spares {
	return spares{cost: 1 / float64(operators), shortfalls: make([]float64, faulty+2)}
}

// update takes how many of a block's sampled transactions lacked each number of
// words, and the chance that a spare's own word comes in time.
func (s *spares) update(lacking []int, sampled int, coverage float64, swamped bool) {
	for k := range s.shortfalls {
		s.shortfalls[k] += float64((float64(lacking[k])/float64(sampled) - s.shortfalls[k]) * shortfallRate)
	}
	least := s.price(s.count, coverage, swamped) - float64(inertia*s.cost)
	for count := range len(s.shortfalls) - 1 {
		if price := s.price(count, coverage, swamped); price < least {
			s.count, least = count, price
		}
	}
}

// price estimates the checks a transaction that count spares make or fail to save.
func (s *spares) price(count int, coverage float64, swamped bool) (price float64) {
	if swamped {
		price = float64(float64(count) * s.cost)
	} else if count > 0 {
		price = float64((float64(count-1) + firstSparePrice) * s.cost)
	}
	words := int(math.Round(float64(count) * coverage))
	for _, share := range s.shortfalls[words+1:] {
		price += share
	}
	return price
}
