package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/wait"
)

// socketPatience is the time between pings, and how long a wallet may take over one ping or answer.
const socketPatience = 30 * time.Second

// serveSocket runs each message as an HTTP request of its own, so that both have the same limits.
func (g *Gateway) serveSocket(server http.Handler, w http.ResponseWriter, upgrade *http.Request) {
	conn, err := websocket.Accept(w, upgrade, &websocket.AcceptOptions{InsecureSkipVerify: true}) // of the origin
	if err != nil {
		return // Accept has answered
	}
	defer conn.CloseNow() //nolint:errcheck // it may be closed already
	conn.SetReadLimit(maxRequestBytes)
	ctx, cancel := context.WithCancel(upgrade.Context())
	defer cancel()
	var answering sync.Mutex // so that each answer's time runs from its turn
	write := func(do func(context.Context) error) {
		limited, done := context.WithTimeout(ctx, socketPatience)
		defer done()
		if do(limited) != nil {
			cancel()
		}
	}
	go func() {
		for wait.Sleep(ctx, socketPatience) {
			write(conn.Ping)
		}
	}()
	refuse := func(why error) { _ = conn.Close(websocket.StatusTryAgainLater, why.Error()) } // it may be closed already
	head := upgrade.WithContext(ctx)
	head.Method, head.Header = http.MethodPost, http.Header{"Content-Type": {"application/json"}}
	for {
		_, message, err := conn.Reader(ctx)
		if err != nil {
			return
		}
		r, err := g.readRequest(ctx, message)
		if err != nil {
			refuse(err)
			return
		}
		go func() {
			defer r.release()
			if answer, err := r.run(server, head); err != nil {
				refuse(err)
			} else if answer.Len() > 0 {
				answering.Lock()
				defer answering.Unlock()
				write(func(ctx context.Context) error { return conn.Write(ctx, websocket.MessageText, answer.Bytes()) })
			}
		}()
	}
}
