package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/client"
	"tidewater/internal/committeetest"
	"tidewater/protocol"
)

// Every operator serves the handover at its old address for a second, and then only at a new one.
// The client does nothing until then.
func TestAnIdleClientFindsOperatorsThatAllMoveAtOnce(t *testing.T) {
	f := newFakeNetwork(t, 5)
	f.order([]protocol.Tx{f.tx(t)})
	last := f.genesis.Latest()
	h := &protocol.Handover{Committee: last.Successor()}
	for seat := range h.Committee.Operators {
		h.Committee.Operators[seat].ClientURL = fmt.Sprint("http://moved.invalid:", 7000+seat)
	}
	f.mu.Lock()
	end := f.pages[0].Certificate.Result
	f.mu.Unlock()
	h.Certificate = committeetest.Certify(last, f.keys, protocol.Commit{Block: protocol.SeamHash(h.Block, &h.Committee), Result: end})

	synctest.Test(t, func(t *testing.T) {
		var handedOver atomic.Bool
		old, leave := context.WithCancel(t.Context())
		defer leave()
		c, err := client.Dial(t.Context(), client.Config{Genesis: f.genesis.Keeping(nil), Dial: func(_ context.Context, operator int, address string) (net.Conn, error) {
			site := old
			if strings.HasPrefix(address, "moved.") {
				site = t.Context()
			}
			if site.Err() != nil {
				return nil, errors.New("nobody listens there")
			}
			return f.pipe(site, operator, func() []*protocol.Handover {
				if handedOver.Load() {
					return []*protocol.Handover{h}
				}
				return nil
			}), nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Second) // for the operators to notice
		defer c.Close()
		time.Sleep(10 * time.Second)
		handedOver.Store(true)
		f.set(conduct{moved: 1}, 0, 1, 2, 3, 4)
		time.Sleep(time.Second)
		leave()
		synctest.Wait()
		if err := readTo(t, c, 1, time.Minute); err != nil {
			t.Error("it read nothing in the minute after the move:", err)
		}
	})
}

// The operators moved away and back, and nothing listens where they were in between.
func TestANewClientIsNotStrandedAtTheAddressesOfAPastEpoch(t *testing.T) {
	learn := func(t *testing.T, c *client.Client) error { return c.LearnCommittees(t.Context()) }
	read := func(t *testing.T, c *client.Client) error { return readTo(t, c, 1, time.Minute) }
	for name, story := range map[string]struct {
		told     uint64        // the epoch of the Moved frames
		withheld time.Duration // for which the second handover is not given
		dial     time.Duration // that it takes to reach all but operator 0
		then     func(*testing.T, *client.Client) error
	}{
		"it is told of the moves": {2, 0, 0, func(t *testing.T, c *client.Client) error { return c.Wait(t.Context()) }},
		"it asks for them":        {0, 0, 0, learn},
		"it got only the first":   {2, 2 * time.Second, 0, read},
		"it was still dialling":   {2, 2 * time.Second, 100 * time.Millisecond, read},
		"it has nothing to do": {2, 2 * time.Second, 0, func(t *testing.T, c *client.Client) error {
			time.Sleep(20 * time.Second)
			return c.Wait(t.Context())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			handovers := f.awayAndBack(t)
			f.set(conduct{moved: story.told}, 0, 1, 2, 3, 4)

			synctest.Test(t, func(t *testing.T) {
				g, began := f.genesis.Keeping(nil), time.Now()
				c, err := client.New(client.Config{Genesis: g, Dial: func(_ context.Context, operator int, address string) (net.Conn, error) {
					if strings.HasPrefix(address, "moved.") {
						return nil, errors.New("nobody listens there")
					}
					if operator > 0 {
						time.Sleep(story.dial)
					}
					return f.pipe(t.Context(), operator, func() []*protocol.Handover {
						if time.Since(began) < story.withheld {
							return handovers[:1]
						}
						return handovers
					}), nil
				}})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { c.Close(); time.Sleep(time.Second) })
				time.Sleep(time.Second)
				if err := story.then(t, c); err != nil || g.Latest().Epoch != 2 {
					t.Errorf("it came to epoch %d: %v", g.Latest().Epoch, err)
				}
			})
		})
	}
}

// Operator 0 is near, and its handover arrives while the others are still being dialled.
func TestDialFollowsOperatorsThatMoveMeanwhile(t *testing.T) {
	for name, story := range map[string]struct {
		moves int
		live  string
	}{
		"they are at the new addresses":                {1, "moved."},
		"they are back, which the near one keeps back": {2, "127."},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			handovers := f.awayAndBack(t)[:story.moves]
			f.set(conduct{moved: uint64(story.moves)}, 0, 1, 2, 3, 4)
			synctest.Test(t, func(t *testing.T) {
				c, err := client.Dial(t.Context(), client.Config{Genesis: f.genesis.Keeping(nil), Dial: func(_ context.Context, operator int, address string) (net.Conn, error) {
					if operator == 0 && strings.HasPrefix(address, "127.") {
						return f.pipe(t.Context(), 0, func() []*protocol.Handover { return handovers[:1] }), nil
					}
					if time.Sleep(100 * time.Millisecond); !strings.HasPrefix(address, story.live) {
						return nil, errors.New("nobody listens there")
					}
					return f.pipe(t.Context(), operator, func() []*protocol.Handover { return handovers }), nil
				}})
				if t.Cleanup(func() { time.Sleep(time.Second) }); err != nil {
					t.Fatal(err)
				}
				c.Close()
			})
		})
	}
}

// awayAndBack returns the handovers by which every operator moves to another address, and then returns.
func (f *fakeNetwork) awayAndBack(t *testing.T) []*protocol.Handover {
	f.order([]protocol.Tx{f.tx(t)})
	whole, away := f.genesis.Keeping(nil), f.genesis.Successor()
	for seat := range away.Operators {
		away.Operators[seat].ClientURL = fmt.Sprint("http://moved.invalid:", 7000+seat)
	}
	f.mu.Lock()
	end := f.pages[0].Certificate.Result
	f.mu.Unlock()
	committeetest.HandOver(t, whole, f.keys, away, end)
	back := whole.Latest().Successor()
	copy(back.Operators, f.genesis.Operators)
	end.Height++
	committeetest.HandOver(t, whole, f.keys, back, end)
	return whole.Handovers()
}

// pipe connects to an operator that serves its stream and some handovers, until site ends.
func (f *fakeNetwork) pipe(site context.Context, operator int, handovers func() []*protocol.Handover) net.Conn {
	near, far := net.Pipe()
	context.AfterFunc(site, func() { _ = far.Close() })
	server := http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == protocol.StreamPath {
			f.stream(site, operator, w, r)
			return
		}
		if r.URL.Path == protocol.CertificatePath {
			f.certificate(operator, w)
			return
		}
		for _, h := range handovers() {
			if r.URL.Path == fmt.Sprint(protocol.CommitteesPath, "/", h.Committee.Epoch) {
				_ = json.NewEncoder(w).Encode(h)
				return
			}
		}
		w.WriteHeader(http.StatusNotFound)
		_ = json.NewEncoder(w).Encode(map[string]any{"error": protocol.CodeNotFound.Err()})
	})}
	_ = server.Serve(&loneListener{far})
	return near
}

func TestOneHungOperatorDoesNotHoldUpAChange(t *testing.T) {
	f := newFakeNetwork(t, 5)
	synctest.Test(t, func(t *testing.T) {
		c, err := client.New(client.Config{Genesis: f.genesis, Dial: func(_ context.Context, operator int, _ string) (net.Conn, error) {
			near, far := net.Pipe()
			context.AfterFunc(t.Context(), func() { _ = far.Close() })
			server := http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if operator == 0 {
					<-t.Context().Done()
				}
				_, _ = w.Write([]byte("{}"))
			})}
			_ = server.Serve(&loneListener{far})
			return near, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close(); time.Sleep(time.Second) })
		began := time.Now()
		if err := c.SubmitChange(t.Context(), &protocol.Change{Committee: f.genesis.Successor()}); err != nil || time.Since(began) > time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}
