package desk

import (
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
)

// MaxKept bounds the ranges in Status.Kept.
const MaxKept = 128

// kept gives each range as its first position and the one after its last. Past MaxKept, the first range covers the oldest gaps too.
func (d *Desk) kept() [][2]uint64 {
	all := archive.Range{To: d.config.Archive.Size()}
	ranges := catchup.Ranges{}.With(all).Without(d.config.Archive.Holes(all))
	if d.config.Bucket != nil {
		ranges = d.config.Bucket.Served()
	}
	kept := [][2]uint64{}
	for _, r := range ranges[max(len(ranges)-MaxKept, 0):] {
		kept = append(kept, [2]uint64{r.From, r.To})
		kept[0][0] = ranges[0].From
	}
	return kept
}
