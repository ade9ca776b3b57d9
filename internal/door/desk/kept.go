package desk

import "tidewater/internal/store/catchup"

// MaxKept bounds the ranges in Status.Kept.
const MaxKept = 128

// Kept returns the positions that the disk or the bucket has.
func (d *Desk) Kept() catchup.Ranges {
	if d.config.Bucket != nil {
		return d.config.Bucket.Served()
	}
	return d.config.Archive.Held(d.config.Archive.Size())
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
