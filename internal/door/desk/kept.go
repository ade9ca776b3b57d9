package desk

import (
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
)

// MaxKept bounds the ranges in Status.Kept.
const MaxKept = 128

// Kept returns the positions that the disk or the bucket has.
func (d *Desk) Kept() catchup.Ranges {
	if d.config.Bucket != nil {
		return d.config.Bucket.Served()
	}
	all := archive.Range{To: d.config.Archive.Size()}
	return catchup.Ranges{}.With(all).Without(d.config.Archive.Holes(all))
}

// listKept gives each range as its first position and the one after its last. Past MaxKept, the first range covers the oldest gaps too.
func (d *Desk) listKept() [][2]uint64 {
	ranges, kept := d.Kept(), [][2]uint64{}
	for _, r := range ranges[max(len(ranges)-MaxKept, 0):] {
		kept = append(kept, [2]uint64{r.From, r.To})
		kept[0][0] = ranges[0].From
	}
	return kept
}
