package protocol

import (
	"math/rand/v2"
	"testing"
)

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
