package node

import "tidewater/internal/store/catchup"

// History says how much of the feed, and of the reports, an operator keeps.
type History struct {
	Extent
	Reports Extent `json:"reports"`
}

// Extent is in positions, or in blocks.
type Extent struct {
	// Oldest is the first that it keeps. From WholeFrom on it has every one.
	Oldest    uint64 `json:"oldest"`
	WholeFrom uint64 `json:"whole_from"`
}

func (n *node) history() *History {
	size := n.archive.Size()
	top, _ := n.reports.Top()
	held := n.reports.Held()
	kept := held
	if n.bucket != nil {
		kept = n.bucket.ServedBlocks()
	}
	return &History{n.extent(n.desk.Kept(), n.archive.Held(size), size), n.extent(kept, held, top+1)}
}

// extent takes what the disk or the bucket has, and what the disk has. A bucket makes it whole only while it answers.
func (n *node) extent(kept, held catchup.Ranges, end uint64) Extent {
	e := Extent{Oldest: end, WholeFrom: end}
	if len(kept) > 0 {
		e.Oldest = kept[0].From
	}
	if n.bucket != nil && !n.bucket.Patrolled() {
		kept = held
	}
	if len(kept) > 0 {
		e.WholeFrom = kept[len(kept)-1].From
	}
	return e
}
