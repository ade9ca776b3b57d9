package catchup

import (
	"slices"
	"time"

	"tidewater/internal/store/archive"
)

// deniedShare is the part of the usual wait that is given to positions which every node says that it lacks.
const deniedShare = 12

// Offer is the positions that a node says that it keeps. Whole means that it answered, and is fetching no more.
type Offer struct {
	Kept  Ranges
	Whole bool
}

// Offers are unproven. They decide where to ask and how long to wait, but never whether to ask.
type Offers []Offer

// Split cuts ranges into pieces, in order, so that each node offers all of a piece or none of it.
func (o Offers) Split(ranges ...archive.Range) (pieces []archive.Range) {
	for _, r := range ranges {
		cuts := []uint64{r.From, r.To}
		for _, offer := range o {
			for _, kept := range offer.Kept.Within(Ranges{r}) {
				cuts = append(cuts, kept.From, kept.To)
			}
		}
		slices.Sort(cuts)
		cuts = slices.Compact(cuts)
		for i, to := range cuts[1:] {
			pieces = append(pieces, archive.Range{From: cuts[i], To: to})
		}
	}
	return pieces
}

// Patience returns how long to wait for a page of a piece.
func (o Offers) Patience(piece archive.Range, usual time.Duration) time.Duration {
	if slices.ContainsFunc(o, func(offer Offer) bool { return !offer.Whole || len(offer.Kept.Within(Ranges{piece})) > 0 }) {
		return usual
	}
	return usual / deniedShare
}
