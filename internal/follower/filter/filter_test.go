package filter

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/door/doortest"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

var ours, theirs = protocol.KeyFromSeed([32]byte{1}), protocol.KeyFromSeed([32]byte{2})

// idleDesk is the reason why it is not ready, if any.
type idleDesk string

func (d idleDesk) Unready() string { return string(d) }

func (idleDesk) Permits(int) permits {
	return func(context.Context, uint32) (func(), error) { return func() {}, nil }
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// feed seals bundles of 1,000 calls, of which every 37th is ours.
func feed(t testing.TB, bundles int) (network *doortest.Sequencer, positions []uint64) {
	network = doortest.Start(t, nil)
	for b := range bundles {
		calls := make([]protocol.UnsignedCall, 1000)
		for i := range calls {
			if calls[i] = (protocol.UnsignedCall{Key: theirs, Nonce: uint64(1000*b + i)}); calls[i].Nonce%37 == 0 {
				calls[i].Key, positions = ours, append(positions, calls[i].Nonce)
			}
		}
		network.SealUnits(protocol.Unit(must(protocol.SignBundle(network.Genesis.Network(), network.State().Clock+20*protocol.Second, protocol.ID{}, calls))))
	}
	return network, positions
}

func (f *Filter) indexAll() {
	for next := f.index.coverage().To; next < f.archive.Size(); next = f.index.coverage().To {
		f.index.Add(must(f.archive.Feed(next)))
	}
}

func (f *Filter) ask(way string, position uint64) (*protocol.AccountPage, error) {
	body, err := f.Answer(&http.Request{URL: &url.URL{RawQuery: fmt.Sprintf("account=%s&%s=%d", ours.Public(), way, position)}})
	page, _ := body.(*protocol.AccountPage)
	return page, err
}

func TestEveryCallIsFoundBothWaysWhateverIsIndexed(t *testing.T) {
	const size = 10_000
	network, want := feed(t, size/1000)
	for name, index := range map[string]*Index{"all": NewIndex(0, IndexSize), "the latest": NewIndex(0, stretchSize), "since a restart": NewIndex(5001, IndexSize), "nothing": NewIndex(size, IndexSize)} {
		f := New(index, network.Archive, idleDesk(""))
		if f.indexAll(); uint64(len(index.stretches)) > index.maxStretches {
			t.Errorf("%s: it keeps %d stretches", name, len(index.stretches))
		}
		if first := index.stretches[0]; first != nil {
			first.set(1, index.tagOf(ours.Public())) // another account with the same tag
		}
		read := func(way string, next, end uint64) (got []uint64) {
			for next != end {
				page := must(f.ask(way, next))
				if err := page.VerifyProofs(network.Genesis.Network(), ours.Public(), next); way == "from" && err != nil {
					t.Fatal(err)
				}
				for _, call := range page.Calls {
					got = append(got, call.Receipt.Entry.Position)
				}
				next = page.Next
			}
			return got
		}
		forward, backward := read("from", 0, size), read("before", 1<<60, 0)
		if slices.Reverse(backward); !slices.Equal(forward, want) || !slices.Equal(backward, want) {
			t.Errorf("%s: found %v forward and %v backward", name, forward, backward)
		}
	}
}

func TestAReaderWaitsOnlyForItsOwnAccount(t *testing.T) {
	network, _ := feed(t, 1)
	var pages []*protocol.Proven
	for position := range uint64(50) {
		pages = append(pages, must(network.Archive.At(position)))
	}
	synctest.Test(t, func(t *testing.T) {
		index := NewIndex(1, IndexSize)
		for _, c := range []struct {
			from, to, want uint64
			waited         time.Duration
		}{{1, 40, 37, 0}, {40, 50, 50, time.Second}} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			began, woken := time.Now(), make(chan uint64, 2)
			for range 2 {
				go func() { woken <- index.await(ctx, index.tagOf(ours.Public()), c.from) }()
			}
			for _, page := range pages[c.from:c.to] {
				synctest.Wait()
				index.Add(page)
			}
			if a, b := <-woken, <-woken; a != c.want || b != c.want || time.Since(began) != c.waited || len(index.alarms) > 0 {
				t.Errorf("from %d: woken at %d and %d after %v, leaving %d alarms", c.from, a, b, time.Since(began), len(index.alarms))
			}
			cancel()
		}
	})
}

// The feed moves on while a request travels. An empty page would make every distant reader ask without rest.
func TestAReaderThatIsALittleBehindStillWaits(t *testing.T) {
	network, _ := feed(t, 1)
	page := must(network.Archive.At(1))
	synctest.Test(t, func(t *testing.T) {
		f, began := New(NewIndex(1, IndexSize), network.Archive, idleDesk("")), time.Now()
		f.index.Add(page)
		if got := must(f.ask("from", 1)); got.Next != 2 || time.Since(began) != protocol.AccountWait {
			t.Errorf("got %v after %v", got, time.Since(began))
		}
	})
}

func TestAFollowerThatIsBehindDoesNotPassForAnIdleAccount(t *testing.T) {
	f := New(NewIndex(5, IndexSize), nil, idleDesk("cut off"))
	if page, err := f.ask("from", 5); protocol.CodeOf(err) != protocol.CodeBehind {
		t.Fatalf("got %v, %v", page, err)
	}
}

func FuzzQuery(f *testing.F) {
	network, _ := feed(f, 1)
	filter := New(NewIndex(500, IndexSize), network.Archive, idleDesk("so that nothing waits"))
	filter.indexAll()
	for _, rest := range []string{"", "0", "&from=990&wait=false", "&from=18446744073709551615", "&before=18446744073709551615", "&before=0", "&from=1&before=2", "&from=-1"} {
		f.Add("account=" + ours.Public().String() + rest)
	}
	f.Fuzz(func(t *testing.T, query string) {
		_, err := filter.Answer(&http.Request{URL: &url.URL{RawQuery: query}})
		if code := protocol.CodeOf(err); err != nil && code != protocol.CodeMalformed && code != protocol.CodeBehind {
			t.Fatal(err)
		}
	})
}

func FuzzAccountPage(f *testing.F) {
	network, positions := feed(f, 1)
	page := must(New(NewIndex(1000, IndexSize), network.Archive, idleDesk("")).ask("from", 990))
	own, stranger := page.Calls[0], *must(must(network.Archive.At(991)).Found(0))
	for _, calls := range [][]protocol.Found{{own}, {own, own}, {stranger}, {{}}, {{Call: own.Call, Receipt: stranger.Receipt}}} {
		f.Add(must(json.Marshal(protocol.AccountPage{Calls: calls, Next: 1000})))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var got protocol.AccountPage
		if json.Unmarshal(text, &got) != nil || got.VerifyProofs(network.Genesis.Network(), ours.Public(), 990) != nil {
			return
		}
		for i, call := range got.Calls {
			if call.Receipt.Verify(network.Genesis) != nil {
				return
			}
			if last := positions[len(positions)-1]; i > 0 || call.Receipt.Entry.Position != last || call.Body().Nonce != last {
				t.Fatalf("it accepted %s", text)
			}
		}
	})
}

func TestAFollowerThatIsBehindListsBackwardOnlyFromWhatItHas(t *testing.T) {
	network, want := feed(t, 1)
	f := New(NewIndex(0, IndexSize), network.Archive, idleDesk("catching up"))
	f.indexAll()
	if _, err := f.ask("before", 1001); protocol.CodeOf(err) != protocol.CodeBehind {
		t.Errorf("past its last position, the error is %v", err)
	}
	if page := must(f.ask("before", 1000)); page.Calls[0].Receipt.Entry.Position != want[len(want)-1] {
		t.Errorf("the latest call is at %d", page.Calls[0].Receipt.Entry.Position)
	}
}

func TestCallsBeforeAGapAreGiven(t *testing.T) {
	network, want := feed(t, 2)
	gapped := doortest.Start(t, nil).Archive // with the same keys
	for _, r := range []archive.Range{{To: 100}, {From: 1900, To: 2000}} {
		if err := gapped.ImportVerified(must(network.Archive.Read(r, archive.FeedBytes, true))); err != nil {
			t.Fatal(err)
		}
	}
	f, found := New(NewIndex(2000, IndexSize), gapped, idleDesk("")), 0
	for page, err := f.ask("from", 0); err == nil && page.Next <= 100; page, err = f.ask("from", page.Next) {
		found += len(page.Calls)
	}
	if held, _ := slices.BinarySearch(want, 100); found != held {
		t.Errorf("it gave %d of %d calls", found, held)
	}
}
