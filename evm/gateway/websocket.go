package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/internal/wait"
)

// socketPatience is the time between pings, and how long a wallet may take over one ping or answer.
const socketPatience = 30 * time.Second

// frameBytes cuts up long answers. A ping or pong can pass only between frames, and waits no more than 5 s.
const frameBytes = 64 << 10

// socket is one wallet's WebSocket.
type socket struct {
	conn      *websocket.Conn
	drop      context.CancelFunc
	answering sync.Mutex // so that each answer's time runs from its turn
}

// send drops a wallet that does not take a message in time.
func (s *socket) send(ctx context.Context, message []byte) {
	s.answering.Lock()
	defer s.answering.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), socketPatience) // a write that is cancelled closes the socket
	defer cancel()
	if s.write(ctx, message) != nil {
		s.drop()
	}
}

func (s *socket) write(ctx context.Context, message []byte) error {
	if len(message) <= frameBytes {
		return s.conn.Write(ctx, websocket.MessageText, message)
	}
	w, err := s.conn.Writer(ctx, websocket.MessageText)
	if err != nil {
		return err
	}
	for frame := range slices.Chunk(message, frameBytes) {
		if _, err := w.Write(frame); err != nil {
			return err
		}
	}
	return w.Close()
}

// keepPinging drops a wallet that owes a pong for too long. A ping that an answer kept from being written is no fault.
func (s *socket) keepPinging(ctx context.Context) {
	for wait.Sleep(ctx, socketPatience) {
		limited, cancel := context.WithTimeout(ctx, socketPatience)
		if err := s.conn.Ping(limited); err != nil && (limited.Err() != nil || !errors.Is(err, context.DeadlineExceeded)) {
			s.drop()
		}
		cancel()
	}
}

func (s *socket) refuse(why error) {
	_ = s.conn.Close(websocket.StatusTryAgainLater, why.Error()) // it may be closed already
}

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
	s := &socket{conn: conn, drop: cancel}
	go s.keepPinging(ctx)
	subscribed := &subscriptions{view: g.view, socket: s, ends: map[rpc.ID]context.CancelFunc{}}
	head := upgrade.WithContext(context.WithValue(ctx, http.ServerContextKey, nil)) // or go-ethereum would end each call at the server's WriteTimeout
	head.Method, head.Header = http.MethodPost, http.Header{"Content-Type": {"application/json"}}
	for {
		_, message, err := conn.Reader(ctx)
		if err != nil {
			return
		}
		r, err := g.readRequest(ctx, message)
		if err != nil {
			s.refuse(err)
			return
		}
		go func() {
			defer r.release()
			if subscribed.serve(ctx, r) {
				return
			}
			if answer, err := r.run(server, head); err != nil {
				s.refuse(err)
			} else if answer.Len() > 0 {
				s.send(ctx, answer.Bytes())
			}
		}()
	}
}
