package main

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"tidewater/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestALostOrDamagedStateIsRefusedAndCostsNoEvent(t *testing.T) {
	dir := t.TempDir()
	s, path := must(openStore(dir, protocol.Hash{1})), filepath.Join(dir, "state.json")
	play(t, &s.Book, 0, step{maker, 1, "sell 10 at 101", "resting maker/1: sell 10 at 101"})
	must(0, s.commit([]byte("0 saved\n")))
	s.close()
	sound := must(os.ReadFile(path))
	for i := range len(sound) + 1 {
		if text := slices.Clone(sound); i < len(sound) {
			text[i] ^= 1
			must(0, os.WriteFile(path, text, 0o644))
		} else {
			must(0, os.Remove(path))
		}
		if opened, err := openStore(dir, protocol.Hash{1}); err == nil {
			if opened.close(); !reflect.DeepEqual(opened.state, s.state) {
				t.Fatalf("with byte %d of %d damaged it opened as %+v", i, len(sound), opened.state)
			}
		}
		if log := must(os.ReadFile(filepath.Join(dir, "events.log"))); string(log) != "0 saved\n" {
			t.Fatalf("with byte %d of %d damaged the log became %q", i, len(sound), log)
		}
	}
}

func TestAStateOfEarlierRulesGoesOnOnlyByChoice(t *testing.T) {
	s := must(decodeState([]byte(`{"version":2,"next":1,"book":{"asks":[{"nonce":1,"quantity":1,"price":9}]}}`)))
	if s.checkRules(false) == nil || s.checkRules(true) != nil {
		t.Fatal("it must be refused unless its results are to be kept")
	}
	if s = must(decodeState(must(s.encode()))); s.checkRules(false) != nil || len(s.Book.Asks) != 1 {
		t.Fatalf("once saved, it is %+v", s)
	}
}

func FuzzAStateThatOpensCanBeSavedAndOpenedAgain(f *testing.F) {
	f.Add(must((&state{Version: stateVersion, Book: newBook()}).encode()))
	f.Add([]byte(`{"version":1,"next":1,"book":{"asks":[{"nonce":1,"quantity":1,"price":9}]}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := decodeState(text); err == nil {
			if again := must(decodeState(must(s.encode()))); !slices.Equal(must(again.encode()), must(s.encode())) {
				t.Fatalf("%+v became %+v", s, again)
			}
		}
	})
}
