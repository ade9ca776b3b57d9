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

// heartbeat is the longest that a stream stays silent, and writePatience how long a reader may leave a message untaken.
const heartbeat, writePatience = 5 * time.Second, 10 * time.Second

// StatusOtherHistory closes a stream whose cursor came from a copy with other rules, or one that changed them at another position.
// What its reader was told may not hold on this copy.
const StatusOtherHistory = 4409

// StatusGone closes a stream whose next events are older than [Config.KeepBytes] allows. The reason ends with the oldest number that is kept.
const StatusGone = 4410

// ServeHTTP streams one owner's events over a WebSocket, as [Message]s. The query has "owner", an account in hex or a wallet's address,
// and optionally "from" and "history", the last Next and History that the reader got. Without them, the stream has only
// new events, and begins once the copy has caught up with the feed. Anybody may read any owner.
// The executor queues nothing for a reader, so one may be far behind. It is cut off if it takes no message for 10 s.
func (x *Executor) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	owner, err := parseOwner(query.Get("owner"))
	if err != nil {
		http.Error(w, "owner must be an account of 64 hex digits, or a wallet's address with its 0x", http.StatusBadRequest)
		return
	}
	var from *cursor
	if query.Has("from") {
		number, err := strconv.ParseUint(query.Get("from"), 10, 64)
		if from = (&cursor{number, query.Get("history")}); err != nil {
			http.Error(w, "from must be an event's number", http.StatusBadRequest)
			return
		}
	}
	r := x.mail.join(tagOf(owner), from)
	if r == nil {
		w.Header().Set("Connection", "close") // which frees it for the next refusal
		http.Error(w, fmt.Sprintf("the venue is not running, or has %d streams", x.mail.room), http.StatusServiceUnavailable)
		return
	}
	defer x.mail.leave(r)
	socket, err := websocket.Accept(keeper{w}, request, &websocket.AcceptOptions{InsecureSkipVerify: true}) // any page may read what is public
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
	switch {
	case errors.Is(err, errOtherHistory):
		return StatusOtherHistory, err.Error()
	case errors.Is(err, errFarAhead):
		return websocket.StatusTryAgainLater, err.Error()
	case errors.Is(err, errGone):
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
	if r.from == nil {
		if err := x.mail.skipOld(ctx, r); err != nil {
			return err
		}
	}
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
