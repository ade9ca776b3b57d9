package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

func dial(t *testing.T, s *sums, query string) *websocket.Conn {
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	socket, _, err := websocket.Dial(t.Context(), server.URL+"?"+query, nil) //nolint:bodyclose // Dial closes it
	must(0, err)
	socket.SetReadLimit(MaxMessage)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

func receive(t *testing.T, socket *websocket.Conn) (message Message[string]) {
	must(0, wsjson.Read(t.Context(), socket, &message))
	return message
}

// unevenCall gives one owner most events. Another shares its bucket, and a third has none in most blocks.
func unevenCall(position int) protocol.Call {
	call := protocol.Call{Account: keyOf(0), Nonce: uint64(position), Payload: []byte("1")}
	if position%9000 == 5 {
		call.Account = keyOf(1)
	} else if position%10 == 1 {
		call.Account = neighbour
	}
	return call
}

var neighbour = func() protocol.PublicKey {
	busy := tagOf(keyOf(0))
	for i := 2; ; i++ {
		if other := tagOf(keyOf(i)); other.bucket() == busy.bucket() {
			return keyOf(i)
		}
	}
}()

func TestAReaderGetsEachEventOnceThroughReconnectionsAndRestarts(t *testing.T) {
	t.Parallel()
	const end = 20_000
	files, dir := disk.NewMemory(1), t.TempDir()
	var s *sums
	type place struct {
		next uint64
		got  []uint64
	}
	places := map[protocol.PublicKey]*place{keyOf(0): {}, keyOf(1): {}, neighbour: {}}
	for round, upTo := range []int{10, 9000, 6000, 15_000, end} { // the kill after the second round takes it back
		if s != nil {
			next := files.Copy()
			if must(0, s.Close()); round == 2 {
				files = next
			}
		}
		s = openSums(t, dir, files)
		s.padding, s.saver.rested = 1000, today.Time().AddDate(100, 0, 0)
		sockets := map[protocol.PublicKey]*websocket.Conn{}
		for owner, p := range places {
			sockets[owner] = dial(t, s, fmt.Sprintf("owner=%v&from=%d", owner, p.next))
		}
		must(0, errors.Join(s.feed(upTo, unevenCall), s.Sync())) // no reader has read yet
		for owner, p := range places {
			last := upTo - 1
			for unevenCall(last).Account != owner {
				last--
			}
			if round == 3 { // it stops early, in a sealed block
				last = min(last, 11_000)
			}
			for p.next <= uint64(last) {
				message := receive(t, sockets[owner])
				for _, e := range message.Events {
					if p.got = append(p.got, e.Position); e.Number != e.Position || strings.TrimSpace(e.Event) != fmt.Sprint(len(p.got)) {
						t.Fatalf("event %d of an owner is number %d, at position %d: %s", len(p.got), e.Number, e.Position, strings.TrimSpace(e.Event))
					}
				}
				p.next = message.Next
			}
		}
	}
	for position := range end {
		if _, found := slices.BinarySearch(places[unevenCall(position).Account].got, uint64(position)); !found {
			t.Fatalf("nobody got the event of position %d", position)
		}
	}
	late := dial(t, s, fmt.Sprint("owner=", keyOf(0)))
	if first := receive(t, late); len(first.Events) > 0 || first.Next != end || first.Executed != end || s.mail.Blocks < 4 {
		t.Errorf("after %d blocks, a new reader first gets %+v", s.mail.Blocks, first)
	}
	must(0, s.feed(end+1, unevenCall))
	if second := receive(t, late); len(second.Events) != 1 {
		t.Errorf("it then gets %+v", second)
	}
}

func TestDamagedEventsAreNeverServed(t *testing.T) {
	t.Parallel()
	files, dir := disk.NewMemory(1), t.TempDir()
	s := openSums(t, dir, files)
	s.padding = MaxEvent
	must(0, errors.Join(s.feed(1100, unevenCall), s.Sync()))
	busy := tagOf(keyOf(0))
	for _, offset := range []int{0, (1 + busy.bucket()) * slotBytes, (1+busy.bucket())*slotBytes + 7, blockBytes / 2} {
		files.Corrupt(filepath.Join(dir, mailFile), int64(offset))
		damaged := dial(t, s, fmt.Sprintf("owner=%v&from=0", keyOf(0)))
		if _, _, err := damaged.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusInternalError {
			t.Errorf("damage at %d gives %v", offset, err)
		}
	}
	if must(s.send(desk, nil)) == "" {
		t.Error("the venue has stopped")
	}
}

func TestABadRequestGetsItsReason(t *testing.T) {
	t.Parallel()
	s := openSums(t, t.TempDir(), nil)
	check := func(query string, code int, reason string) {
		answer := httptest.NewRecorder()
		if s.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/?"+query, nil)); answer.Code != code || !strings.Contains(answer.Body.String(), reason) {
			t.Errorf("%s gives %d %s", query, answer.Code, answer.Body)
		}
	}
	owner := fmt.Sprint("owner=", desk)
	check("", http.StatusBadRequest, "owner")
	check("owner=3b6a", http.StatusBadRequest, "owner")
	check(owner+"&from=-1", http.StatusBadRequest, "from")
	check(owner, http.StatusUpgradeRequired, "Upgrade")
	var readers []*reader
	for r := s.mail.join(tag{}, nil); r != nil; r = s.mail.join(tag{}, nil) {
		readers = append(readers, r)
	}
	if check(owner, http.StatusServiceUnavailable, fmt.Sprint(s.mail.room, " streams")); len(readers) != s.mail.room {
		t.Errorf("%d readers joined", len(readers))
	}
	for _, r := range readers {
		s.mail.leave(r)
	}
}

func TestALiveReaderNeedsNoDisk(t *testing.T) {
	t.Parallel()
	s := openSums(t, t.TempDir(), disk.NewMemory(1))
	s.padding = MaxEvent
	for range cap(s.mail.oldTurns) { // readers of old events have them all
		s.mail.oldTurns <- struct{}{}
	}
	r := s.mail.join(tagOf(keyOf(1)), nil)
	defer s.mail.leave(r)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	for _, step := range []struct{ end, events int }{{1, 0}, {10, 1}, {10_500, 1}} { // the last event follows 8 blocks, and its own is sealed
		must(0, errors.Join(s.feed(step.end, unevenCall), s.Sync()))
		events := 0
		for result := (reading{}); !result.idle; events += bytes.Count(result.message, []byte("number")) {
			result = must(s.mail.read(ctx, r, s.config.Decode))
		}
		if events != step.events || r.next != uint64(step.end) {
			t.Errorf("by position %d it got %d events, and is at %d", step.end, events, r.next)
		}
	}
}

func TestAWalletsAddressNamesItsAccount(t *testing.T) {
	t.Parallel()
	s := openSums(t, t.TempDir(), nil)
	must(s.send(desk, granted))
	if got := receive(t, dial(t, s, fmt.Sprintf("owner=0x%X&from=0", wallet.Address))); len(got.Events) != 1 {
		t.Errorf("it gets %+v", got)
	}
}

func TestAReaderOfOldEventsInMemoryTakesNoLiveTurns(t *testing.T) {
	t.Parallel()
	s := openSums(t, t.TempDir(), disk.NewMemory(1))
	s.padding = MaxEvent
	live, old := s.mail.join(tagOf(keyOf(0)), &cursor{}), s.mail.join(tagOf(keyOf(0)), &cursor{})
	defer s.mail.leave(live)
	defer s.mail.leave(old)
	must(s.mail.read(t.Context(), live, s.config.Decode))
	must(0, errors.Join(s.feed(100, unevenCall), s.Sync()))
	must(s.mail.read(t.Context(), old, s.config.Decode))
	for r, taken := range map[*reader]chan struct{}{old: s.mail.liveTurns, live: s.mail.oldTurns} {
		for range cap(taken) {
			taken <- struct{}{}
		}
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		for result := (reading{}); !result.idle; {
			result = must(s.mail.read(ctx, r, s.config.Decode))
		}
		for stop(); len(taken) > 0; {
			<-taken
		}
	}
}
