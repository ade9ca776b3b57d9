package node

import (
	"context"

	"tidewater/internal/store/bucket"
)

func (n *node) runBucket(ctx context.Context) {
	n.bucket.Run(ctx, bucket.Node{Crowded: n.desk.Crowded,
		Fetching: func() bool { return n.holes().Fetching+n.reportHoles().Fetching > 0 }})
}
