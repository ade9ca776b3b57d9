package bucket_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	retain    = 512 << 10
	fileBytes = 64 << 10
)

// node is a follower's storage. The property test of package catchup has operators'.
type node struct {
	testing.TB
	*bucket.Bucket
	place   *buckettest.Memory
	disk    *disk.Memory
	log     *wal.Log
	archive *archive.Archive
	feed    *feedtest.Feed
	entries []protocol.Entry
}

func (n *node) check(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

func newNode(t testing.TB) *node {
	n := &node{TB: t, place: new(buckettest.Memory), disk: disk.NewMemory(1), feed: feedtest.New(5, 1)}
	n.feed.Step, n.feed.PayloadBytes, n.feed.BundleCalls = 10*protocol.Second, 500, 6
	n.start(retain)
	return n
}

func (n *node) start(retain int64) {
	n.disk.Kill()
	n.open(n.place, n.disk, "data", fileBytes, retain)
}

func (n *node) open(place bucket.Place, fsys disk.FS, dir string, fileBytes, retain int64) {
	var err error
	n.log, err = wal.Open(fsys, dir, wal.Options{FileBytes: fileBytes})
	n.check(err)
	n.Bucket = bucket.New(bucket.Config{Place: place, Genesis: n.feed.Genesis, Log: n.log, FS: fsys, Dir: dir})
	n.archive, err = archive.Open(n.log, n.feed.Genesis, archive.Options{RetainBytes: retain, RecentBytes: 1, Keep: n.Keep})
	n.check(err)
	n.Attach(n.Context(), n.archive, nil)
	n.check(n.archive.MakeRoom())
}

// order adds about so many bytes.
func (n *node) order(bytes int) {
	for range bytes / (20 * 600) {
		b := n.feed.Next(20)
		n.entries = append(n.entries, b.Entries...)
		n.check(n.archive.ImportVerified(b.Proven()))
		n.maintain()
	}
}

func (n *node) maintain() {
	_, err := n.log.Sync()
	n.check(errors.Join(err, n.archive.Maintain()))
}

func (n *node) upload() (err error) {
	for more := true; more; {
		more, err = n.Upload(n.Context())
	}
	return err
}

func (n *node) prune() (err error) {
	for more := true; more; n.maintain() {
		more, err = n.Confirm(n.Context())
	}
	return err
}

// hasAll requires that the disk is within its size, and that the bucket gives all the rest, by position and by ID.
func (n *node) hasAll() {
	if n.Helper(); n.log.Size() > retain+2*fileBytes || n.Status().OverdueBytes > 0 {
		n.Fatalf("it has %d bytes, and %+v", n.log.Size(), n.Status())
	}
	for at := uint64(0); at < n.archive.First(); {
		page, err := n.Read(n.Context(), archive.Range{From: at, To: at + 33}, 1<<20, at%2 == 0)
		n.check(err)
		found, err := n.Lookup(n.Context(), n.entries[at].ID)
		if n.check(errors.Join(err, page.Verify(n.feed.Genesis))); !slices.Equal(page.Entries, n.entries[at:page.End()]) || found.Entries[0] != n.entries[at] {
			n.Fatalf("position %d is false", at)
		}
		at = page.End()
	}
}

func TestTrapNothingIsPrunedOnTheWordOfAPlaceThatFails(t *testing.T) {
	for _, fault := range slices.DeleteFunc(slices.Clone(buckettest.Faults), func(f buckettest.Fault) bool { return f == buckettest.Hiding }) {
		t.Run(string(fault), func(t *testing.T) {
			n := newNode(t)
			n.order(4 * retain)
			n.place.Store("a", make([]byte, retain)) // for it to swap in
			n.place.Store("z", make([]byte, retain))
			n.place.Store("zz", make([]byte, retain))
			n.place.Set(fault)
			if err := n.prune(); err == nil || n.archive.Floor().Position > 0 || n.Status().OverdueBytes < 2*retain {
				t.Fatalf("it has pruned to %+v, with %+v: %v", n.archive.Floor(), n.Status(), err)
			}
			n.place.Set(buckettest.None)
			n.check(n.prune())
			n.hasAll()
		})
	}
}

func TestWhatThePlaceLosesBeforeItIsPrunedIsUploadedAgain(t *testing.T) {
	n := newNode(t)
	n.order(4 * retain)
	n.check(n.upload())
	names, rotten := n.place.Names(), n.place.Get(n.place.Names()[3])
	rotten[len(rotten)/2]++
	n.place.Store(names[1], nil)
	n.place.Store(names[3], rotten)
	n.place.Store(names[5], n.place.Get(names[6])) // whose seal is true, but for another name
	n.start(retain)
	n.check(n.prune())
	if n.hasAll(); n.Status().Falsehoods != 2 || n.Status().SentBytes > 6*fileBytes || len(n.place.Names()) != len(names)+2 {
		t.Errorf("after a restart it has %+v", n.Status())
	}
	// Each of the two false volumes has a new copy, and is replaced as well.
	n.start(retain)
	for range n.place.Names() {
		_, err := n.Scrub(n.Context())
		n.check(err)
	}
	if n.Status().Falsehoods > 0 {
		t.Errorf("after another it has %+v", n.Status())
	}
}

func TestTrapAListingAloneLetsNothingBePruned(t *testing.T) {
	n := newNode(t)
	n.order(4 * retain)
	n.check(n.upload())
	for _, name := range n.place.Names() {
		n.place.Store(name, nil)
		n.place.Store(name[:strings.LastIndex(name, "-")]+"-00000000.volume", make([]byte, fileBytes))
	}
	n.start(retain)
	if n.check(n.upload()); n.Status().SentBytes > 0 {
		t.Fatal("the false names were not believed")
	}
	n.check(n.prune())
	n.hasAll()
}

func TestAReaderGetsTheTruthOrIsToldToTryAgain(t *testing.T) {
	n := newNode(t)
	n.order(2 * retain)
	n.check(n.prune())
	name := n.place.Names()[0]
	sound, refused := n.place.Get(name), 0
	for at := 0; at < len(sound); at += 1 + (len(sound)-at)/16 {
		rotten := slices.Clone(sound)
		rotten[at] ^= 0x80
		n.place.Store(name, rotten)
		n.start(retain)
		page, err := n.Read(t.Context(), archive.Range{To: math.MaxUint64}, 1<<20, false)
		found, lookupErr := n.Lookup(t.Context(), n.entries[7].ID)
		if protocol.CodeOf(err) == protocol.CodeNotHeld && n.Status().Falsehoods > 0 {
			refused++
		} else if err != nil || !slices.Equal(page.Entries, n.entries[:page.End()]) || page.Verify(n.feed.Genesis) != nil {
			t.Fatalf("with byte %d changed, a page is false: %v", at, err)
		}
		if lookupErr == nil && found.Entries[0] != n.entries[7] || lookupErr != nil && protocol.CodeOf(lookupErr) != protocol.CodeNotHeld {
			t.Fatalf("with byte %d changed, a lookup is false: %v", at, lookupErr)
		}
	}
	n.place.Store(name, sound)
	n.start(retain)
	never := n.entries[7].ID
	never[20]++
	if _, err := n.Lookup(t.Context(), never); protocol.CodeOf(err) != protocol.CodePruned || refused == 0 {
		t.Errorf("%d were refused, and of an ID that it lacks it says %v", refused, err)
	}
	n.place.Set(buckettest.Away)
	if _, err := n.Read(t.Context(), archive.Range{To: 9}, 1, false); protocol.CodeOf(err) != protocol.CodeNotHeld || n.Status().Falsehoods > 0 || n.Status().Failures != 1 {
		t.Errorf("while the place is away it has %+v, and says %v", n.Status(), err)
	}
}

func TestANewDiskTakesWhatItWantsAndUploadsNoneOfItAgain(t *testing.T) {
	n := newNode(t)
	n.order(8 * retain)
	n.check(n.upload())
	head, names := n.archive.Head(), n.place.Names()
	n.place.Store(names[3], nil)
	n.place.Store(names[9], make([]byte, fileBytes))
	for setting, holes := range map[int64]int{0: 3, retain: 2} {
		n.disk = disk.NewMemory(2)
		n.start(setting)
		n.check(n.archive.Append(archive.Page{Certificate: head}))
		err := n.Refill(t.Context(), nil)
		n.check(n.upload())
		got := n.archive.Holes(archive.Range{To: head.Result.Size + 1})
		if len(got) != holes || (err == nil) != (setting > 0) || n.Status().SentBytes > 0 || setting > 0 && n.Status().ReceivedBytes > retain {
			t.Errorf("retaining %d it lacks %v, with %+v: %v", setting, got, n.Status(), err)
		}
	}
}

func TestAStartOnADiskThatFilledWhileThePlaceWasAwayMakesRoom(t *testing.T) {
	n := newNode(t)
	n.order(3 * retain)
	n.check(n.disk.Remove("data/seal"))
	full := n.disk.Used()
	n.disk.SetCapacity(full)
	n.place.Set(buckettest.Away)
	if n.start(retain); n.archive.Floor().Position > 0 {
		t.Fatal("a full disk costs history")
	}
	n.place.Set(buckettest.None)
	if n.start(retain); n.disk.Used() > full-retain {
		t.Fatalf("%d of %d bytes are still used", n.disk.Used(), full)
	}
	n.check(n.prune())
	n.hasAll()
}

func TestTrapNoUploadWritesOverWhatIsConfirmed(t *testing.T) {
	n := newNode(t)
	n.order(2 * retain)
	_, err := n.Confirm(t.Context())
	n.check(err)
	name := n.place.Names()[0]
	confirmed := n.place.Get(name)
	n.place.Set(buckettest.Hiding)
	if n.check(n.upload()); !slices.Equal(n.place.Get(name), confirmed) {
		t.Error("the place has bytes that were never read back")
	}
}

func TestTrapRetentionWaitsForDamageThatMayYetBeMended(t *testing.T) {
	n := newNode(t)
	n.order(4 * retain)
	n.disk.Corrupt("data/0000000000000001.log", fileBytes/2)
	n.start(retain)
	_ = n.prune() // That finds the damage.
	n.Forgo(func() bool { return true })
	if n.check(n.prune()); len(n.archive.Missing()) == 0 {
		t.Fatalf("it has pruned to %+v, and will never fetch what was damaged", n.archive.Floor())
	}
	n.Forgo(func() bool { return false })
	if n.check(n.prune()); n.log.Size() > retain+2*fileBytes {
		t.Error("what no peer has stops retention for good")
	}
}

func TestWhatThePlaceLosesAfterItIsPrunedIsNoticedAndNotCalledPruned(t *testing.T) {
	for _, gone := range [][]int{{0}, {3, 4}, nil} { // Nil stands for all.
		n := newNode(t)
		n.order(3 * retain)
		n.check(n.prune())
		patrol := func() uint64 {
			n.start(retain)
			for range 5 {
				n.check(n.Patrol(t.Context()))
			}
			return n.Status().Falsehoods
		}
		if patrol() > 0 {
			t.Fatal("a sound place is blamed")
		}
		for i, name := range n.place.Names() {
			if gone == nil || slices.Contains(gone, i) {
				n.place.Store(name, nil)
			}
		}
		if patrol() == 0 {
			t.Errorf("the loss of %v goes unnoticed", gone)
		}
		refused := 0
		for at := uint64(0); at < n.archive.First(); at += 19 {
			_, readErr := n.Read(t.Context(), archive.Range{From: at, To: at + 1}, 1, false)
			_, err := n.Lookup(t.Context(), n.entries[at].ID)
			if protocol.CodeOf(readErr) == protocol.CodeNotHeld && protocol.CodeOf(err) == protocol.CodeNotHeld {
				refused++
			} else if readErr != nil || err != nil {
				t.Fatalf("without %v, position %d gives %v, and its ID %v", gone, at, readErr, err)
			}
		}
		if refused == 0 {
			t.Errorf("without %v, all is served", gone)
		}
		n.check(n.disk.Remove("data/entrusted")) // as the manual says, to accept a loss
		if patrol() > 0 {
			t.Error("the alert cannot be ended")
		}
	}
}

// watched calls note before each read.
type watched struct {
	bucket.Place
	note func()
}

func (w watched) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	w.note()
	return w.Place.ReadAt(ctx, name, p, offset)
}

func TestARefillIsHopedForUntilThePlaceHasBeenTried(t *testing.T) {
	n := newNode(t)
	n.order(2 * retain)
	n.check(n.upload())
	head := n.archive.Head()
	var hopes []bool
	var mu sync.Mutex
	note := func() {
		mu.Lock()
		defer mu.Unlock()
		hope, _ := n.Refilling()
		hopes = slices.Compact(append(hopes, hope))
	}
	n.open(watched{n.place, note}, disk.NewMemory(2), "data", fileBytes, 0)
	n.check(n.archive.Append(archive.Page{Certificate: head}))
	note()
	for _, fault := range []buckettest.Fault{buckettest.Away, buckettest.None} {
		n.place.Set(fault)
		_ = n.Refill(t.Context(), nil)
		note()
	}
	if !slices.Equal(hopes, []bool{true, false, true, false}) {
		t.Errorf("its hopes were %v", hopes)
	}
}

func TestAKillBeforeTheRecordIsSavedHidesNoLaterLoss(t *testing.T) {
	n := newNode(t)
	n.order(3 * retain)
	n.disk.SetCapacity(n.disk.Used())
	n.start(retain) // That prunes, with no room for the record.
	n.start(retain)
	n.check(errors.Join(n.Patrol(t.Context()), n.prune()))
	n.place.Store(n.place.Names()[0], nil)
	n.start(retain)
	n.check(n.Patrol(t.Context()))
	noticed := n.Status().Falsehoods
	if _, err := n.Read(t.Context(), archive.Range{To: 1}, 1, false); noticed == 0 || protocol.CodeOf(err) != protocol.CodeNotHeld {
		t.Errorf("it noticed %d losses, and says %v", noticed, err)
	}
}
