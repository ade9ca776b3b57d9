package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// route is a reader's way to one operator, on simulated time.
type route struct {
	handshake time.Duration // of the standing connection
	later     time.Duration // of each one after that
	perByte   time.Duration
}

type pacedConn struct {
	net.Conn
	perByte time.Duration
}

func (c pacedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 4096)])
	time.Sleep(time.Duration(n) * c.perByte)
	return n, err
}

// loneListener accepts one connection.
type loneListener struct{ net.Conn }

func (l *loneListener) Accept() (conn net.Conn, err error) {
	if conn, l.Conn = l.Conn, nil; conn == nil {
		err = net.ErrClosed
	}
	return conn, err
}
func (*loneListener) Close() error   { return nil }
func (*loneListener) Addr() net.Addr { return &net.TCPAddr{} }

// simulate runs body with a client that reaches f through pipes. Routes that are not given take 10 ms to open.
func (f *fakeNetwork) simulate(t *testing.T, routes map[int]route, body func(*testing.T, *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		var dialled sync.Map
		ctx, cancel := context.WithCancel(t.Context())
		c, err := client.New(client.Config{Genesis: f.genesis, Dial: func(_ context.Context, operator int, _ string) (net.Conn, error) {
			r, given := routes[operator]
			if !given {
				r = route{handshake: 10 * time.Millisecond, later: 10 * time.Millisecond}
			}
			if _, again := dialled.LoadOrStore(operator, true); again {
				r.handshake = r.later
			}
			near, far := net.Pipe()
			server := http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				time.Sleep(r.handshake)
				f.stream(ctx, operator, w, request)
			})}
			_ = server.Serve(&loneListener{far})
			return pacedConn{near, r.perByte}, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer func() {
			c.Close()
			cancel()
			time.Sleep(time.Hour) // for the handshakes that are held up
		}()
		body(t, c)
	})
}

// readTo follows from position 0 until it has size positions, or has taken too long.
func readTo(t *testing.T, c *client.Client, size uint64, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	err := c.Follow(ctx, 0, func(page *protocol.Proven) error {
		if page.End() >= size {
			return errDone
		}
		return nil
	})
	if errors.Is(err, errDone) {
		return nil
	}
	return err
}

func TestFollowGetsThroughASlowLine(t *testing.T) {
	f := newFakeNetwork(t, 5)
	for page := range slices.Chunk(f.sign(t, 120, 4096, time.Minute), 60) {
		f.order(page)
	}
	routes := map[int]route{}
	for i := range 5 {
		routes[i] = route{perByte: time.Second / 16_000} // a page takes 16 s
	}
	f.simulate(t, routes, func(t *testing.T, c *client.Client) {
		if err := readTo(t, c, 120, 90*time.Second); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFollowDoesNotWaitForAPausedOperator(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.order([]protocol.Tx{f.tx(t)})
	f.simulate(t, map[int]route{0: {later: time.Minute}}, func(t *testing.T, c *client.Client) {
		time.Sleep(time.Second)
		if err := readTo(t, c, 1, time.Second); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAnOperatorDoesNotChooseHowLongItIsWaitedFor(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.order([]protocol.Tx{f.tx(t)})
	f.set(conduct{starting: true}) // so that the liar is asked first
	f.set(conduct{withhold: true}, 0)
	f.simulate(t, map[int]route{0: {handshake: 4 * time.Second}}, func(t *testing.T, c *client.Client) {
		time.Sleep(5 * time.Second)
		if err := readTo(t, c, 1, time.Second); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFollowLeavesAnOperatorThatGainsSlowly(t *testing.T) {
	f := newFakeNetwork(t, 5)
	txs := f.sign(t, 400, 8, time.Minute)
	synctest.Test(t, func(*testing.T) { // a thin history, on which any drip gains
		for _, tx := range txs {
			f.order([]protocol.Tx{tx})
			time.Sleep(time.Minute)
		}
	})
	f.mu.Lock()
	f.firstFeed = &conduct{drip: true}
	f.mu.Unlock()
	f.simulate(t, nil, func(t *testing.T, c *client.Client) {
		if err := readTo(t, c, 400, 15*time.Second); err != nil {
			t.Fatal(err)
		}
	})
}

func TestPrunedIsNotTheVerdictOfWhoeverAnswersFirst(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.order([]protocol.Tx{f.tx(t)})
	f.set(conduct{pruned: true}, 0)
	far := route{handshake: time.Second}
	f.simulate(t, map[int]route{1: far, 2: far, 3: far, 4: far}, func(t *testing.T, c *client.Client) {
		if err := readTo(t, c, 1, time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFollowWaitsAWhileForTheOneThatHasNotPruned(t *testing.T) {
	for name, story := range map[string]struct {
		during, after conduct
		want          protocol.Code
	}{
		"restarts":  {conduct{down: true}, conduct{}, 0},
		"is dead":   {conduct{down: true}, conduct{down: true}, protocol.CodePruned},
		"withholds": {conduct{withhold: true}, conduct{withhold: true}, protocol.CodePruned},
	} {
		f := newFakeNetwork(t, 5)
		f.order([]protocol.Tx{f.tx(t)})
		f.set(conduct{pruned: true})
		f.set(story.during, 4)
		f.simulate(t, nil, func(t *testing.T, c *client.Client) {
			time.AfterFunc(10*time.Second, func() { f.set(story.after, 4) })
			if err := readTo(t, c, 1, time.Minute); protocol.CodeOf(err) != story.want || story.want == 0 && err != nil {
				t.Errorf("it %s: %v", name, err)
			}
		})
	}
}

func TestASlowLookupProbesItsDoor(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.simulate(t, map[int]route{0: {later: time.Minute}}, func(t *testing.T, c *client.Client) {
		time.Sleep(time.Second)
		f.set(conduct{frozen: true}, 0)
		_, _ = c.Receipt(t.Context(), protocol.ID{1})
		if c.Status()[0].Err == nil {
			t.Fatal("it is still at the door that hangs")
		}
	})
}

func TestASlowSpellLeavesNoLongWaitForAnOperatorThatWithholds(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.order(f.sign(t, 60, 4096, time.Minute))
	next := f.sign(t, 1, 8, time.Minute)
	routes := map[int]route{}
	for i := range 5 {
		routes[i] = route{perByte: time.Second / 4_000} // a page takes a minute
	}
	f.simulate(t, routes, func(t *testing.T, c *client.Client) {
		var current time.Time
		err := c.Follow(t.Context(), 0, func(page *protocol.Proven) error {
			if page.End() > 60 {
				return errDone
			}
			current = time.Now()
			f.mu.Lock()
			f.conduct[f.feeder].withhold = true
			f.mu.Unlock()
			f.order(next)
			return nil
		})
		if waited := time.Since(current); !errors.Is(err, errDone) || waited > 15*time.Second {
			t.Errorf("the next position came after %v: %v", waited, err)
		}
	})
}
