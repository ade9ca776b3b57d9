package lane

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
	"tidewater/protocol"
)

// outrun returns a long segment that a link has read before the last of its runs has come, and those runs.
func (w *world) outrun() (*Packed, []*pool.Run) {
	runs := make([]*pool.Run, 4*fewEntries)
	for i := range runs {
		runs[i] = w.run(1)
		w.writers[1].List(runs[i], start)
	}
	last := pool.Draft(pool.Stub(protocol.ID{1}, protocol.Signature{1}))
	w.writers[1].List(last, start)
	w.makeRoutine(runs)
	p := ReadPacked(protocol.NewReader(w.writers[1].Seal(start, nothing).Pack(nil, func(int) pool.Form { return pool.Short })), w.g)
	p.Guess(w.pool, nil)
	return p, append(runs, last)
}

// makeRoutine makes runs routine.
func (w *world) makeRoutine(runs []*pool.Run) {
	for i, run := range runs {
		run.SetRecord(logaddr.Loc(i+1), logaddr.Loc(i+1))
		w.pool.Keep(run)
	}
}

func TestASegmentWhoseLastRunIsLateNeedsNoStage(t *testing.T) {
	w := newWorld(t)
	p, runs := w.outrun()
	if p.Search(w.pool) != Lacking {
		t.Fatal("it lacks nothing")
	}
	if w.pool.Adopt(runs[len(runs)-1]); p.Search(w.pool) != Complete || !p.Check() {
		t.Error("what came before the late run was not hashed on the link")
	}
}

// Or the voter would load every run of it.
func TestASegmentThatHasWaitedPastItsTriageGetsAnother(t *testing.T) {
	w := newWorld(t)
	p, runs := w.outrun()
	for now := time.Duration(0); now < 2*time.Second; now += 100 * time.Millisecond {
		w.pool.Tick(now)
	}
	w.pool.Adopt(runs[len(runs)-1])
	if w.makeRoutine(runs); p.Search(w.pool) != Laborious {
		t.Fatal("the voter would hash it again itself, or not at all")
	}
	p.GuessOn(w.pool)
	s, err := p.Unpack(w.pool.Adopt)
	if err != nil || !s.Triage.Stands(w.pool, 1) {
		t.Fatalf("it has no triage that stands: %v", err)
	}
	w.lanes.Add(s)
	for i, e := range s.Entries.All() {
		if e.Run != runs[i] {
			t.Fatalf("entry %d has another's seat", i)
		}
	}
}

func TestALinkAwaitsItsFramesOnceAndFindsAllThatCameMeanwhile(t *testing.T) {
	for first := 0; first < 4*fewEntries; first += 37 {
		w, waits := newWorld(t), 0
		var late []*pool.Run
		for i := range 4 * fewEntries {
			run := pool.Draft(pool.Stub(protocol.ID{byte(i), byte(i >> 8)}, protocol.Signature{1}))
			if w.writers[1].List(run, start); i >= first && (i-first)%5 == 0 {
				late = append(late, run)
			} else {
				w.pool.Adopt(run)
			}
		}
		p := ReadPacked(protocol.NewReader(w.writers[1].Seal(start, nothing).Pack(nil, func(int) pool.Form { return pool.Short })), w.g)
		lacking := len(late) - 1 - first%2*(len(late)-1) // in every other round, all come
		p.Guess(w.pool, func() {
			for _, run := range late[lacking:] {
				w.pool.Adopt(run)
			}
			waits++
		})
		if waits != 1 || p.Lacks() != lacking || p.Confirmed() != (lacking == 0) {
			t.Errorf("from entry %d on: after %d waits it lacks %d runs, want %d", first, waits, p.Lacks(), lacking)
		}
	}
}

// Its runs come in any order and form, and it is searched as the replica does, after each part.
func TestASegmentThatIsFarAheadOfTheDoorsGetsEveryRunInTheEnd(t *testing.T) {
	random, skips := rand.New(rand.NewPCG(11, 12)), 0
	for round := range 60 {
		w, runs := newWorld(t), make([]*pool.Run, manyEntries/2+random.IntN(3*manyEntries))
		var late []*pool.Run
		first, share := random.IntN(len(runs)/2), random.IntN(5)
		for i := range runs {
			runs[i] = pool.Draft(pool.Stub(protocol.ID{byte(i), byte(i >> 8)}, protocol.Signature{1}))
			if w.writers[1].List(runs[i], start); i >= first && random.IntN(4) < share {
				late = append(late, runs[i])
			} else {
				w.makeRoutine([]*pool.Run{w.pool.Adopt(runs[i])})
			}
		}
		if round%2 == 0 {
			random.Shuffle(len(late), reflect.Swapper(late))
		}
		forms := []pool.Form{pool.Short, pool.Named, pool.Stubs}[:1+round%3]
		p := ReadPacked(protocol.NewReader(w.writers[1].Seal(start, nothing).Pack(nil, func(i int) pool.Form { return forms[i%40%len(forms)] })), w.g)
		if p.Guess(w.pool, func() {}); p.skipped {
			skips++
		} else if len(forms) < 3 && p.Lacks() != len(late) {
			t.Fatalf("round %d: it lacks %d runs, want %d", round, p.Lacks(), len(late))
		}
		for tries, finding := 0, p.Search(w.pool); finding != Complete; tries, finding = tries+1, p.Search(w.pool) {
			switch {
			case tries > 100, finding == Lacking && len(late) == 0:
				t.Fatalf("round %d: it is stuck with %d runs lacking", round, p.Lacks())
			case finding == Laborious:
				p.GuessOn(w.pool)
			default:
				count := min(1+random.IntN(2*manyEntries), len(late))
				for _, run := range late[:count] {
					w.pool.Adopt(run)
				}
				w.makeRoutine(late[:count])
				late = late[count:]
			}
		}
		s, err := p.Unpack(w.pool.Adopt)
		if err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		w.lanes.Add(s)
		for i, e := range s.Entries.All() {
			if e.Run.Digest != runs[i].Digest {
				t.Fatalf("round %d: entry %d has another's seat", round, i)
			}
		}
	}
	if skips < 10 {
		t.Errorf("only %d links stopped early", skips)
	}
}
