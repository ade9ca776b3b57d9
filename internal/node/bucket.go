package node

import (
	"context"

	"tidewater/internal/follower/remote"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
)

func (n *node) runBucket(ctx context.Context) {
	n.bucket.Run(ctx, bucket.Node{Crowded: n.desk.Crowded, Upstream: remote.New(n.Genesis, n.otherDoors),
		Fetching: func() bool { return n.holes().Fetching+n.reportHoles().Fetching > 0 }})
}

// otherDoors returns the client URLs of the other operators in the latest committee.
func (n *node) otherDoors() (urls []string) {
	for i, operator := range n.Genesis.Latest().Operators {
		if i != n.self && operator.ClientURL != "" {
			urls = append(urls, operator.ClientURL)
		}
	}
	return urls
}

// History says how much of the feed an operator keeps.
type History struct {
	// Oldest is the first position that it keeps. From WholeFrom on it has every one.
	Oldest    uint64 `json:"oldest"`
	WholeFrom uint64 `json:"whole_from"`
}

func (n *node) history() *History {
	size, kept := n.archive.Size(), n.desk.Kept()
	h := &History{Oldest: size, WholeFrom: size}
	if len(kept) > 0 {
		h.Oldest, h.WholeFrom = kept[0].From, kept[len(kept)-1].From
	}
	if n.bucket != nil && !n.bucket.Patrolled() {
		for _, hole := range n.archive.Holes(archive.Range{To: size}) {
			h.WholeFrom = hole.To
		}
	}
	return h
}
