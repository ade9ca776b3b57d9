package door

import (
	"cmp"
	"context"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// posts bounds what HTTP submissions cost beyond their frames.
type posts struct {
	deserted, longAnswers answer.Places
	// These are apart from the door's other meters, so that a debt here holds up only its own kind.
	repeats, longTexts *meters
	// parsers keeps long bodies to a quarter of the processors, however slow those are.
	parsers  chan struct{}
	unparsed *semaphore.Weighted // in bytes
}

func newPosts(memory int64, secret uint64) *posts {
	memory = min(cmp.Or(memory, postsMemory), postsMemory)
	return &posts{
		deserted:    answer.Places{Limit: int(max(maxDeserted*memory/postsMemory, 1))},
		longAnswers: answer.Places{Limit: int(max(maxLongAnswers*memory/postsMemory, 1)), What: "long lists of receipts"},
		repeats:     newMeters(secret),
		longTexts:   newMeters(secret),
		unparsed:    semaphore.NewWeighted(maxUnparsed),
		parsers:     make(chan struct{}, tune.PartOfCores(4)),
	}
}

// postScope keeps the sightings of an address's posts apart from those of its frames.
const postScope = 1 << 33

// affordsPost charges an address for a bundle that it has posted before, and reports whether it may go on.
func (d *Door) affordsPost(r *http.Request, header *protocol.BundleHeader) bool {
	ref, address := protocol.Ref(header.ID()), deskapi.AddressOf(r)
	cost := frameCost + receiptCost*min(header.CallCount(), protocol.MaxBundleCalls)
	return !d.sightings.note(&ref, postScope+uint64(address)) || d.posts.repeats.call(address, d.config.Now(), cost)
}

// sendReceipts answers with the receipt of each call of a bundle.
func (p *posts) sendReceipts(w http.ResponseWriter, r *http.Request, bundle *protocol.BundleReceipts) {
	var send http.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answer.LongJSON(w, func(out io.Writer) error { return writeReceipts(out, bundle) })
	})
	if bundle.Placements[0].Calls > shortAnswer {
		send = p.longAnswers.Guard(send)
	}
	send.ServeHTTP(w, r.WithContext(context.WithoutCancel(r.Context()))) // which ends when a caller shuts only its sending side
}

func writeReceipts(out io.Writer, bundle *protocol.BundleReceipts) error {
	proven, err := bundle.VerifyProof()
	if err != nil {
		return err
	}
	span, err := proven.Span()
	if err != nil {
		return err
	}
	text := []byte(`{"receipts":[`)
	for _, entry := range proven.Entries {
		receipt, err := protocol.Receipt{Entry: entry, Path: append([]protocol.Hash{}, span.Path(entry.Position)...), Certificate: proven.Certificate}.MarshalJSON()
		if err != nil {
			return err
		}
		text = append(text, receipt...)
		if _, err := out.Write(text); err != nil {
			return err
		}
		text = append(text[:0], ',')
	}
	_, err = io.WriteString(out, "]}\n")
	return err
}
