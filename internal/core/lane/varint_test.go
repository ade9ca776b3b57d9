package lane

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
	"tidewater/protocol"
)

func TestNumbersAreWrittenAsTheStandardLibraryWritesThem(t *testing.T) {
	for bit := range 64 {
		for _, v := range []uint64{1<<bit - 1, 1 << bit, 1<<bit + 1, 0x5a5a5a5a5a5a5a5a >> bit, -(1 << bit)} {
			if !bytes.Equal(appendUvarint([]byte{9}, v), binary.AppendUvarint([]byte{9}, v)) ||
				!bytes.Equal(appendVarint(nil, int64(v)), binary.AppendVarint(nil, int64(v))) {
				t.Errorf("%#x is written wrongly", v)
			}
		}
	}
}

func TestPlacesAreWrittenAlikeOneByOneAndTogether(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for round := range 2000 {
		places, width := make([]place, 1+random.IntN(2*sumSpan)), 1+round%64
		step := func() uint64 {
			return (1<<random.IntN(width) - 1) | random.Uint64()>>(64-random.IntN(width)) + uint64(random.IntN(2))
		}
		var at place
		var want []byte
		for i := range places {
			gap, move := step(), int64(step())*int64(1-2*random.IntN(2))
			at = place{at.stamp + protocol.Stamp(gap), at.loc + logaddr.Loc(move)}
			if places[i] = at; i > 0 {
				want = binary.AppendVarint(binary.AppendUvarint(want, gap), move)
			}
		}
		if got := appendPlaces([]byte{9}, places); got[0] != 9 || !bytes.Equal(got[1:], want) {
			t.Fatalf("%v are written as %x, want %x", places, got[1:], want)
		}
	}
}

func TestEntriesAreReadAsTheyWerePackedWhateverTheirGaps(t *testing.T) {
	random, w := rand.New(rand.NewPCG(7, 8)), newWorld(t)
	for round := range 200 {
		at := start
		for range random.IntN(30) {
			at += protocol.Stamp(1<<random.IntN(16) - random.IntN(2))
			w.writers[1].List(w.run(1+random.IntN(8)/7), at)
		}
		s := w.writers[1].Seal(start, nothing)
		r := protocol.NewReader(s.Pack(nil, func(int) pool.Form { return pool.Form(random.IntN(8) / 7) }))
		p := ReadPacked(r, w.g)
		if r.Finish() != nil || p.Txs != s.Txs || p.Len() != s.Entries.Len() {
			t.Fatalf("round %d: %d of %d units are read: %v", round, p.Txs, s.Txs, r.Err())
		}
		for i, e := range s.Entries.All() {
			if p.reports[i].Stamp != e.Stamp || p.keys[i] != e.Run.Key() {
				t.Fatalf("round %d: entry %d has changed", round, i)
			}
		}
	}
}
