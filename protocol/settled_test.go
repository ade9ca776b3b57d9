package protocol

import (
	"math/rand/v2"
	"testing"
)

const settledVectorsPath = "testdata/settled.json"

// settledVectors is read by every client's tests. Its network is that of vectors.json.
type settledVectors struct {
	Entries      []settledEntry `json:"entries"`
	Certificates []settledBlock `json:"certificates"`
	// CaughtUp is the frame that may follow any of the certificates.
	CaughtUp hexBytes `json:"caught_up"`
}

type settledEntry struct {
	Time    Stamp `json:"time"`
	Settled int64 `json:"settled_ms"`
	// Holds says that from edition 8 on, the entry releases no taker.
	Holds bool `json:"holds"`
}

type settledBlock struct {
	Frame    hexBytes `json:"frame"`
	Size     uint64   `json:"size"`
	Settled  int64    `json:"settled_ms"`
	Edition8 bool     `json:"edition_8"`
}

var markedCheckpoint = Hash(append(make([]byte, len(Hash{})-len(HoldMark)), HoldMark...))

func makeSettledVectors() *settledVectors {
	v := &settledVectors{CaughtUp: new(CaughtUp).AppendFrame(nil)}
	for _, lag := range []Stamp{0, Millisecond, 237 * Millisecond, 9998 * Millisecond, 9999 * Millisecond, 60 * Second} {
		entry := Entry{Time: EntryTime(sampleExpiry+4321, sampleExpiry-lag)}
		v.Entries = append(v.Entries, settledEntry{entry.Time, int64(entry.Settled() / Millisecond), !Releases(entry.Settled())})
	}
	var plain, served, held Result
	served.SetHeldSettled(sampleExpiry - 237*Millisecond)
	held.SetHeldSettled(0)
	plain.SetSettled(sampleExpiry - 237*Millisecond)
	for _, checkpoint := range []Hash{plain.Checkpoint, {}, {1: 1, 8: 1}, {1: 1, 31: 1}, served.Checkpoint, held.Checkpoint, markedCheckpoint} {
		result := Result{Height: 3, Size: 7, Time: sampleExpiry, Checkpoint: checkpoint}
		frame := certify(sampleGenesis(5), Commit{Result: result}).AppendFrame(nil)
		v.Certificates = append(v.Certificates, settledBlock{frame, result.Size, int64(result.Settled() / Millisecond), result.HoldsTakers()})
	}
	return v
}

func TestEntriesGiveTheSettledTimeAndTheirTimesNeverFall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	watermark, settled, last := sampleExpiry, Stamp(0), sampleExpiry
	for range 100_000 {
		watermark += Stamp(random.Int64N(int64([]Stamp{1, Millisecond, 30 * Millisecond, 12 * Second}[random.IntN(4)])))
		entry := Entry{Time: EntryTime(watermark, settled)}
		if entry.Time < last || entry.Time <= watermark || entry.Time >= watermark+2*Millisecond {
			t.Fatalf("the time is %d after %d, at the watermark %d", entry.Time, last, watermark)
		}
		if want := max(settled, watermark.WholeMilliseconds()-9999*Millisecond); entry.Settled().WholeMilliseconds() != want {
			t.Fatalf("the entry gives %d, not %d", entry.Settled(), want)
		}
		last, settled = entry.Time, max(settled, (watermark-Stamp(random.Int64N(int64(300*Millisecond)))).WholeMilliseconds())
	}
}

func TestTrapASettledTimeIsNoCheckpoint(t *testing.T) {
	var plain Result
	plain.SetSettled(sampleExpiry)
	taken := Result{Checkpoint: Hash{0: 1, 31: 1}}
	if plain.HasCheckpoint() || plain.Settled() != sampleExpiry || !taken.HasCheckpoint() || taken.Settled() != 0 {
		t.Fatalf("%+v and %+v are confused", plain, taken)
	}
}

func TestAResultShowsItsEditionAndKeepsItsSettledTime(t *testing.T) {
	for _, settled := range []Stamp{0, Millisecond, sampleExpiry} {
		var old, held Result
		old.SetSettled(settled)
		held.SetHeldSettled(settled)
		if old.HoldsTakers() || !held.HoldsTakers() || old.Settled() != settled || held.Settled() != settled {
			t.Errorf("%+v and %+v do not give %d", old, held, settled)
		}
	}
}

// Term 0 ends at position 10, and term 1 at 20. The page's certificate is of term 2.
func TestOnlyAnEntryOfEdition8HoldsTakers(t *testing.T) {
	for firstHolding := range 4 {
		g := sampleGenesis(5).Keeping(nil)
		var results [3]Result
		for term := range results {
			if results[term] = (Result{Size: uint64(10 * (term + 1)), Checkpoint: Hash{31: 1}}); term >= firstHolding {
				results[term].Checkpoint = markedCheckpoint
			}
		}
		g.chain.later.Store(&[]*Genesis{seatedAfter(results[0]), seatedAfter(results[1])})
		page := Proven{Certificate: &Certificate{Commit: Commit{View: 2 << termViewBits, Result: results[2]}}}
		for position := range uint64(30) {
			page.Entries = append(page.Entries, Entry{Position: position, Time: EntryTime(sampleExpiry, 0)})
		}
		page.NoteEditions(g)
		for _, e := range page.Entries {
			if old := int(e.Position/10) < firstHolding; Releases(e.Settled()) != old || old && e.Settled() != sampleExpiry-LongestStage {
				t.Errorf("with edition 8 from term %d, position %d gives %d", firstHolding, e.Position, e.Settled())
			}
		}
	}
}

func seatedAfter(seam Result) *Genesis {
	return &Genesis{handover: &Handover{Certificate: &Certificate{Commit: Commit{Result: seam}}}}
}
