package section

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// network is 21 operators' Keepers and any followers', all on one archive. Operator i is 10i ms away, and back.
type network struct {
	*feedtest.Feed
	t         testing.TB
	archive   *archive.Archive
	operators []*operator
	running   sync.WaitGroup

	mu     sync.Mutex
	calls  []protocol.Selected
	sealed []time.Time // by position
}

type operator struct {
	*Keeper
	// fault, unless nil, answers in the operator's place.
	fault       func(ctx context.Context, honest func() (*protocol.SignedSection, error)) (*protocol.SignedSection, error)
	asked, past int // requests, and positions that were read as the past
}

func newArchive(t testing.TB, g *protocol.Genesis) *archive.Archive {
	log := must(wal.Open(disk.NewMemory(1), "data", wal.Options{}))
	t.Cleanup(func() { _ = log.Close() })
	return must(archive.Open(log, g, archive.Options{}))
}

func newNetwork(t testing.TB) *network {
	n := &network{Feed: feedtest.New(21, 1), t: t}
	n.BundleCalls, n.Step, n.archive = 5, 20*protocol.Millisecond, newArchive(t, n.Genesis)
	t.Cleanup(n.running.Wait)
	for seat := range n.Genesis.N() {
		n.operators = append(n.operators, n.operator(seat, n.archive))
	}
	return n
}

func (n *network) start(config Config, past *int) *Keeper {
	config.Genesis, config.Logger, config.Unready = n.Genesis, slog.New(slog.DiscardHandler), func() string { return "" }
	config.Sorted = func(float64) {}
	config.ReadPast = func(_ context.Context, _ uint32, r archive.Range, take func(*protocol.Proven)) error {
		page, err := config.Archive.Read(r, archive.FeedBytes, true)
		if err == nil {
			n.locked(func() { *past += len(page.Entries) })
			take(page)
		}
		return err
	}
	k := New(config)
	ctx := n.t.Context() // a fuzz test may not be asked for it once its target runs
	n.running.Go(func() { k.Run(ctx) })
	return k
}

func (n *network) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

func (n *network) operator(seat int, feed *archive.Archive) *operator {
	o := new(operator)
	o.Keeper = n.start(Config{Archive: feed, Others: n.seats(seat), Sign: func(s *protocol.Section) (protocol.SectionVote, error) {
		return n.Genesis.Latest().SignSection(seat, n.Keys[seat], s), nil
	}}, &o.past)
	return o
}

func (n *network) follower(others Nodes) *Keeper {
	return n.start(Config{Archive: n.archive, Others: others}, new(int))
}

// seats returns all operators but one.
func (n *network) seats(but int) Nodes {
	var urls []string
	for seat := range n.Genesis.N() {
		if seat != but {
			urls = append(urls, strconv.Itoa(seat))
		}
	}
	return Nodes{URLs: func() []string { return urls }, Ask: func(ctx context.Context, url string, r archive.Range, hops int) (*protocol.SignedSection, error) {
		seat := must(strconv.Atoi(url))
		var o operator
		n.locked(func() { n.operators[seat].asked++; o = *n.operators[seat] })
		wait.Sleep(ctx, time.Duration(seat)*5*time.Millisecond)
		defer wait.Sleep(ctx, time.Duration(seat)*5*time.Millisecond)
		honest := func() (*protocol.SignedSection, error) { return o.askSigned(ctx, r, hops) }
		if o.fault != nil {
			return o.fault(ctx, honest)
		}
		return honest()
	}}
}

func relay(to **Keeper) Nodes {
	return Nodes{Relays: true, URLs: func() []string { return []string{"relay"} }, Ask: func(ctx context.Context, _ string, r archive.Range, hops int) (*protocol.SignedSection, error) {
		return (*to).askSigned(ctx, r, hops)
	}}
}

func request(ctx context.Context, address int, query string) *http.Request {
	return (&http.Request{URL: &url.URL{RawQuery: query}, Header: http.Header{deskapi.AddressHeader: {strconv.Itoa(address)}}}).WithContext(ctx)
}

func (k *Keeper) askSigned(ctx context.Context, r archive.Range, hops int) (*protocol.SignedSection, error) {
	signed, err := k.Signed(request(ctx, 1, fmt.Sprintf("from=%d&to=%d&hops=%d", r.From, r.To, hops)))
	if err != nil {
		return nil, err
	}
	return new(*signed.(*protocol.SignedSection)), nil
}

// seal makes a block of so many calls.
func (n *network) seal(count int) {
	block := n.Next(count)
	if count == 0 {
		if err := n.archive.Append(archive.Page{Certificate: block.Certificate}); err != nil {
			n.t.Error(err)
		}
		return
	}
	n.locked(func() {
		for entry, call := range block.Proven().All() {
			n.calls, n.sealed = append(n.calls, protocol.Selected{Entry: entry, Call: call}), append(n.sealed, time.Now())
		}
	})
	if err := n.archive.ImportVerified(block.Proven()); err != nil {
		n.t.Error(err)
	}
}

// trade makes uneven blocks for a time, and then empty ones for a slot.
func (n *network) trade(length time.Duration) {
	random := rand.New(rand.NewPCG(uint64(length), 2))
	for left := length; left > -slot.Duration(); left -= n.Step.Duration() {
		if time.Sleep(n.Step.Duration()); left > 0 {
			n.seal(random.IntN(3) * random.IntN(8))
		} else {
			n.seal(0)
		}
	}
}

// reading is what a reader has got so far.
type reading struct {
	next     uint64
	trails   []time.Duration // of each call, behind its block
	bytes    int
	selector protocol.Selector
}

// ask makes one request, and checks the answer against the feed.
func (n *network) ask(ctx context.Context, k *Keeper, r *reading) error {
	body, err := k.Select(request(ctx, 1, fmt.Sprintf("%v&from=%d", r.selector, r.next)))
	if err != nil {
		return err
	}
	got, err := protocol.OpenSelection(n.Genesis, body.(answer.Binary), r.selector, r.next)
	if err != nil {
		n.t.Error(err)
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	want := slices.DeleteFunc(slices.Clone(n.calls[r.next:got.Next]), func(c protocol.Selected) bool { return !r.selector.Matches(&c.Call) })
	if len(want)+len(got.Calls) > 0 && !reflect.DeepEqual(want, got.Calls) {
		n.t.Errorf("positions %d to %d gave %d calls, not the %d of %v", r.next, got.Next, len(got.Calls), len(want), r.selector)
	}
	for _, call := range got.Calls {
		r.trails = append(r.trails, time.Since(n.sealed[call.Entry.Position]))
	}
	r.next, r.bytes = got.Next, r.bytes+len(body.(answer.Binary))
	return nil
}

// tradeAndRead has a reader of the busiest topic at each follower while the network trades.
// They must have it all half a second later. It returns how far the calls trailed.
func (n *network) tradeAndRead(length time.Duration, followers ...*Keeper) (trails []time.Duration) {
	ctx, stop := context.WithCancel(n.t.Context())
	readings := make([]reading, len(followers))
	var readers sync.WaitGroup
	for i, k := range followers {
		readings[i] = reading{next: n.archive.Size(), selector: protocol.ByTopic(0)}
		readers.Go(func() {
			for ctx.Err() == nil {
				if err := n.ask(ctx, k, &readings[i]); err != nil && ctx.Err() == nil {
					n.t.Error(err)
					return
				}
			}
		})
	}
	n.trade(length)
	time.Sleep(500 * time.Millisecond)
	stop()
	readers.Wait()
	for _, r := range readings {
		if trails = append(trails, r.trails...); r.next != n.archive.Size() {
			n.t.Errorf("a reader got to %d of %d", r.next, n.archive.Size())
		}
	}
	return trails
}

// readAll reads from a position to the feed's end.
func (n *network) readAll(k *Keeper, selector protocol.Selector, from uint64) (*reading, error) {
	r := &reading{next: from, selector: selector}
	for r.next < n.archive.Size() {
		before := r.next
		if err := n.ask(n.t.Context(), k, r); err != nil {
			return r, err
		} else if r.next == before {
			return r, errors.New("the answer is empty")
		}
	}
	return r, nil
}

// work returns how many operators have been asked, and how many positions they have read as the past, since the last time.
func (n *network) work() (asked, past int) {
	n.locked(func() {
		for _, o := range n.operators {
			asked, past = asked+min(o.asked, 1), past+o.past
			o.asked, o.past = 0, 0
		}
	})
	return asked, past
}
