package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/protocol"
)

// runOnce starts a book, executes one call of the vectors' key, and checks its event.
func runOnce(t *testing.T, dir string, payload []byte, want string) {
	t.Helper()
	venue, key, _, _ := grantVectors()
	s, events := must(openStore(dir, protocol.Hash{})), new(strings.Builder)
	defer s.close()
	venue.MaxKeys = 1
	s.Book.Keys.Venue = venue
	s.Book.apply(protocol.Entry{}, protocol.Call{Account: key, Payload: payload}, events)
	if must(0, s.commit(nil)); !strings.Contains(events.String(), want) || len(s.Book.Keys.Records()) > 0 {
		t.Fatalf("got %q for %q, with %d records in memory", events, want, len(s.Book.Keys.Records()))
	}
}

func TestFreeOwnersNeverFillTheBooksGrants(t *testing.T) {
	_, _, granted, revoked := grantVectors()
	for _, withheld := range []bool{false, true} {
		dir := t.TempDir()
		s := must(openStore(dir, protocol.Hash{}))
		s.Book.Keys.Revoked = map[string]bool{}
		for stranger := range maxAccounts {
			s.Book.Keys.Revoked[fmt.Sprint("stranger ", stranger)] = true
		}
		must(0, s.commit(nil))
		if s.close(); !withheld {
			runOnce(t, dir, granted, "granted")
		}
		runOnce(t, dir, revoked, "revoked 3b6a27bc")
		runOnce(t, dir, granted, "the key is revoked")
	}
}

func TestAShelfIsMendedAfterACrashAndRefusedAfterDamage(t *testing.T) {
	_, _, granted, revoked := grantVectors()
	dir := t.TempDir()
	path := filepath.Join(dir, "grants.db")
	runOnce(t, dir, granted, "granted")
	older := must(os.ReadFile(path))
	runOnce(t, dir, revoked, "revoked")
	must(0, os.WriteFile(path, older, 0o644))
	runOnce(t, dir, []byte("buy 1 at 9"), "the key is revoked")
	flipped := bytes.ReplaceAll(must(os.ReadFile(path)), []byte("/3b6a27bc"), []byte("/3b6a27bb"))
	for i, damaged := range [][]byte{older, flipped, nil} {
		must(0, os.WriteFile(path, damaged, 0o644))
		if _, err := openStore(dir, protocol.Hash{}); !errors.Is(err, errDamaged) {
			t.Fatalf("damage %d gives %v", i, err)
		}
	}
}

func TestDamageToARunningBooksShelfPublishesNothing(t *testing.T) {
	_, key, granted, revoked := grantVectors()
	for _, other := range []string{"/3b6a27bb", "/3b6a27bd"} {
		dir := t.TempDir()
		path := filepath.Join(dir, "grants.db")
		runOnce(t, dir, granted, "granted")
		runOnce(t, dir, revoked, "revoked")
		s, file := must(openStore(dir, protocol.Hash{})), must(os.OpenFile(path, os.O_WRONLY, 0))
		must(file.Write(bytes.ReplaceAll(must(os.ReadFile(path)), []byte("/3b6a27bc"), []byte(other))))
		must(0, file.Close())
		s.Book.apply(protocol.Entry{}, protocol.Call{Account: key, Payload: []byte("buy 1 at 9")}, new(strings.Builder))
		if err := s.commit(nil); !errors.Is(err, errDamaged) {
			t.Errorf("a commit gives %v", err)
		}
		s.close()
	}
}

func TestAStateOfTheReleaseKeepsItsGrants(t *testing.T) {
	_, key, _, _ := grantVectors()
	dir, owner := t.TempDir(), protocol.PublicKey{1}
	text := fmt.Appendf(nil, `{"version":2,"next":2,"book":{"keys":{"grants":{"%v":{"owner":"%v"}},"revoked":{"%[2]v/%[1]v":true}}}}`, key, owner)
	must(0, os.WriteFile(filepath.Join(dir, "state.json"), text, 0o644))
	for range 2 {
		runOnce(t, dir, []byte("buy 1 at 9"), "the key is revoked")
	}
}
