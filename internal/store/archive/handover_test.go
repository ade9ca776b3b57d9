package archive

import (
	"testing"

	"tidewater/internal/committeetest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

func TestRetentionWaitsForAHandoverThatTheStartLacks(t *testing.T) {
	r := newRig(t, disk.NewMemory(1), Options{TableEntries: 100, RecentBytes: 1, leastRetain: fullRetain})
	unaware, aware := r.feed.Genesis.Keeping(nil), r.feed.Genesis
	r.grow(1)
	keys := committeetest.Rotate(t, aware, r.feed.Keys, r.Head().Result)
	for range 30 {
		b := r.next(2)
		b.Certificate.View = aware.Latest().FirstView()
		*b.Certificate = *committeetest.Certify(aware.Latest(), keys, b.Certificate.Commit)
		r.add(b)
		r.log.Append(wal.KindSegment, make([]byte, 64<<10))
	}
	r.options.RetainBytes, r.feed.Genesis = fullRetain, unaware
	r.restart()
	check(t, r.MakeRoom())
	r.feed.Genesis = aware
	r.restart()
	if check(t, r.Maintain()); r.log.Size() > 2*fullRetain {
		t.Errorf("the log keeps %d bytes", r.log.Size())
	}
	r.expectFeed(0, r.total())
}
