package book

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/executor"
	"tidewater/protocol"
)

// release is what the book of a release made of a feed: see testdata/README.md.
type release struct {
	Network, Hash protocol.Hash
	Feed          []struct {
		Entry protocol.Entry
		Call  protocol.Call
	}
	dir string
}

func loadRelease(name string) *release {
	r := &release{dir: filepath.Join("testdata", name)}
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(r.dir, "feed.json"))), r))
	return r
}

// never is a position that no test reaches.
const never = 1 << 60

func (rel *release) file(name string) string {
	return string(must(os.ReadFile(filepath.Join(rel.dir, name))))
}

func (rel *release) from(position uint64) iter.Seq2[protocol.Entry, protocol.Call] {
	return func(yield func(protocol.Entry, protocol.Call) bool) {
		for _, p := range rel.Feed[position:] {
			if !yield(p.Entry, p.Call) {
				return
			}
		}
	}
}

func (rel *release) replay(r *rig) {
	r.config.Venue.Network, r.config.NewRulesFrom = rel.Network, never
	r.earlier.Follow = func(from uint64, handle func(protocol.Entry, protocol.Call) error) error {
		for _, position := range rel.Feed[from:] {
			if err := handle(position.Entry, position.Call); err != nil {
				return err
			}
		}
		return errors.New("it read past the feed")
	}
}

func (rel *release) stored(r *rig) {
	rel.replay(r)
	must(0, os.CopyFS(r.config.Dir, os.DirFS(filepath.Join(rel.dir, "killed"))))
}

// finish gives a book the rest of the feed, and returns its log.
func (rel *release) finish(r *rig) string {
	for _, p := range rel.Feed[r.Next():] {
		r.apply(p.Entry, p.Call.Account, p.Call.Nonce, string(p.Call.Payload))
	}
	must(0, r.Sync())
	return string(must(os.ReadFile(filepath.Join(r.config.Dir, "events.log"))))
}

func TestAStoredBookOfTheReleaseGoesOnAsItDid(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"plain", "grants"} {
		rel := loadRelease("f6eab41c/" + name)
		if !needsChoice(t, rel.stored) {
			t.Errorf("%s: a book that cancelled the rest of a taker needs -keep-results", name)
		}
		upgraded, want := newRig(t, rel.stored), rel.file("whole.log")
		if held := upgraded.orders.Len() - upgraded.resting; held == 0 || upgraded.resting == 0 {
			t.Errorf("%s: it has %d held takers and %d resting orders", name, held, upgraded.resting)
		}
		if _, err := os.Stat(filepath.Join(upgraded.config.Dir, earlierFile)); err == nil {
			t.Error("the earlier program could still open the folder, and would cut its log")
		}
		if upgraded.restart(); rel.finish(upgraded) != want {
			t.Errorf("%s: the upgraded book's log differs from the release's", name)
		}
		if rel.finish(newRig(t, rel.replay)) != want {
			t.Errorf("%s: a replay's log differs from the release's", name)
		}
	}
}

// withLog gives a rig a state of release 0.6.0 that has a log, and a feed that gives one payload or else an error.
func withLog(log, payload string, err error) func(*rig) {
	return func(r *rig) {
		withVersion3(fmt.Sprintf(`"logged":%d,"book":{}`, len(log)))(r)
		must(0, os.WriteFile(filepath.Join(r.config.Dir, "events.log"), []byte(log), 0o644))
		r.earlier.Follow = func(_ uint64, handle func(protocol.Entry, protocol.Call) error) error {
			if err != nil {
				return err
			}
			return handle(protocol.Entry{}, protocol.Call{Payload: []byte(payload)})
		}
	}
}

const ignoredLine = "0 ignored 01000000/1: not an order\n"

func TestABookThatIgnoredOneOfTodaysPayloadsGoesOnOnlyByChoice(t *testing.T) {
	t.Parallel()
	for _, payload := range []string{"hello", "cancel all", "cancel all after 1", "BT buy 1 at 1", "BT cancel 1"} {
		if needsChoice(t, withLog(ignoredLine, payload, nil)) != (payload != "hello") {
			t.Errorf("it must ask only if %q has a meaning now", payload)
		}
	}
	if !needsChoice(t, withLog(ignoredLine, "", protocol.Errorf(protocol.CodePruned, "this follower lacks it"))) {
		t.Error("it opened unasked, and could not read what it had ignored")
	}
}

func TestABookThatCancelledAHeldTakerGoesOnOnlyByChoice(t *testing.T) {
	t.Parallel()
	const quote, trade = "0 resting a/1: sell 1 at 9\n", "1 trade 1 at 9: b/1 takes from a/1\n"
	for log, asks := range map[string]bool{
		quote + "1 cancelled a/1\n":                                                                                         false,
		quote + trade + "2 nothing to cancel at b/1\n":                                                                      false,
		quote + trade + "1 resting b/1: buy 1 at 9\n2 cancelled b/1\n":                                                      true,
		quote + "2 resting a/2: sell 1 at 9\n" + trade:                                                                      false,
		quote + "2 resting a/2: sell 1 at 9\n" + trade + "1 trade 1 at 9: b/1 takes from a/2\n":                             true,
		quote + "2 resting a/2: sell 1 at 9\n" + trade + "1 trade 1 at 9: b/1 takes from a/2\n3 nothing to cancel at b/1\n": true,
	} {
		if needsChoice(t, withLog(log, "", nil)) != asks {
			t.Errorf("asking must be %v after\n%s", asks, log)
		}
	}
}

func TestABookThatReachedAnEarlierLimitGoesOnOnlyByChoice(t *testing.T) {
	t.Parallel()
	var spent []string
	for i := range earlierAccounts {
		spent = append(spent, fmt.Sprintf(`"%v":[1]`, freeKey(i)))
	}
	const line = "0 dropped 01000000/1: too many takers wait\n"
	if !needsChoice(t, withVersion3(`"book":{"spent":{`+strings.Join(spent, ",")+`}}`)) || !needsChoice(t, withLog(line, "", nil)) {
		t.Error("it opened unasked")
	}
}

func TestAStateOfEarlierRulesGoesOnOnlyByChoice(t *testing.T) {
	t.Parallel()
	state := withState(`{"version":2,"network":"%v","next":1,"book":{"asks":[{"nonce":1,"quantity":1,"price":9}]}}`, network)
	if !needsChoice(t, state) || newRig(t, state).resting != 1 {
		t.Fatal("it must be refused unless its results are to be kept, and must then keep its order")
	}
}

func TestAStateOfTheReleaseKeepsItsGrants(t *testing.T) {
	t.Parallel()
	r := newRig(t, withState(`{"version":2,"network":"%v","next":2,"book":{"keys":{"grants":{"%v":{"owner":"%v"}},"revoked":{"%[3]v/%[2]v":true}}}}`, network, deskA, wallet))
	for position := 2; position < 4; position++ {
		r.apply(protocol.Entry{}, deskA, 0, "buy 1 at 9")
		r.expect(fmt.Sprintln(position, "ignored 01000000/0: the key is revoked"))
		r.restart()
	}
}

func TestADamagedEarlierStateIsRefusedAndCostsNoEvent(t *testing.T) {
	t.Parallel()
	r := prepareRig(t, loadRelease("f6eab41c/plain").stored)
	path, logPath := filepath.Join(r.config.Dir, earlierFile), filepath.Join(r.config.Dir, "events.log")
	sound, log := must(os.ReadFile(path)), must(os.ReadFile(logPath))
	want := must(json.Marshal(must(decodeEarlier(sound))))
	for i := range sound {
		text := slices.Clone(sound)
		text[i] ^= 1
		if s, err := decodeEarlier(text); err == nil && !bytes.Equal(must(json.Marshal(s)), want) {
			t.Fatalf("with byte %d damaged it opened as %+v", i, s)
		}
	}
	must(0, os.WriteFile(path, bytes.Replace(sound, []byte(`"price":`), []byte(`"price":1`), 1), 0o644))
	_, damaged := Open(r.config, r.earlier)
	must(0, os.Remove(path))
	if _, lost := Open(r.config, r.earlier); !errors.Is(damaged, executor.ErrDamaged) || lost == nil || !bytes.Equal(must(os.ReadFile(logPath)), log) {
		t.Errorf("damage gives %v and a loss %v, or the log has changed", damaged, lost)
	}
}

func FuzzAStateThatOpensCanBeSavedAndOpenedAgain(f *testing.F) {
	f.Add(must(os.ReadFile("testdata/f6eab41c/plain/killed/" + earlierFile)))
	f.Add(fmt.Appendf(nil, `{"version":1,"network":"%v","next":1,"book":{"asks":[{"nonce":1,"quantity":1,"price":9}]}}`, network))
	f.Fuzz(func(t *testing.T, text []byte) {
		r := prepareRig(t, withState("%s", text))
		if s, err := decodeEarlier(text); err == nil {
			r.config.Venue.Network = s.Network
			must(0, os.Truncate(filepath.Join(r.config.Dir, "events.log"), min(max(s.Logged, 0), 1<<20)))
		}
		if b, err := Open(r.config, r.earlier); err == nil {
			next, open := b.Next(), b.orders.Len()
			r.Book = b
			if r.restart(); r.Next() != next || r.orders.Len() != open {
				t.Errorf("%d orders at position %d became %d at %d", open, next, r.orders.Len(), r.Next())
			}
			must(0, r.Close())
		}
	})
}
