package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
)

func from(ctx context.Context, address string) context.Context {
	return context.WithValue(ctx, sourceKey{}, netip.MustParseAddr(address))
}

func (r *rig) postFrom(address, method, params string) *httptest.ResponseRecorder {
	body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params)
	request, answer := httptest.NewRequestWithContext(r.t.Context(), http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	request.RemoteAddr = address + ":1"
	must(r.Handler()).ServeHTTP(answer, request)
	return answer
}

// crowd takes all the room that an address can get.
func (r *rig) crowd(address string) {
	for err := error(nil); err == nil; {
		_, err = r.callers.claim(from(r.t.Context(), address), baseBytes)
	}
}

func TestOneCallersSlowCallsLetAnothersThrough(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		for r.simulating.TryAcquire(1) {
			continue
		}
		var group sync.WaitGroup
		defer group.Wait()
		for range 100 {
			group.Go(func() { r.postFrom("192.0.2.1", "eth_call", "{}") })
		}
		synctest.Wait()
		if waiting := len(r.callers.bySource[netip.MustParseAddr("192.0.2.1")].simulations); waiting != turnsOfCaller {
			t.Errorf("%d of one caller's calls wait for the EVM", waiting)
		}
		began := time.Now()
		for _, address := range []string{"192.0.2.1", "192.0.2.2"} {
			if answer := r.postFrom(address, "eth_chainId", ""); answer.Code != http.StatusOK || time.Since(began) > 0 {
				t.Errorf("%s got %v after %v", address, answer, time.Since(began))
			}
		}
	})
}

func TestACallerWithNoRoomLeftShutsNobodyElseOut(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		r.crowd("192.0.2.1")
		before, raw := r.callers.bytes, fmt.Sprintf(`"0x%x"`, must(r.transfer(alice, 0).MarshalBinary()))
		if answer := r.postFrom("192.0.2.1", "eth_sendRawTransaction", raw); answer.Code != http.StatusTooManyRequests || len(r.sent) > 0 {
			t.Fatalf("the crowd got %v", answer)
		}
		if answer := r.postFrom("192.0.2.2", "eth_sendRawTransaction", raw); len(r.sent) != 1 || r.callers.bytes <= before {
			t.Fatalf("another caller got %v, or is not charged for what is pending", answer)
		}
		if r.end(r.find((<-r.sent).tx.Hash()), nil); r.callers.bytes != before || len(r.callers.bySource) != 1 {
			t.Fatal("a caller with nothing under way is still charged")
		}
	})
}

func TestAWebSocketHasTheSameLimits(t *testing.T) {
	r := newRig(t)
	server := httptest.NewServer(must(r.Handler()))
	defer server.Close()
	conn, _, err := websocket.Dial(t.Context(), server.URL, nil) //nolint:bodyclose // Dial closes it
	defer must(conn, err).CloseNow()                             //nolint:errcheck // the gateway has closed it
	ask := func() (string, error) {
		sendErr := conn.Write(t.Context(), websocket.MessageText, []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}`))
		_, answer, err := conn.Read(t.Context())
		return string(answer), errors.Join(sendErr, err)
	}
	if answer := must(ask()); !strings.Contains(answer, `"0x7"`) {
		t.Fatal(answer)
	}
	r.callers.mu.Lock()
	r.callers.bytes += roomBytes
	r.callers.mu.Unlock()
	_, err = ask()
	r.wantError(err, errNoRoom.Error())
}

func TestOneCallersFiltersPushOutOnlyItsOwn(t *testing.T) {
	api := newLogAPI(newRig(t).view)
	kept := must(api.NewFilter(from(t.Context(), "192.0.2.2"), logFilter{}))
	for range maxWatches + 1 {
		must(api.NewFilter(from(t.Context(), "192.0.2.1"), logFilter{}))
	}
	if _, err := api.GetFilterChanges(t.Context(), kept); err != nil || api.watches.Len() != maxWatches {
		t.Fatalf("of %d filters, a bystander's gives %v", api.watches.Len(), err)
	}
}
