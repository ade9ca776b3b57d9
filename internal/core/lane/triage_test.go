package lane

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
	"tidewater/protocol"
)

func TestATriageNamesWhatIsUnusualAndChangesNothingInTheLog(t *testing.T) {
	random, w := rand.New(rand.NewPCG(5, 6)), newWorld(t)
	for round := range 300 {
		var want []int
		var unsated []*pool.Run
		oldest := ^logaddr.Loc(0)
		for i := range random.IntN(40) {
			run, loc, flaw := w.run(1+random.IntN(3)), logaddr.Loc(2+random.IntN(1<<30)), random.IntN(5+round%30)
			if run.SetRecord(loc, loc); flaw == 0 {
				run.SetRecord(loc, loc-1)
			}
			if run.SetListed(flaw != 1); flaw == 2 {
				run.Watch()
			}
			if flaw == 1 || flaw == 2 {
				unsated = append(unsated, run)
			}
			if flaw != 3 {
				w.pool.Keep(run)
			}
			if w.writers[1].List(run, start+protocol.Stamp(random.IntN(1<<20))); flaw == 0 || flaw == 3 {
				want = append(want, i)
			} else {
				oldest = min(oldest, loc)
			}
		}
		p := ReadPacked(protocol.NewReader(w.writers[1].Seal(start, nothing).Pack(nil, func(int) pool.Form { return pool.Short })), w.g)
		p.Guess(w.pool, nil)
		s, err := p.Unpack(w.pool.Adopt)
		if err != nil {
			t.Fatal(err)
		}
		var got []int
		for i := range s.Unusual() {
			got = append(got, i)
		}
		if !slices.Equal(got, want) || s.Triage.Oldest != oldest {
			t.Fatalf("round %d: %v are unusual and the oldest is %d, want %v and %d", round, got, s.Triage.Oldest, want, oldest)
		}
		seen := s.Triage.Unsated(&s.Entries)
		if !slices.EqualFunc(seen, unsated, func(e Entry, run *pool.Run) bool { return e.Run == run }) {
			t.Fatalf("round %d: the relay would see %d entries, and not the %d that it must", round, len(seen), len(unsated))
		}
		triaged := s.AppendLogged(nil)
		if s.Triage = nil; !bytes.Equal(triaged, s.AppendLogged(nil)) {
			t.Fatalf("round %d: the triage changes the record", round)
		}
	}
}
