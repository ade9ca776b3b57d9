package executor

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/protocol"
)

// underVersion opens a folder under a version of the rules, and gives it the feed up to an end.
func underVersion(t *testing.T, dir string, version int, stopAt uint64, end int) (*sums, error) {
	s := newSums(dir, nil, func(c *Config) { c.Version, c.StopAt, c.Upgrade = version, stopAt, func(int) error { return nil } })
	if err := s.open(); err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = s.Close() })
	return s, errors.Join(s.feed(end, unevenCall), s.Sync())
}

// outcome returns the code with which a stream is closed at once, or -1.
func outcome(t *testing.T, s *sums, query string) websocket.StatusCode {
	_, _, err := dial(t, s, fmt.Sprint("owner=", keyOf(0), "&", query)).Read(t.Context())
	return websocket.CloseStatus(err)
}

// readUpTo follows an owner's stream to the event of a position, and returns the last message.
func readUpTo(t *testing.T, s *sums, from, position uint64) (last Message[string], positions []uint64) {
	for socket := dial(t, s, fmt.Sprint("owner=", keyOf(0), "&from=", from)); len(positions) == 0 || positions[len(positions)-1] < position; {
		last = receive(t, socket)
		for _, e := range last.Events {
			positions = append(positions, e.Position)
		}
	}
	return last, positions
}

func TestCopiesChangeRulesAtOnePositionAndRefuseOtherHistories(t *testing.T) {
	t.Parallel()
	upgraded := func(stopAt uint64, end int) *sums {
		dir := t.TempDir()
		s, err := underVersion(t, dir, 0, stopAt, end)
		if !errors.Is(err, ErrStopped) || s.Next() != stopAt {
			t.Fatalf("it ends with %v at %d", err, s.Next())
		}
		must(0, s.Close())
		if _, err := underVersion(t, dir, 0, stopAt-1, end); err == nil || errors.Is(err, ErrStopped) {
			t.Errorf("a position that has passed gives %v", err)
		}
		must(0, must(underVersion(t, dir, 1, 0, 7)).Close())
		return must(underVersion(t, dir, 1, 0, 9))
	}
	first, second, elsewhere := upgraded(3, 4), upgraded(3, 8), upgraded(4, 8)
	old, replay := must(underVersion(t, t.TempDir(), 0, 0, 9)), must(underVersion(t, t.TempDir(), 1, 0, 9))
	end, all := readUpTo(t, first, 0, 8)
	if _, rest := readUpTo(t, second, 3, 8); fmt.Sprint(all, rest) != "[0 2 3 4 6 7 8] [3 4 6 7 8]" {
		t.Errorf("readers across the change get %v and %v", all, rest)
	}
	oldEnd, _ := readUpTo(t, old, 0, 8)
	cursor := func(m Message[string]) string { return fmt.Sprint("from=", m.Next) }
	named := func(m Message[string]) string { return cursor(m) + "&history=" + m.History }
	if outcome(t, second, named(end)) != -1 || outcome(t, first, "from=3&history="+oldEnd.History) != -1 {
		t.Error("a cursor of the same history is refused")
	}
	if outcome(t, first, cursor(oldEnd)) != StatusOtherHistory || outcome(t, replay, named(oldEnd)) != StatusOtherHistory ||
		outcome(t, elsewhere, cursor(end)) == -1 || outcome(t, old, cursor(end)) != websocket.StatusTryAgainLater {
		t.Error("a cursor of another history is taken")
	}
	hash := func(s *sums) protocol.Hash { must(0, s.Close()); return s.saved[len(s.saved)-1].Hash }
	if hash(first) != hash(second) || hash(first) == hash(elsewhere) {
		t.Error("the hashes do not show where the rules changed")
	}
}

func TestLimitsCannotFallBelowWhatIsHeld(t *testing.T) {
	t.Parallel()
	open := func(dir string, keys, limit int) (*Executor, error) {
		x := New(Config{Dir: dir, Venue: testVenue, Keys: keys})
		orders := NewOrders(x, OrdersConfig[struct{}]{Limit: limit})
		return x, x.Open(func(call *Call) { _ = orders.CancelAllAfter(call, time.Hour) })
	}
	const keys = 11_000
	dir := t.TempDir()
	x := must(open(dir, keys, 100))
	must(0, x.Apply(func(yield func(protocol.Entry, protocol.Call) bool) {
		for i := 0; i < keys && yield(protocol.Entry{Position: uint64(i), Time: today, ID: protocol.ID{0x7f}}, protocol.Call{Account: keyOf(-i), Nonce: nonceAt(today)}); {
			i++
		}
	}))
	must(0, x.Close())
	if _, err := open(dir, firstKeys, 5000); err == nil || !strings.Contains(err.Error(), "Keys cannot be") {
		t.Errorf("fewer keys give %v", err)
	}
	must(0, must(open(dir, keys, 100)).Close())
}

func TestAForgottenGuestsNonceStaysSpentWhenKeysRise(t *testing.T) {
	t.Parallel()
	x := withKeys(firstKeys, firstKeys)
	must(0, spendFor(x, desk, nonceAt(today)))
	x.state.Time += 3 * freshTime
	x.nonces.forgetGuests()
	wanted := x.state.Rules
	wanted.Keys++
	x.nonces.places++
	if must(0, x.change(wanted)); spendFor(x, desk, nonceAt(today)) == nil {
		t.Error("it was spent twice")
	}
}

func TestACounterThatTheOldRulesPushedOutStaysSpent(t *testing.T) {
	t.Parallel()
	x := withKeys(firstKeys, 0)
	x.oldRules = &oldRules{Until: 1}
	fill := func(key protocol.PublicKey) error {
		for i := range uint64(nonceWindow) {
			must(0, spendFor(x, key, nonceAt(today)+i))
		}
		return spendFor(x, key, 1)
	}
	must(0, spendFor(x, desk, 1))
	if fill(desk) == nil {
		t.Fatal("the old rules take it twice")
	}
	if x.state.Next, x.cause.position = 1, 1; spendFor(x, desk, 1) == nil || !x.NewRules() || spendFor(x, desk, 1) == nil || fill(keyOf(1)) != nil {
		t.Error("only a key that came under the new rules may count after a window of default nonces")
	}
}

func TestACounterThatHadNoWindowOfItsOwnStaysSpent(t *testing.T) {
	t.Parallel()
	var defaults []uint64
	for i := range uint64(nonceWindow) {
		defaults = append(defaults, nonceAt(today)+i)
	}
	x := withKeys(firstKeys, firstKeys-1)
	for _, nonce := range append([]uint64{1}, defaults...) {
		must(0, spendFor(x, desk, nonce))
	}
	wanted := x.state.Rules
	wanted.Keys++
	x.nonces.places++
	if must(0, x.change(wanted)); spendFor(x, desk, 1) == nil {
		t.Error("it was spent again once Keys rose")
	}
	x = New(Config{Dir: t.TempDir(), Venue: testVenue, Begin: func() error {
		return x.Import(Past{Time: today, Nonces: map[protocol.PublicKey][]uint64{desk: defaults}})
	}})
	must(0, x.Open(func(*Call) {}))
	defer x.Close()
	if spendFor(x, desk, 1) == nil {
		t.Error("it was spent again after an Import")
	}
}
