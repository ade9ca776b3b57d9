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
}

type settledBlock struct {
	Frame   hexBytes `json:"frame"`
	Size    uint64   `json:"size"`
	Settled int64    `json:"settled_ms"`
}

func makeSettledVectors() *settledVectors {
	v := &settledVectors{CaughtUp: new(CaughtUp).AppendFrame(nil)}
	for _, lag := range []Stamp{0, Millisecond, 237 * Millisecond, 9999 * Millisecond, 60 * Second} {
		entry := Entry{Time: EntryTime(sampleExpiry+4321, sampleExpiry-lag)}
		v.Entries = append(v.Entries, settledEntry{entry.Time, int64(entry.Settled() / Millisecond)})
	}
	var plain Result
	plain.SetSettled(sampleExpiry - 237*Millisecond)
	for _, checkpoint := range []Hash{plain.Checkpoint, {}, {1: 1, 8: 1}, {1: 1, 31: 1}} {
		result := Result{Height: 3, Size: 7, Time: sampleExpiry, Checkpoint: checkpoint}
		frame := certify(sampleGenesis(5), Commit{Result: result}).AppendFrame(nil)
		v.Certificates = append(v.Certificates, settledBlock{frame, result.Size, int64(result.Settled() / Millisecond)})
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
