package link

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const ms = time.Millisecond

func parse(t *testing.T, extra string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte(`{"name":"x","seed":1,"operators":5,"accounts":1,"payload_bytes":[[8,1]],
		"phases":[{"seconds":100,"tx_per_s":1}],"sites":{"a":2,"b":3},"rtt_ms":{"a-a":2,"a-b":60}` + extra + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestJitterAndLossApplyOnlyBetweenSites(t *testing.T) {
	w, random := parse(t, `,"jitter_ms":10,"loss_percent":1`), rand.New(rand.NewPCG(1, 2))
	near, far := newRoute(w, end{0, client}, end{0, 1}), newRoute(w, end{0, client}, end{1, 2})
	const tries = 100_000
	lost, jitter := 0, time.Duration(0)
	for range tries {
		if got := near.arrival(0, 2*packetBytes, random); got != ms {
			t.Fatalf("within a site: %v", got)
		}
		switch got := far.arrival(0, 2*packetBytes, random); {
		case got >= 90*ms:
			lost++
		case got < 30*ms || got > 35*ms:
			t.Fatalf("between sites: %v", got)
		default:
			jitter += got - 30*ms
		}
	}
	if mean := jitter / time.Duration(tries-lost); math.Abs(float64(lost)/tries-0.0199) > 0.002 || (mean-2500*time.Microsecond).Abs() > ms/10 {
		t.Fatalf("lost %d of %d writes of two packets; mean jitter %v", lost, tries, mean)
	}
}

func TestPartitionsAndEventsHoldOnlyTheirLinks(t *testing.T) {
	w := parse(t, `,"network_events":[{"at_s":50,"for_s":1,"sites":["a"],"add_rtt_ms":40}],"faults":[
		{"kind":"partition","at_s":10,"for_s":10,"operators":[0],"others":[2,3],"one_way":true},
		{"kind":"partition","at_s":30,"for_s":10,"operators":[0]}]`)
	for _, c := range []struct {
		from, to   end
		sent, want time.Duration
	}{
		{end{0, 0}, end{1, 2}, 15_000, 20_030},
		{end{1, 2}, end{0, 0}, 15_000, 15_030},
		{end{0, 0}, end{1, 4}, 15_000, 15_030},
		{end{1, 4}, end{0, 0}, 35_000, 40_030},
		{end{0, 0}, end{1, client}, 35_000, 35_030},
		{end{1, client}, end{0, 0}, 50_500, 50_550},
		{end{0, 1}, end{0, 0}, 50_500, 50_501},
	} {
		r := newRoute(w, c.from, c.to)
		if got := r.arrival(c.sent*ms, 1, rand.New(rand.NewPCG(1, 2))); got != c.want*ms {
			t.Errorf("%v to %v at %d ms: %v", c.from, c.to, c.sent, got)
		}
	}
}

// connect returns both ends of a link from a client at site b to operator 0, at site a.
func connect(t *testing.T) (n *Network, dialled *Conn, accepted net.Conn) {
	t.Helper()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	addresses := make([]scene.Address, 5)
	for i := range addresses {
		addresses[i] = scene.Address{Host: "127.0.0.1", Port: inner.Addr().(*net.TCPAddr).Port - 1 + i}
	}
	s, err := scene.New(parse(t, `,"jitter_ms":20`), addresses, true)
	if err != nil {
		t.Fatal(err)
	}
	s.Clock.SetStart(time.Now())
	n = NewNetwork(s, 1)
	t.Cleanup(n.Close)
	if dialled, err = n.Dial(t.Context(), 1, 0); err != nil {
		t.Fatal(err)
	}
	if accepted, err = n.Listener(inner, 0).Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		dialled.Close()
		accepted.Close()
	})
	return n, dialled, accepted
}

func TestBytesAreNeverEarlyEitherWay(t *testing.T) {
	n, dialled, accepted := connect(t)
	var handed Moment
	for _, ends := range [][2]net.Conn{{dialled, accepted}, {accepted, dialled}} {
		sent := n.scene.Clock.Now()
		if _, err := ends[0].Write([]byte("x")); err != nil {
			t.Fatal(err)
		}
		dialled.Mark(&handed)
		if _, err := ends[1].Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		arrived := n.scene.Clock.Now()
		if arrived-sent < 30*ms {
			t.Fatalf("crossed in %v", arrived-sent)
		}
		dialled.Mark(new(Moment)) // waits for the pacer to finish its pass
		if at, ok := handed.Get(); !ok || at > arrived || ends[0] == dialled && at < sent+30*ms {
			t.Fatalf("sent at %v, handed over at %v, read at %v", sent, at, arrived)
		}
	}
	if n.BytesIn() != 1 { // the other end's is the door's to count
		t.Fatalf("counted %d bytes", n.BytesIn())
	}
}

func TestEverythingWrittenBeforeCloseArrivesInOrder(t *testing.T) {
	_, dialled, accepted := connect(t)
	want := make([]byte, 3*maxInFlight)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	go func() {
		defer dialled.Close()
		random := rand.New(rand.NewPCG(3, 4))
		for rest := want; len(rest) > 0; {
			n, err := dialled.Write(rest[:min(len(rest), 1+random.IntN(100_000))])
			if rest = rest[n:]; err != nil {
				return
			}
		}
	}()
	if got, err := io.ReadAll(accepted); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d of %d bytes: %v", len(got), len(want), err)
	}
}

func TestAReaderThatTakesNothingBlocksTheWriter(t *testing.T) {
	_, dialled, _ := connect(t)
	if err := dialled.SetWriteDeadline(time.Now().Add(500 * ms)); err != nil {
		t.Fatal(err)
	}
	written, chunk := 0, make([]byte, 64<<10)
	for {
		n, err := dialled.Write(chunk)
		if written += n; errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if err != nil || written > 8*maxInFlight {
			t.Fatalf("after %d bytes: %v", written, err)
		}
	}
	if err := dialled.SetWriteDeadline(time.Time{}); err != nil {
		t.Fatal(err)
	}
	failures := make(chan error)
	for _, call := range []func([]byte) (int, error){dialled.Read, dialled.Write} {
		go func() {
			var err error
			for err == nil {
				_, err = call(make([]byte, 1024))
			}
			failures <- err
		}()
	}
	dialled.Close()
	for range 2 {
		if err := <-failures; !errors.Is(err, net.ErrClosed) {
			t.Fatalf("after Close: %v", err)
		}
	}
}

func TestAConnectionThatNeedsNoDelayReachesTheDoorBare(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	dialled, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	accepted, err := NewNetwork(&scene.Scene{Workload: parse(t, "")}, 0).Listener(inner, 0).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if _, bare := accepted.(*net.TCPConn); !bare {
		t.Errorf("with no shaping, the door gets a %T", accepted)
	}
	if !inCrowd(&net.TCPAddr{IP: net.IPv4(127, 1, 0, 0)}) || inCrowd(dialled.LocalAddr()) || inCrowd(&net.TCPAddr{IP: net.IPv6loopback}) {
		t.Error("a crowd's address is not told from the others")
	}
}

func TestEachClientHasADetourOfItsOwnToEachOperator(t *testing.T) {
	w := parse(t, `,"detour_ms":20`)
	orders, sum := map[bool]int{}, time.Duration(0)
	for client := range 1000 {
		first, second := Detour(w, client, 0), Detour(w, client, 1)
		if first < 0 || first > 10*ms || first != Detour(w, client, 0) {
			t.Fatalf("client %d has a detour of %v", client, first)
		}
		orders[first < second]++
		sum += first
	}
	if min(orders[true], orders[false]) < 450 || (sum/1000-5*ms).Abs() > ms/2 || Detour(parse(t, ""), 1, 1) != 0 {
		t.Errorf("the mean is %v, and the first operator is the nearer %d times", sum/1000, orders[true])
	}
}
