package executor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"

	"tidewater/protocol"
)

const (
	maxStreams = 10_000
	// heartbeat is the longest that a stream stays silent, and writePatience how long a reader may leave a message untaken.
	heartbeat, writePatience = 5 * time.Second, 10 * time.Second
)

// StatusGone closes a stream whose next events are older than [Config.KeepBytes] allows. The reason ends with the oldest number that is kept.
const StatusGone = 4410

// ServeHTTP streams one owner's events over a WebSocket, as [Message]s. The query has "owner", an account in hex or a wallet's address,
// and optionally "from", the last Next that the reader got. Without it, the stream has only new events. Anybody may read any owner.
// The executor queues nothing for a reader, so one may be far behind. It is cut off if it takes no message for 10 s.
func (x *Executor) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	owner, err := parseOwner(query.Get("owner"))
	if err != nil {
		http.Error(w, "owner must be an account of 64 hex digits, or a wallet's address with its 0x", http.StatusBadRequest)
		return
	}
	var from *uint64
	if query.Has("from") {
		number, err := strconv.ParseUint(query.Get("from"), 10, 64)
		if from = &number; err != nil {
			http.Error(w, "from must be an event's number", http.StatusBadRequest)
			return
		}
	}
	r := x.mail.join(tagOf(owner), from)
	if r == nil {
		http.Error(w, "the venue is not running, or has 10,000 streams", http.StatusServiceUnavailable)
		return
	}
	defer x.mail.leave(r)
	socket, err := websocket.Accept(w, request, &websocket.AcceptOptions{InsecureSkipVerify: true}) // any page may read what is public
	if err != nil {
		return // Accept has answered
	}
	defer socket.CloseNow() //nolint:errcheck // nothing is left to send
	ctx, stop := context.WithCancel(socket.CloseRead(request.Context()))
	defer stop()
	defer context.AfterFunc(x.mail.running, stop)()
	if err := x.stream(ctx, socket, r); err != nil && ctx.Err() == nil {
		_ = socket.Close(x.explain(err)) // the reader may have gone
	}
}

// explain says why a stream ends.
func (x *Executor) explain(err error) (websocket.StatusCode, string) {
	if errors.Is(err, errGone) {
		var first uint64
		if _, first, err = x.mail.oldest(); err == nil {
			return StatusGone, fmt.Sprint("this copy keeps events only from ", first)
		}
	}
	slog.Error("a stream of events failed", "file", x.path(mailFile), "error", err)
	return websocket.StatusInternalError, "this copy cannot read those events: ask another"
}

// parseOwner reads an account, or the address of a wallet that owns one.
func parseOwner(text string) (owner protocol.PublicKey, err error) {
	if address, ok := strings.CutPrefix(text, "0x"); ok && len(address) == 40 {
		text = address + strings.Repeat("0", 24)
	}
	err = owner.UnmarshalText([]byte(text))
	return owner, err
}

// stream runs until the reader has gone, and returns an error only if events cannot be read.
func (x *Executor) stream(ctx context.Context, socket *websocket.Conn, r *reader) error {
	for due := time.Now(); ; {
		result, err := x.mail.read(ctx, r, x.config.Decode)
		if err != nil {
			return err
		}
		if !result.empty || !time.Now().Before(due) {
			if !send(ctx, socket, result.message) {
				return nil
			}
			due = time.Now().Add(heartbeat)
		}
		if result.idle {
			select {
			case <-r.wake:
			case <-time.After(time.Until(due)):
			case <-ctx.Done():
				return nil
			}
		}
	}
}

func send(ctx context.Context, socket *websocket.Conn, message []byte) bool {
	ctx, stop := context.WithTimeout(ctx, writePatience)
	defer stop()
	return socket.Write(ctx, websocket.MessageText, message) == nil
}
