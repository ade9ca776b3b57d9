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
			near, far := net.Pipe()
			context.AfterFunc(site, func() { _ = far.Close() })
			server := http.Server{ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == protocol.StreamPath:
					f.stream(site, operator, w, r)
				case r.URL.Path == protocol.CommitteesPath+"/1" && handedOver.Load():
					_ = json.NewEncoder(w).Encode(h)
				default:
					w.WriteHeader(http.StatusNotFound)
					_ = json.NewEncoder(w).Encode(map[string]any{"error": protocol.CodeNotFound.Err()})
				}
			})}
			_ = server.Serve(&loneListener{far})
			return near, nil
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
