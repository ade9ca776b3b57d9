package bucket_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// peers have the feed from a position on.
type peers struct {
	bucket.Upstream
	pages []*protocol.Proven
	first uint64
	// kept, if set, is all that they give, and they say so.
	kept catchup.Ranges
}

func (p *peers) Offers(context.Context) catchup.Offers {
	return catchup.Offers{{Kept: p.kept, Whole: p.kept != nil}}
}

func (p *peers) Follow(_ context.Context, from uint64, take func(*protocol.Proven) error) error {
	for _, page := range p.pages {
		if from >= p.first && page.End() > from {
			if p.kept != nil && p.kept.Within(catchup.Ranges{{From: page.Start(), To: page.End()}}) == nil {
				break
			}
			if err := take(page); err != nil {
				return err
			}
		}
	}
	return protocol.Errorf(protocol.CodePruned, "they have pruned it")
}

// orderWith is order, beside peers. If the node is away, only they get it.
func (n *node) orderWith(p *peers, bytes int, away bool) {
	for range bytes / (20 * 600) {
		b := n.feed.Next(20)
		if n.entries, p.pages = append(n.entries, b.Entries...), append(p.pages, b.Proven()); !away {
			n.check(n.archive.ImportVerified(b.Proven()))
			n.maintain()
		}
	}
}

// inspect goes once over the names and the bytes.
func (n *node) inspect() {
	for range len(n.place.Names())/256 + 1 {
		n.check(n.Patrol(n.Context()))
	}
	for range len(n.place.Names()) + 1 {
		_, err := n.Scrub(n.Context())
		n.check(err)
	}
}

func (n *node) mend(p *peers) {
	for more, err := true, error(nil); more; n.check(err) {
		more, err = n.Mend(n.Context(), p)
	}
}

var harms = map[string]func(place *buckettest.Memory, name string){
	"lost": func(place *buckettest.Memory, name string) { place.Store(name, nil) },
	"cut":  func(place *buckettest.Memory, name string) { place.Store(name, place.Get(name)[:1000]) },
	"rotten": func(place *buckettest.Memory, name string) {
		data := place.Get(name)
		data[len(data)/2]++
		place.Store(name, data)
	},
}

func TestWhatThePlaceLosesAfterItIsConfirmedIsNotPruned(t *testing.T) {
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t)
				n.order(2 * retain)
				for more, err := true, error(nil); more; n.check(err) {
					more, err = n.Confirm(t.Context())
				}
				if name == "rotten" {
					time.Sleep(5 * time.Second)
				}
				harm(n.place, n.place.Names()[0])
				if n.maintain(); n.archive.Floor().Position > 0 || n.Status().Falsehoods == 0 {
					t.Fatalf("it has pruned to %+v, with %+v", n.archive.Floor(), n.Status())
				}
				n.check(n.prune())
				n.hasAll()
			})
		})
	}
}

func TestWhatThePlaceLosesLaterIsFoundUnaskedAndPutBack(t *testing.T) {
	for name, harm := range harms {
		for _, writer := range []string{"own", "another's"} {
			t.Run(name+"/"+writer, func(t *testing.T) {
				n, p := newNode(t), new(peers)
				n.orderWith(p, 3*retain, false)
				n.check(errors.Join(n.prune(), n.upload()))
				if writer != "own" {
					n.check(n.disk.Remove("data/seal"))
				}
				n.start(retain)
				n.check(n.upload())
				if n.inspect(); n.Status().Falsehoods+n.Status().LackingPositions+n.Status().SentBytes > 0 {
					t.Fatalf("a sound place gives %+v", n.Status())
				}
				names := n.place.Names()
				harm(n.place, names[2])
				harm(n.place, names[len(names)-2]) // The disk has this one.
				if n.inspect(); n.Status().Falsehoods == 0 || n.Status().LackingPositions == 0 {
					t.Fatalf("it has %+v", n.Status())
				}
				n.mend(p)
				if n.check(n.upload()); n.Status().LackingPositions > 0 {
					t.Errorf("it still has %+v", n.Status())
				}
				for at := n.archive.First(); at+fileBytes/500 < n.archive.Size(); at += 10 {
					_, err := n.Read(t.Context(), archive.Range{From: at, To: at + 10}, 1<<20, false)
					n.check(err)
				}
				n.check(n.prune())
				n.hasAll()
			})
		}
	}
}

func TestAnOutageLeavesNoGapThatPeersCanFillAndNoneInSilence(t *testing.T) {
	n, p := newNode(t), new(peers)
	n.orderWith(p, retain, false)
	left := n.archive.Size()
	n.orderWith(p, 2*retain, true)
	n.orderWith(p, 2*retain, false)
	n.check(n.prune())
	p.first = left + 200
	n.start(retain)
	n.mend(p)
	if _, err := n.Read(t.Context(), archive.Range{From: left, To: left + 1}, 1, false); n.Status().LackingPositions != 200 || protocol.CodeOf(err) != protocol.CodeNotHeld {
		t.Errorf("it has %+v, and says %v", n.Status(), err)
	}
	p.first = 0
	n.start(retain)
	n.mend(p)
	n.check(n.prune())
	n.hasAll()
}

func TestALossBeforeTheStartAfterAKillOnAFullDiskIsNoticed(t *testing.T) {
	n := newNode(t)
	n.place.Set(buckettest.Away)
	n.order(3 * retain)
	_ = n.prune()
	n.disk.SetCapacity(n.disk.Used())
	record, err := disk.ReadFile(n.disk, "data/entrusted", 1<<10)
	n.check(err)
	n.place.Set(buckettest.None)
	n.start(retain)
	n.check(disk.Replace(n.disk, "data/entrusted", func(w io.Writer) error { _, err := w.Write(record); return err }))
	n.place.Store(n.place.Names()[0], nil)
	n.start(retain)
	n.mend(new(peers))
	if _, err := n.Read(t.Context(), archive.Range{To: 1}, 1, false); n.Status().LackingPositions == 0 || protocol.CodeOf(err) != protocol.CodeNotHeld {
		t.Errorf("it has %+v, and says %v", n.Status(), err)
	}
}

func TestAPowerCutAtAnyStepOfPruningLosesNothingAndRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	truth := newNode(t)
	truth.order(retain + 4*fileBytes)
	truth.check(truth.log.Close())
	for step, failed := 1, true; failed; step++ {
		n := *truth
		n.place, n.disk = new(buckettest.Memory), truth.disk.Copy()
		n.start(retain)
		n.disk.FailAt(step)
		for more := true; more; _ = n.archive.Maintain() {
			more, _ = n.Confirm(t.Context())
		}
		failed = n.disk.SyncDir("data") != nil
		n.disk.Crash()
		n.start(retain)
		n.check(n.prune())
		n.inspect()
		if n.hasAll(); n.archive.Vanished() || n.Status().Falsehoods+n.Status().LackingPositions > 0 || !failed && step < 20 {
			t.Fatalf("step %d: it has %+v", step, n.Status())
		}
	}
}

func TestWhatPeersKeepBetweenTheirOwnGapsIsPutBack(t *testing.T) {
	n, p := newNode(t), new(peers)
	n.orderWith(p, 3*retain, false)
	n.check(errors.Join(n.prune(), n.upload()))
	harms["lost"](n.place, n.place.Names()[0])
	n.inspect()
	lacking := n.Status().LackingPositions
	p.kept = catchup.Ranges{{From: 20, To: 40}}
	if n.mend(p); lacking <= 40 || n.Status().LackingPositions != lacking-20 {
		t.Errorf("it lacked %d positions, and now has %+v", lacking, n.Status())
	}
}

func TestWhatPeersHaveOnlyInTheirBucketsFillsTheBucketAndThenTheDisk(t *testing.T) {
	n, p := newNode(t), new(peers)
	n.start(100 * retain)
	n.AsksOnlyDisks = true
	for _, away := range []bool{false, true, false} {
		n.orderWith(p, retain/2, away)
	}
	if n.mend(p); len(n.place.Names()) > 0 {
		t.Error("it fetched what the node was still fetching")
	}
	if n.Forgo(func() bool { return false }); n.Status().LackingPositions == 0 {
		t.Error("the gap is silent")
	}
	n.mend(p)
	n.check(n.Refill(t.Context(), nil))
	if missing := n.archive.Missing(); len(missing) > 0 || n.Status().LackingPositions > 0 {
		t.Errorf("it lacks %v, with %+v", missing, n.Status())
	}
}
