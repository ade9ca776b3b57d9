package catchup_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// uploader gives an operator a place that misbehaves half the time, and that outlasts its disks.
type uploader struct {
	*testing.T
	catchup.Storage
	bucket *bucket.Bucket
	place  *buckettest.Memory
	random *rand.Rand
	// What retention has deleted on any of those disks.
	positions, blocks catchup.Ranges
}

func (u *uploader) open() *bucket.Bucket {
	return bucket.New(bucket.Config{Place: u.place, Genesis: u.Genesis, Log: u.Log, FS: u.FS, Dir: "log"})
}

func (u *uploader) Start(storage catchup.Storage) {
	u.Storage = storage
	u.bucket = u.open()
	u.bucket.Attach(u.Context(), u.Archive, u.Reports)
}

func (u *uploader) Keep() (position, height uint64) { return u.bucket.Keep() }

func (u *uploader) Maintain() error {
	if u.random.IntN(8) == 0 {
		u.place.Set([]buckettest.Fault{buckettest.None, buckettest.Faults[u.random.IntN(len(buckettest.Faults))]}[u.random.IntN(2)])
	}
	_ = u.bucket.Refill(u.Context(), nil)
	_, _ = u.bucket.Upload(u.Context())
	u.bucket.Forgo(func() bool { return u.random.IntN(8) > 0 })
	_, _ = u.bucket.Confirm(u.Context())
	return u.prune()
}

func (u *uploader) prune() error {
	holes, blocks := u.Archive.Holes(archive.Range{To: u.Archive.Size()}), u.Reports.Held()
	err := u.Archive.Maintain()
	err = errors.Join(err, u.Reports.SurveyAll())
	floor := u.Archive.Floor()
	for _, r := range (catchup.Ranges{}).With(archive.Range{To: floor.Position}).Without(holes) {
		u.positions = u.positions.With(r)
	}
	for _, r := range blocks {
		if last := r.To - 1; last%3 == 1 && last%10 != 0 { // It has no certificate, and nothing proves it before a hole.
			r.To--
		}
		for _, gone := range (catchup.Ranges{{From: min(r.From, floor.Height), To: min(r.To, floor.Height)}}).Without(u.Reports.Held()) {
			u.blocks = u.blocks.With(gone)
		}
	}
	return err
}

// Judge requires that a place which is well again lets retention go on, and has all that was deleted.
func (u *uploader) Judge(entries []protocol.Entry, blocks []history.Block) {
	u.place.Set(buckettest.None)
	u.Start(u.Storage) // It forgets false listings.
	ctx, err := u.Context(), error(nil)
	for more := true; more; {
		more, err = u.bucket.Confirm(ctx)
	}
	if position, _ := u.Keep(); err != nil || u.bucket.Status().OverdueBytes > 0 && u.Archive.Weigh(archive.Range{From: position, To: u.Archive.Size()}) > uint64(u.Log.FileBytes())*9/8 {
		u.Fatalf("it has confirmed the feed to %d of %d: %v", position, len(entries), err)
	}
	for _, r := range u.positions {
		for r.From < r.To {
			page, err := u.bucket.Read(ctx, r, archive.FeedBytes, false)
			if err != nil || !slices.Equal(page.Entries, entries[r.From:page.End()]) {
				u.Fatalf("position %d was pruned, and the bucket says %v", r.From, err)
			}
			entry := page.Entries[u.random.IntN(len(page.Entries))]
			if found, err := u.bucket.Lookup(ctx, entry.ID); err != nil || found.Entries[0] != entry {
				u.Fatalf("of the ID at position %d the bucket says %v", entry.Position, err)
			}
			r.From = page.End()
		}
	}
	for _, r := range u.blocks {
		for r.From < r.To {
			err := u.bucket.Walk(ctx, r.From, r.To-1, func(b history.Block) error {
				if r.From++; b.Block.Hash() != blocks[r.From-2].Block.Hash() {
					u.Fatalf("block %d is false", r.From-1)
				}
				return nil
			})
			if err != nil {
				u.Fatalf("block %d was pruned, and the bucket says %v", r.From, err)
			}
		}
	}
}

func TestAllThatIsPrunedIsInTheBucket(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 18} {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			// With an odd seed, two operators share a place.
			places, random := []*buckettest.Memory{{}, {}}, rand.New(rand.NewPCG(seed, 4))
			first, second := &uploader{T: t, place: places[0], random: random}, &uploader{T: t, place: places[1-seed%2], random: random}
			if catchup.Mistreat(t, seed, first, second); len(first.positions)+len(second.positions) == 0 || len(first.blocks)+len(second.blocks) == 0 {
				t.Error("nothing was pruned")
			}
		})
	}
}
