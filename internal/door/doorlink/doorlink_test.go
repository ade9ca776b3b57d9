package doorlink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const doorKey = 20

var quiet = slog.New(slog.DiscardHandler)

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

// background runs do until the test ends, or the function that it returns is called.
func background(t testing.TB, do func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { do(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// testCore is operator 0's core, with a desk that only counts.
type testCore struct {
	*Core
	address string
	stop    func()
	keys    atomic.Pointer[[]protocol.PublicKey]
	offered atomic.Pointer[[]string]
	lines   chan *testLine
}

type testLine struct {
	door         deskapi.Door
	items, delay atomic.Int64
	streams      []deskapi.Stream // of all events; valid once closed
	closed       atomic.Bool
	// These are as the last batch had them.
	lapsed, private atomic.Bool
	stalled         sync.Mutex // held to stand for a slow desk
}

func (l *testLine) Hand(b *deskapi.Batch) {
	l.stalled.Lock()
	defer l.stalled.Unlock()
	if len(b.Events) == 1 {
		l.streams = append(l.streams, b.Events[0].Stream)
	}
	l.items.Add(int64(len(b.Items)))
	l.lapsed.Store(b.Lapsed)
	l.private.Store(b.Private)
}
func (l *testLine) SetDelay(d time.Duration) { l.delay.Store(int64(d)) }
func (l *testLine) Doubt(bool)               {}
func (l *testLine) Close()                   { l.closed.Store(true) }

func startCore(t testing.TB, calls http.HandlerFunc) *testCore {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	c := &testCore{address: listener.Addr().String(), lines: make(chan *testLine, 2*MaxDoors)}
	c.keys.Store(&[]protocol.PublicKey{keyOf(doorKey).Public()})
	c.offered.Store(new([]string))
	c.Core, err = NewCore(CoreConfig{Genesis: genesisOf(t, "test"), Key: keyOf(0), Calls: calls, Logger: quiet,
		Keys: func() ([]protocol.PublicKey, error) {
			if keys := c.keys.Load(); keys != nil {
				return *keys, nil
			}
			return nil, errors.New("unreadable")
		},
		Home:  func() string { return "http://home" },
		Offer: func(urls []string) { c.offered.Store(&urls) },
		Attach: func(door deskapi.Door) Line {
			line := &testLine{door: door}
			c.lines <- line
			return line
		}})
	if err != nil {
		t.Fatal(err)
	}
	c.stop = background(t, func(ctx context.Context) { c.Serve(ctx, listener) })
	return c
}

func (c *testCore) offers(urls ...string) func() bool {
	return func() bool { return slices.Equal(*c.offered.Load(), urls) }
}

type testDoor struct {
	*Dialer
	stop func()

	mutex    sync.Mutex
	desk     deskapi.Desk
	sessions int
	frames   [][]byte
	unheard  atomic.Int64 // by the last State
	lease    atomic.Value
	credit   atomic.Uint64 // bytes
	// frozen is held to stand for a process that is stopped.
	frozen sync.RWMutex
}

func (d *testDoor) Join(desk deskapi.Desk) deskapi.Door {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.desk = desk
	d.sessions++
	return d
}

func (d *testDoor) Leave() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.desk = nil
}

func (d *testDoor) Pulse() { d.hand(new(deskapi.Batch)) }

// Spent is false since it keeps every frame.
func (*testDoor) Spent() bool { return false }

func (d *testDoor) thaw() {
	d.frozen.RLock()
	defer d.frozen.RUnlock()
}

// hand gives every batch the same time, since a core ends a link whose stopwatch runs backwards.
func (d *testDoor) hand(b *deskapi.Batch) {
	d.thaw()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.desk != nil {
		b.Sent = time.Hour
		d.desk.Hand(b)
	}
}

func (d *testDoor) Deliver(delivery *deskapi.Delivery) {
	d.thaw()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.frames = append(d.frames, delivery.Frames...)
	d.credit.Store(max(d.credit.Load(), delivery.Credit.Bytes))
	if delivery.State != nil {
		d.unheard.Store(int64(delivery.State.Unheard))
	}
}

func (d *testDoor) Renew(lease deskapi.Lease) { d.lease.Store(lease) }

func (d *testDoor) Backlog() int { return 0 }

func (d *testDoor) received() [][]byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.frames
}

func (d *testDoor) linked() bool { return d.Down() == nil }

func (d *testDoor) downFor(cause string) func() bool {
	return func() bool { return strings.Contains(fmt.Sprint(d.Down()), cause) }
}

func startDoor(t testing.TB, core *testCore, changes ...func(*DialerConfig)) *testDoor {
	t.Helper()
	config := DialerConfig{Genesis: genesisOf(t, "test"), Core: core.address, Key: keyOf(doorKey), URL: "http://a", Logger: quiet}
	for _, change := range changes {
		change(&config)
	}
	dialer, err := NewDialer(config)
	if err != nil {
		t.Fatal(err)
	}
	d := &testDoor{Dialer: dialer}
	d.stop = background(t, func(ctx context.Context) { d.Run(ctx, d) })
	return d
}

func TestAReservedDoorIsPrivateUnlessItHasTheOperatorsURL(t *testing.T) {
	core := startCore(t, nil)
	for _, want := range []struct {
		url               string
		reserved, private bool
	}{{"http://a", false, false}, {"http://a", true, true}, {"http://home", true, false}} {
		door, line := startDoor(t, core, func(c *DialerConfig) { c.URL, c.Reserved = want.url, want.reserved }), <-core.lines
		line.private.Store(!want.private)
		eventually(t, fmt.Sprintf("the desk learns %+v", want), func() bool { return line.private.Load() == want.private })
		door.stop()
	}
}

func TestASessionKeepsItsOrderInFewWrites(t *testing.T) {
	core := startCore(t, nil)
	began := time.Now()
	door, line := startDoor(t, core), <-core.lines
	eventually(t, "the door is linked", door.linked)
	var streams []deskapi.Stream
	var frames [][]byte
	for i := range 2000 {
		streams = append(streams, deskapi.Stream(i))
		door.hand(&deskapi.Batch{Events: []deskapi.Event{{Stream: deskapi.Stream(i), Kind: deskapi.Closed}}})
		delivery := deliveryOf(i, keptFrom+i, keptFrom, 1)
		frames = append(frames, delivery.Frames...)
		line.door.Deliver(delivery)
	}
	eventually(t, "all frames have come", func() bool { return len(door.received()) == len(frames) })
	eventually(t, "the core has written all", func() bool { return line.door.Backlog() == 0 })
	door.stop()
	eventually(t, "the session is closed", line.closed.Load)
	if !slices.Equal(line.streams, streams) || !slices.EqualFunc(door.received(), frames, slices.Equal) {
		t.Errorf("%d of %d events came, or they or the frames were changed", len(line.streams), len(streams))
	}
	if most := uint64(time.Since(began)/pace(1)) + 1; max(core.Writes.Load(), door.Writes.Load()) > most {
		t.Errorf("the core made %d writes and the door %d, where the pace allows %d", core.Writes.Load(), door.Writes.Load(), most)
	}
}

func TestTheLastLeaseGoesWithTheNextWrite(t *testing.T) {
	core := startCore(t, nil)
	door, line := startDoor(t, core), <-core.lines
	last := deskapi.Lease{Heard: time.Hour, Passed: time.Minute}
	line.door.Renew(deskapi.Lease{Heard: time.Second})
	line.door.Renew(last)
	line.door.Deliver(&deskapi.Delivery{})
	eventually(t, "the door has the lease", func() bool { return door.lease.Load() == last })
}

func TestAPageCrossesOnceForAllItsReaders(t *testing.T) {
	core := startCore(t, nil)
	door, line := startDoor(t, core), <-core.lines
	const count = 3 * pageSlots
	var frames [][]byte
	for i := range count {
		page := deliveryOf(leastPage + i)
		for range 50 {
			frames = append(frames, page.Frames...)
			line.door.Deliver(&deskapi.Delivery{Frames: page.Frames})
		}
	}
	line.door.Deliver(&deskapi.Delivery{Frames: frames[:1]}) // long forgotten
	frames = append(frames, frames[0])
	eventually(t, "all frames have come", func() bool { return len(door.received()) == len(frames) })
	if !slices.EqualFunc(door.received(), frames, slices.Equal) || door.Received.Load() > 2*count*leastPage {
		t.Errorf("the frames were changed, or took %d bytes", door.Received.Load())
	}
}

func TestOnlyTheRightEndsMeet(t *testing.T) {
	core := startCore(t, nil)
	for cause, change := range map[string]func(*DialerConfig){
		"the core refuses this door's key":         func(c *DialerConfig) { c.Key = keyOf(1) },
		"does not hold the key of the operator o1": func(c *DialerConfig) { c.Operator = 1 },
		"another genesis file":                     func(c *DialerConfig) { c.Genesis = genesisOf(t, "other") },
	} {
		eventually(t, "the door says: "+cause, startDoor(t, core, change).downFor(cause))
	}
	if len(core.lines) > 0 || core.Refused.Load() == 0 {
		t.Errorf("%d sessions began, and %d doors were refused", len(core.lines), core.Refused.Load())
	}
}

func TestKeysComeAndGoWithNoRestart(t *testing.T) {
	core := startCore(t, nil)
	first := startDoor(t, core)
	second := startDoor(t, core, func(c *DialerConfig) { c.Key, c.URL = keyOf(21), "http://b" })
	eventually(t, "the first is offered", core.offers("http://a"))
	core.keys.Store(&[]protocol.PublicKey{keyOf(21).Public()})
	eventually(t, "the second is offered in its place", core.offers("http://b"))
	eventually(t, "the first is refused", first.downFor("refuses this door's key"))
	core.keys.Store(nil)
	if core.review(); core.accepts(keyOf(21).Public()) != nil || second.Ended.Load() > 0 {
		t.Error("an unreadable file cost a door its link")
	}
}

func TestAKeyIsTakenOutThoughItsFileHasABadLine(t *testing.T) {
	var keys []protocol.PublicKey
	var bad error
	core, err := NewCore(CoreConfig{Key: keyOf(1), Genesis: startCore(t, nil).config.Genesis, Logger: slog.New(slog.DiscardHandler),
		Keys: func() ([]protocol.PublicKey, error) { return keys, bad }})
	if err != nil {
		t.Fatal(err)
	}
	stolen, kept := keyOf(20).Public(), keyOf(21).Public()
	keys = []protocol.PublicKey{stolen, kept}
	core.review()
	keys, bad = []protocol.PublicKey{kept}, errors.New("line 1 is no key")
	if core.review(); core.accepts(stolen) == nil || core.accepts(kept) != nil {
		t.Error("the good lines are not in force")
	}
}

func TestARestartOfTheCoreBeginsANewSession(t *testing.T) {
	core := startCore(t, nil)
	var address atomic.Pointer[string]
	address.Store(&core.address)
	door := startDoor(t, core, func(c *DialerConfig) {
		c.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, *address.Load())
		}
	})
	eventually(t, "the door is linked", door.linked)
	next := startCore(t, nil)
	address.Store(&next.address)
	if core.stop(); !(<-core.lines).closed.Load() {
		t.Error("the core stopped with a session open")
	}
	eventually(t, "the door has joined again", func() bool {
		door.mutex.Lock()
		defer door.mutex.Unlock()
		return door.sessions == 2 && door.Ended.Load() == 1
	})
}

func TestOnlyLiveDoorsThatAreOpenToAllAreOffered(t *testing.T) {
	core := startCore(t, nil)
	door := startDoor(t, core)
	startDoor(t, core, func(c *DialerConfig) { c.URL = "http://b" })
	startDoor(t, core, func(c *DialerConfig) { c.URL = "http://b" })
	startDoor(t, core, func(c *DialerConfig) { c.URL, c.Reserved = "http://c", true })
	eventually(t, "four doors are linked", func() bool { return len(core.Doors()) == 4 })
	eventually(t, "three are offered", core.offers("http://a", "http://b", "http://b"))
	door.frozen.Lock()
	eventually(t, "the stopped one is withdrawn", core.offers("http://b", "http://b"))
	door.frozen.Unlock()
	eventually(t, "it is offered again", core.offers("http://a", "http://b", "http://b"))
}

func TestADoorIsToldHowLongItsCoreHasNotHeardIt(t *testing.T) {
	core := startCore(t, nil)
	door, line := startDoor(t, core), <-core.lines
	eventually(t, "it is offered", core.offers("http://a"))
	door.frozen.Lock()
	eventually(t, "it is withdrawn", core.offers())
	line.door.Deliver(&deskapi.Delivery{State: new(deskapi.State)})
	door.frozen.Unlock()
	eventually(t, "it is told", func() bool { return time.Duration(door.unheard.Load()) >= quietAfter })
}

func TestADoorThatTakesNothingLosesItsLinkAndHoldsNobodyUp(t *testing.T) {
	core := startCore(t, nil)
	door, line := startDoor(t, core), <-core.lines
	door.frozen.Lock()
	defer door.frozen.Unlock()
	delivery := deliveryOf(1 << 20)
	for range 1000 {
		line.door.Deliver(delivery)
		if backlog := line.door.Backlog(); backlog > maxBacklog+2<<20 {
			t.Fatalf("%d bytes wait", backlog)
		}
	}
	eventually(t, "the session is closed", line.closed.Load)
	eventually(t, "nobody waits for room on the dead link", func() bool { return line.door.Backlog() == 0 })
}

// Ending the link would drop all the door's clients, who would then send everything again.
func TestADoorThatKeepsToItsCreditOutlastsASlowCore(t *testing.T) {
	const granted = 3 * maxUnwritten
	core := startCore(t, nil)
	door, line := startDoor(t, core), <-core.lines
	g := core.config.Genesis
	tx, err := protocol.SignTx(g.Network(), keyOf(9), 1, protocol.Second, make([]byte, g.Params.MaxPayload))
	if err != nil {
		t.Fatal(err)
	}
	batch := &deskapi.Batch{Events: []deskapi.Event{{Kind: deskapi.Submit, Count: 100}}, Items: slices.Repeat([]deskapi.Item{{Body: protocol.Unit(tx)}}, 100)}
	handed := 0
	spendAll := func() {
		for ; uint64(handed*len(tx)) < door.credit.Load(); handed += len(batch.Items) {
			door.hand(batch)
		}
	}
	line.door.Deliver(&deskapi.Delivery{Credit: deskapi.Credit{Items: granted, Bytes: granted}})
	eventually(t, "the door has credit", func() bool { return door.credit.Load() > 0 })
	line.stalled.Lock()
	door.Pulse() // as an idle link may ask for at any moment
	spendAll()
	line.stalled.Unlock()
	eventually(t, "all the credit is spent and has arrived", func() bool {
		if door.Ended.Load() > 0 {
			t.Fatalf("the link has ended: %v", *door.cause.Load())
		}
		line.door.Deliver(new(deskapi.Delivery))
		spendAll()
		return line.items.Load()*int64(len(tx)) >= granted
	})
}

// slow delays what is written.
type slow struct{ net.Conn }

func (s slow) Write(b []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return s.Conn.Write(b)
}

func TestTheDeskIsToldHalfOfTheRoundTrip(t *testing.T) {
	core := startCore(t, nil)
	startDoor(t, core, func(c *DialerConfig) {
		c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return slow{conn}, err
		}
	})
	line := <-core.lines
	eventually(t, "the delay is about 10 ms", func() bool {
		line.door.Deliver(new(deskapi.Delivery))
		delay := time.Duration(line.delay.Load())
		if delay > 0 && delay < 10*time.Millisecond {
			t.Fatalf("the delay is put at %v", delay)
		}
		return delay > 0 && delay < 15*time.Millisecond
	})
}

func TestCallsPassAndStuckOnesHoldUpNothing(t *testing.T) {
	var stuck atomic.Int64
	core := startCore(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/endless" {
			fmt.Fprint(w, r.URL, r.Header.Get(deskapi.AddressHeader))
			return
		}
		stuck.Add(1)
		defer stuck.Add(-1)
		for err := error(nil); err == nil; {
			_, err = w.Write(make([]byte, 16<<10))
		}
	})
	door := startDoor(t, core)
	calls := door.Calls()
	defer calls.Close()
	ask := func() string {
		answer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/feed?from=3", nil)
		request.Header.Set(deskapi.AddressHeader, "7")
		request.Header.Set("Connection", deskapi.AddressHeader)
		calls.ServeHTTP(answer, request)
		return answer.Body.String()
	}
	eventually(t, "the door is linked", door.linked)
	ctx, hangUp := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer hangUp()
	stick := func(count, total int) {
		for range count {
			callers.Go(func() {
				calls.ServeHTTP(deaf{httptest.NewRecorder(), ctx.Done()}, httptest.NewRequestWithContext(ctx, http.MethodGet, "/endless", nil))
			})
		}
		eventually(t, "the calls are stuck", func() bool { return stuck.Load() == int64(total) })
	}
	stick(maxCalls-1, maxCalls-1)
	if answer := ask(); answer != "/v1/feed?from=37" {
		t.Errorf("beside stuck calls the answer is %q", answer)
	}
	stick(1, maxCalls)
	if answer := ask(); answer != "/v1/feed?from=37" {
		t.Errorf("when one address has all the places, another's answer is %q", answer)
	}
	eventually(t, "one stuck call has made room", func() bool { return stuck.Load() == maxCalls-1 })
	(<-core.lines).door.Deliver(deliveryOf(100))
	eventually(t, "a delivery has passed them", func() bool { return len(door.received()) == 1 })
	if core.stop(); stuck.Load() != 0 {
		t.Errorf("the core stopped with %d calls under way", stuck.Load())
	}
	eventually(t, "the door says that it is behind", func() bool { return strings.Contains(ask(), protocol.CodeBehind.String()) })
}

func TestCallsThatWaitAtTheCoreKeepNoOtherOut(t *testing.T) {
	var waiting atomic.Int64
	core := startCore(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/waits" {
			waiting.Add(1)
			<-r.Context().Done()
		}
		fmt.Fprint(w, "served")
	})
	door := startDoor(t, core)
	calls := door.Calls()
	defer calls.Close()
	ctx, hangUp := context.WithCancel(t.Context())
	ask := func(path string, address int) string {
		answer, request := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)
		request.Header.Set(deskapi.AddressHeader, fmt.Sprint(address))
		calls.ServeHTTP(answer, request)
		return answer.Body.String()
	}
	eventually(t, "the door is linked", door.linked)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer hangUp()
	ended := make(chan string, maxCalls)
	for address := range maxCalls {
		callers.Go(func() { ended <- ask("/waits", address) })
	}
	eventually(t, "all places are taken", func() bool { return waiting.Load() == maxCalls })
	if answer := ask("/health/serving", maxCalls); answer != "served" || len(ended) > 0 {
		t.Fatalf("a health check got %q, and ousted %d", answer, len(ended))
	}
	if answer := ask("/v1/clock", maxCalls); answer != "served" {
		t.Fatalf("a lookup got %q", answer)
	}
	if answer := <-ended; !strings.Contains(answer, `"limit"`) {
		t.Errorf("the call that made room got %q", answer)
	}
}

// deaf is a client that reads nothing.
type deaf struct {
	http.ResponseWriter
	gone <-chan struct{}
}

func (d deaf) Write([]byte) (int, error) {
	<-d.gone
	return 0, io.ErrClosedPipe
}

// BenchmarkLink reports the processor time of both ends together, the kernel's part included.
func BenchmarkLink(b *testing.B) {
	for _, frames := range []int{20, 130, 1000} {
		b.Run(fmt.Sprint(3*frames, " to a write"), func(b *testing.B) {
			core := startCore(b, nil)
			door, line, batch := startDoor(b, core), <-core.lines, batchOf(b, genesisOf(b, "test"), frames)
			eventually(b, "the door is linked", door.linked)
			used := func() float64 {
				var usage syscall.Rusage
				_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
				return float64(usage.Utime.Nano() + usage.Stime.Nano())
			}
			ballast := make([]byte, 512<<20) // as a core's heap would, it makes collections rare
			before := used()
			for b.Loop() {
				door.hand(batch)
				time.Sleep(pace(1))
			}
			b.ReportMetric((used()-before)/float64(line.items.Load()+int64(ballast[0])), "cpu-ns/tx")
		})
	}
}
