package remote

import (
	"context"
	"encoding/json"
	"io"
	"strings"
	"sync"
	"time"

	"tidewater/internal/door/desk"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
)

const (
	statusTime     = 2 * time.Second
	maxStatusBytes = 1 << 20
)

// Offers asks every node what it keeps.
func (n *Nodes) Offers(ctx context.Context) catchup.Offers {
	ctx, cancel := context.WithTimeout(ctx, statusTime)
	defer cancel()
	urls := n.urls()
	offers := make(catchup.Offers, len(urls))
	var group sync.WaitGroup
	for i, url := range urls {
		group.Go(func() { offers[i] = n.offerOf(ctx, url) })
	}
	group.Wait()
	return offers
}

func (n *Nodes) offerOf(ctx context.Context, url string) catchup.Offer {
	var status desk.Status
	_, err := download(ctx, &n.web, strings.TrimSuffix(url, "/")+"/v1/status", func(body io.Reader) (bool, error) {
		return false, json.NewDecoder(io.LimitReader(body, maxStatusBytes)).Decode(&status)
	})
	if err != nil || status.Kept == nil || len(status.Kept) > desk.MaxKept {
		return catchup.Offer{}
	}
	var kept []archive.Range
	for _, r := range status.Kept {
		kept = append(kept, archive.Range{From: r[0], To: r[1]})
	}
	return catchup.Offer{Kept: catchup.Union(kept), Whole: status.Ready}
}
