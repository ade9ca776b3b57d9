package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/protocol"
)

func TestBook(t *testing.T) {
	maker, taker := protocol.KeyFromSeed([32]byte{1}), protocol.KeyFromSeed([32]byte{2})
	names := strings.NewReplacer(maker.Public().String()[:8], "maker", taker.Public().String()[:8], "taker")
	var b book
	for position, step := range []struct {
		key           *protocol.PrivateKey
		nonce         uint64
		payload, want string
	}{
		{maker, 1, "sell 10 at 101", "resting maker/1: sell 10 at 101"},
		{maker, 2, "sell 5 at 100", "resting maker/2: sell 5 at 100"},
		{maker, 3, "sell 5 at 100", "resting maker/3: sell 5 at 100"},
		{maker, 3, "sell 1 at 1", "ignored maker/3: that nonce is in use"},
		{taker, 1, "cancel 2", "nothing to cancel at taker/2"},
		{taker, 2, "buy 7 at 101", "trade 5 at 100: taker/2 takes from maker/2|trade 2 at 100: taker/2 takes from maker/3"},
		{maker, 4, "cancel 1", "cancelled maker/1"},
		{taker, 3, "buy 10 at 101", "trade 3 at 100: taker/3 takes from maker/3|resting taker/3: buy 7 at 101"},
		{maker, 5, "cancel 3", "nothing to cancel at maker/3"},
		{maker, 6, "sell 1 at 90", "trade 1 at 101: maker/6 takes from taker/3"},
		{maker, 7, "sell -1 at 90", "ignored maker/7: not an order"},
	} {
		tx, err := protocol.SignTx(protocol.Hash{}, step.key, step.nonce, protocol.Second, []byte(step.payload))
		if err != nil {
			t.Fatal(err)
		}
		var events strings.Builder
		b.apply(uint64(position), tx, &events)
		want := ""
		for line := range strings.SplitSeq(step.want, "|") {
			want += fmt.Sprintln(position, line)
		}
		if got := names.Replace(events.String()); got != want {
			t.Errorf("%s: got %q, want %q", step.payload, got, want)
		}
	}
}

func TestCrashBetweenLogAndStateRepeatsNothing(t *testing.T) {
	dir := t.TempDir()
	s, err := openStore(dir, protocol.Hash{1})
	if err != nil {
		t.Fatal(err)
	}
	s.Next = 1
	if err := s.commit([]byte("0 saved\n")); err != nil {
		t.Fatal(err)
	}
	if _, err := s.log.WriteString("1 tor"); err != nil {
		t.Fatal(err)
	}
	if _, err := openStore(dir, protocol.Hash{1}); err == nil {
		t.Error("two books share a folder")
	}
	s.close()

	if _, err := openStore(dir, protocol.Hash{2}); err == nil {
		t.Error("the book of another network was opened")
	}
	if s, err = openStore(dir, protocol.Hash{1}); err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if log, _ := os.ReadFile(filepath.Join(dir, "events.log")); s.Next != 1 || string(log) != "0 saved\n" {
		t.Errorf("the cursor is %d and the log %q", s.Next, log)
	}
}
