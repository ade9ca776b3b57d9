package protocol

import (
	"math/rand/v2"
	"reflect"
	"sort"
	"testing"
	"time"
)

const settledVectorsPath = "testdata/settled.json"

// settledVectors is read by every client's tests. Its network is that of vectors.json.
type settledVectors struct {
	Entries      []settledEntry `json:"entries"`
	Certificates []settledBlock `json:"certificates"`
	// CaughtUp is the frame that may follow any of the certificates.
	CaughtUp hexBytes `json:"caught_up"`
}

// settledTime is what an entry or a certificate gives.
type settledTime struct {
	// Settled is in whole milliseconds, and Code is that of its limit. Before edition 8 an entry has none.
	Settled int64 `json:"settled_ms"`
	Code    int64 `json:"code"`
	// Longest is the longest delay of a call placed an hour before that it ends, or -1.
	Longest int64 `json:"longest_ms"`
}

type settledEntry struct {
	Time Stamp `json:"time"`
	settledTime
}

type settledBlock struct {
	Frame hexBytes `json:"frame"`
	Size  uint64   `json:"size"`
	settledTime
	Edition8 bool `json:"edition_8"`
}

var markedCheckpoint = Hash(append(make([]byte, len(Hash{})-len(HoldMark)), HoldMark...))

func describeSettled(settled Stamp) settledTime {
	whole := settled.WholeMilliseconds()
	tooLong := sort.Search(4_000_000, func(ms int) bool { return !Releases(settled, whole-3600*Second, time.Duration(ms)*time.Millisecond) })
	return settledTime{int64(whole / Millisecond), int64(codeOf(settled)), int64(tooLong - 1)}
}

func makeSettledVectors() *settledVectors {
	v := &settledVectors{CaughtUp: new(CaughtUp).AppendFrame(nil)}
	var times []Stamp
	for _, lag := range []Stamp{0, Millisecond, 237 * Millisecond, LongestLag, LongestStage} {
		times = append(times, EntryTime(sampleExpiry+4321, sampleExpiry-lag))
	}
	for _, served := range []Stamp{0, 200, 299, 350, 400, 1000, 60_000, 3_000_000, 86_400_000} {
		times = append(times, LimitedEntryTime(sampleExpiry+4321, served*Millisecond))
	}
	for _, at := range times {
		entry := Entry{Time: at}
		v.Entries = append(v.Entries, settledEntry{at, describeSettled(entry.Settled())})
	}
	var plain Result
	settled := sampleExpiry - 237*Millisecond
	plain.SetSettled(settled)
	checkpoints := []Hash{plain.Checkpoint, {}, {1: 1, 8: 1}, {1: 1, 31: 1}, markedCheckpoint}
	for _, told := range []Stamp{settled, 0, Limited(settled, LeastServed), Limited(settled, Second), Limited(settled, 86400*Second)} {
		plain.SetHeldSettled(told)
		checkpoints = append(checkpoints, plain.Checkpoint)
	}
	for _, checkpoint := range checkpoints {
		result := Result{Height: 3, Size: 7, Time: sampleExpiry, Checkpoint: checkpoint}
		frame := certify(sampleGenesis(5), Commit{Result: result}).AppendFrame(nil)
		v.Certificates = append(v.Certificates, settledBlock{frame, result.Size, describeSettled(result.Settled()), result.HoldsTakers()})
	}
	return v
}

func TestALimitAllowsNoMoreThanWasServed(t *testing.T) {
	for served, want := range map[Stamp]int64{-5000: -1, 199: -1, 200: 200, 249: 200, 250: 250, 399: 350, 400: 400, 1199: 1000, 60_000: 51_200, 3_000_000: 2_867_200} {
		var result Result
		result.SetHeldSettled(Limited(sampleExpiry, served*Millisecond))
		entry := Entry{Time: LimitedEntryTime(sampleExpiry, served*Millisecond)}
		if a, b := describeSettled(result.Settled()), describeSettled(entry.Settled()); a.Longest != want || b.Longest != want || !result.HoldsTakers() {
			t.Errorf("after %d ms, a result gives %+v and an entry %+v", served, a, b)
		}
	}
}

func TestEntriesGiveTheSettledTimeAndTheirTimesNeverFall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	watermark, settled, last := sampleExpiry, Stamp(0), sampleExpiry
	for range 100_000 {
		watermark += Stamp(random.Int64N(int64([]Stamp{1, Millisecond, 30 * Millisecond, 12 * Second}[random.IntN(4)])))
		entry := Entry{Time: EntryTime(watermark, settled), unlimited: markIf(true)}
		if entry.Time < last || entry.Time <= watermark || entry.Time >= watermark+2*Millisecond {
			t.Fatalf("the time is %d after %d, at the watermark %d", entry.Time, last, watermark)
		}
		if want := max(settled, watermark.WholeMilliseconds()-9999*Millisecond); entry.Settled() != want {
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
			for lag := LongestLag + Millisecond; lag < LongestStage; lag += Millisecond { // each is a code from edition 8 on
				page.Entries = append(page.Entries, Entry{Position: position, Time: EntryTime(sampleExpiry, sampleExpiry-lag)})
			}
		}
		page.NoteEditions(g)
		for _, e := range page.Entries {
			old, plain := int(e.Position/10) < firstHolding, sampleExpiry-LongestStage+e.Time%Millisecond*Millisecond
			if Releases(e.Settled(), 0, 24*time.Hour) != old || old && e.Settled() != plain {
				t.Errorf("with edition 8 from term %d, position %d gives %d", firstHolding, e.Position, e.Settled())
			}
		}
	}
}

// A program of 0.6.0 may compare the feed's entries with those of its saved receipts.
func TestAnOldEntryAfterALongOutageEqualsItsReceipts(t *testing.T) {
	g := sampleGenesis(5)
	for lag := Stamp(0); lag <= 60*Second; lag += Millisecond {
		saved := Entry{Time: EntryTime(sampleExpiry, sampleExpiry-lag)}
		page := Proven{Certificate: &Certificate{}, Entries: []Entry{saved}}
		page.NoteEditions(g)
		read := page.Entries[0]
		if read != saved || !reflect.DeepEqual(read, saved) || !map[Entry]bool{saved: true}[read] || read.Settled() != sampleExpiry-min(lag, LongestStage) {
			t.Fatalf("the feed has %+v, which gives %d", read, read.Settled())
		}
	}
	if longest := (Entry{Time: LimitedEntryTime(sampleExpiry, MaxStamp)}); longest.code() != maxCode {
		t.Errorf("the longest limit has the code %d", longest.code())
	}
}

func seatedAfter(seam Result) *Genesis {
	return &Genesis{handover: &Handover{Certificate: &Certificate{Commit: Commit{Result: seam}}}}
}
