package door

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/socket"
	"tidewater/internal/net/budget"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

var errManyCalls = protocol.Errorf(protocol.CodeLimit, "this address asks for more than its share of a busy node")

func (d *Door) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+protocol.StreamPath, d.serveStream)
	mux.HandleFunc("POST "+transactionsPath, d.serveSubmission)
	mux.HandleFunc("POST "+bundlesPath, d.serveSubmission)
	mux.Handle("GET /v1/doors", answer.Call(d.getDoors))
	mux.Handle("/health/live", answer.Call(func(*http.Request) (any, error) { return map[string]bool{"live": true}, nil }))
	mux.HandleFunc("/", d.passToDesk)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Every answer is public, and nothing rests on cookies.
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "Retry-After, Tidewater-Fairness")
		if !d.calls.TryRLock() {
			answer.Error(w, errStopping)
			return
		}
		defer d.calls.RUnlock()
		switch badQuery := checkQuery(r); {
		case isPreflight(r):
			w.Header().Set("Access-Control-Allow-Methods", "GET, POST")
			w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+protocol.PassHeader)
			w.Header().Set("Access-Control-Max-Age", "86400")
			w.WriteHeader(http.StatusNoContent)
		case isRead(r) && !d.meters.call(d.meters.key(budget.AddressOf(r)), d.config.Now(), frameCost):
			answer.Error(w, errManyCalls)
		case badQuery != nil:
			answer.Error(w, badQuery)
		default:
			mux.ServeHTTP(w, r)
		}
	})
}

// isPreflight reports whether a request only asks which calls are allowed. Balancers probe with
// OPTIONS too, but without a browser's header, and must get the path's own answer.
func isPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && (r.Header.Get("Access-Control-Request-Method") != "" || strings.HasPrefix(r.URL.Path, "/v1/"))
}

// isRead reports whether a call is charged to its address. Trading and health checks are not.
func isRead(r *http.Request) bool {
	return r.URL.Path != protocol.StreamPath && r.URL.Path != transactionsPath && r.URL.Path != bundlesPath && !strings.HasPrefix(r.URL.Path, "/health/")
}

// setAddress sets what deskapi.AddressOf gives.
func (d *Door) setAddress(r *http.Request) {
	r.Header.Set(deskapi.AddressHeader, strconv.FormatUint(uint64(d.meters.key(budget.AddressOf(r))), 10))
}

// awaitDesk holds a new stream back while the door is cut off, so that its client finds another
// door quicker. It reports whether the door has a desk that speaks.
func (d *Door) awaitDesk(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, deskPatience)
	defer cancel()
	for session := d.live(); session != nil; session = d.live() {
		if !session.state.Load().cutOff(d.config.Now()) {
			return true
		}
		if !wait.Sleep(ctx, admit.Interval) {
			break
		}
	}
	return false
}

func (d *Door) passToDesk(w http.ResponseWriter, r *http.Request) {
	if d.live() == nil {
		answer.Error(w, errNoDesk)
		return
	}
	d.setAddress(r)
	r.Header.Set(deskapi.StreamsHeader, strconv.FormatInt(d.open.Load(), 10))
	r.Header.Set(deskapi.UnchunkedHeader, strconv.FormatBool(!r.ProtoAtLeast(1, 1)))
	d.config.Calls.ServeHTTP(w, r)
}

// getDoors never echoes the request's host, which behind a proxy may be the backend's address.
func (d *Door) getDoors(*http.Request) (any, error) {
	session := d.live()
	if session == nil {
		return nil, errNoDesk
	}
	doors := append([]string{}, session.state.Load().doors...)
	if len(doors) == 0 && d.config.URL != nil {
		doors = append(doors, strings.TrimSuffix(d.config.URL(), "/"))
	}
	return map[string][]string{"doors": doors}, nil
}

func (d *Door) serveStream(w http.ResponseWriter, r *http.Request) {
	quiet, options := streamOptions(r.URL.Query())
	inDebt, err := d.awaitTurn(r, openCost)
	if err != nil {
		answer.Error(w, err)
		return
	}
	if !d.awaitDesk(r.Context()) {
		answer.Error(w, errNoDesk)
		return
	}
	if !quiet && d.loud.Load() >= maxLoud {
		answer.Error(w, protocol.Errorf(protocol.CodeLimit, "this door has its limit of %d streams that are not quiet", maxLoud))
		return
	}
	err = d.sockets.Upgrade(w, r, func(c *socket.Conn) socket.Handler {
		if s := d.Open(c, c.Addr(), c.Loop()%(len(d.trays)-1), quiet); s != nil {
			if s.SetOptions(options); inDebt {
				d.meters.distrust(s, s.opened)
			}
			return s
		}
		return closing{}
	})
	if errors.Is(err, socket.ErrFull) {
		answer.Error(w, protocol.Errorf(protocol.CodeLimit, "this door has its limit of %d streams", d.sockets.Stats().MaxStreams))
	}
}

// closing handles a stream whose session ended as it opened.
type closing struct{}

func (closing) Message([]byte, time.Time) {}
func (closing) Refused(error)             {}
func (closing) Drained()                  {}
func (closing) Wasted(int) bool           { return true }
func (closing) Closed(error)              {}
