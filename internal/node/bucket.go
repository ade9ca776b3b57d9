package node

import (
	"context"

	"tidewater/internal/follower/remote"
	"tidewater/internal/store/bucket"
)

func (n *node) runBucket(ctx context.Context) {
	n.bucket.Run(ctx, bucket.Node{Turns: n.desk.SpareTurns(bucket.TurnsPerCore), Upstream: remote.New(n.Genesis, n.otherDoors),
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
