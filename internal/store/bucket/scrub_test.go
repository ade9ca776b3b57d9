package bucket_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/store/bucket/buckettest"
)

// throttled is a place whose reads can fail, though it lists and stores.
type throttled struct {
	*buckettest.Memory
	mu    sync.Mutex
	fails func(name string) bool
	fresh map[string]bool // What was stored since.
}

func (p *throttled) ReadAt(ctx context.Context, name string, data []byte, offset int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.fresh[name] && p.fails(name) {
		return errors.New("slow down")
	}
	return p.Memory.ReadAt(ctx, name, data, offset)
}

func (p *throttled) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	if strings.HasSuffix(name, ".volume") {
		p.fresh[name] = true
	}
	return p.Memory.Put(ctx, name, write)
}

// eachWriter gives test a node that has pruned to a throttled place, with volumes of its own and then of another's.
func eachWriter(t *testing.T, test func(*node, *throttled, *peers)) {
	for _, writer := range []string{"own", "another's"} {
		t.Run(writer, func(t *testing.T) {
			n, p := newNode(t), new(peers)
			n.orderWith(p, 3*retain, false)
			if n.check(errors.Join(n.prune(), n.upload())); writer != "own" {
				n.check(n.disk.Remove("data/seal"))
			}
			place := &throttled{Memory: n.place, fresh: map[string]bool{}}
			n.disk.Kill()
			n.open(place, n.disk, "data", fileBytes, retain)
			test(n, place, p)
		})
	}
}

// endure runs the jobs for some passes of the scrub, and requires that nothing is called false or lacking.
func (n *node) endure(p *peers) {
	for range 10 * len(n.place.Names()) {
		_, _ = n.Scrub(n.Context())
		n.check(n.Patrol(n.Context()))
		if status := n.Status(); status.Falsehoods+status.LackingPositions > 0 {
			n.Fatalf("failed reads give %+v", status)
		}
		_, _ = n.Mend(n.Context(), p)
		_ = n.upload()
	}
}

func TestNoFailedReadIsTakenForDamage(t *testing.T) {
	for _, share := range []float64{1, 0.5} {
		eachWriter(t, func(n *node, place *throttled, _ *peers) {
			random := rand.New(rand.NewPCG(1, 2))
			place.fails = func(string) bool { return random.Float64() < share }
			if n.endure(new(peers)); share == 1 && len(place.fresh) > 0 {
				n.Errorf("it uploaded %d volumes to a place that gives none", len(place.fresh))
			}
			place.fails = func(string) bool { return false }
			n.check(n.prune())
			n.hasAll()
		})
	}
}

func TestAVolumeThatAloneStaysUnreadableGetsASpareCopy(t *testing.T) {
	eachWriter(t, func(n *node, place *throttled, p *peers) {
		unreadable := n.place.Names()[2]
		place.fails = func(name string) bool { return name == unreadable }
		n.endure(p)
		n.check(n.prune())
		n.hasAll()
	})
}

func TestARestartDoesNotCountWhatWasFoundRottenAsServed(t *testing.T) {
	n, p := newNode(t), new(peers)
	n.orderWith(p, 3*retain, false)
	n.check(errors.Join(n.prune(), n.upload()))
	harms["rotten"](n.place, n.place.Names()[2])
	n.inspect()
	for _, others := range []*peers{{}, p} {
		_, err := n.Confirm(t.Context())
		n.check(err)
		n.start(retain)
		n.check(n.Patrol(t.Context()))
		if n.mend(others); (len(n.Served()) == 1) != (others == p) {
			t.Fatalf("it claims %v, and peers have a copy: %v", n.Served(), others == p)
		}
	}
	n.check(n.prune())
	n.hasAll()
}

func TestAnUploadAfterARestartEndsNoDoubtUnread(t *testing.T) {
	n, p := newNode(t), new(peers)
	n.orderWith(p, 3*retain, false)
	n.check(errors.Join(n.prune(), n.upload()))
	n.check(n.disk.Remove("data/seal")) // The volumes are now another writer's, as after a new disk.
	n.start(retain)
	for _, name := range n.place.Names() {
		harms["rotten"](n.place, name)
	}
	n.inspect()
	first := n.archive.First()
	if served := n.Served(); served[0].From != first {
		t.Fatalf("it claims %v, and its disk begins at %d", served, first)
	}
	n.place.Set(buckettest.Away)
	_, _ = n.Confirm(t.Context()) // which records the doubts
	n.place.Set(buckettest.None)
	n.start(retain)
	n.check(n.upload())
	if served := n.Served(); served[0].From != first {
		t.Fatalf("after a restart it claims %v, and its disk begins at %d", served, first)
	}
	n.mend(p)
	n.check(n.prune())
	n.hasAll()
}
