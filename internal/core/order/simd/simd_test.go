package simd

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/protocol"
)

func randomCodes(r *rand.Rand, count int) []int32 {
	codes := make([]int32, count)
	for i := range codes {
		codes[i] = [...]int32{math.MinInt32, math.MaxInt32, r.Int32N(3) - 1, int32(r.Uint32())}[r.IntN(4)]
	}
	return codes
}

func randomRow(r *rand.Rand, lanes int, padding protocol.Stamp) []protocol.Stamp {
	row := slices.Repeat([]protocol.Stamp{padding}, Padded(lanes))[:lanes]
	for i := range row {
		row[i] = protocol.Stamp([...]int64{0, 1 << 62, 1<<62 - 1, r.Int64N(3), r.Int64N(1 << 62)}[r.IntN(5)])
	}
	return row
}

func eachKernel(t *testing.T, check func(t *testing.T, k Kernel, r *rand.Rand, lanes int)) {
	for k := range Best() + 1 {
		t.Run(k.String(), func(t *testing.T) {
			r := rand.New(rand.NewPCG(1, 2))
			for trial := range 31 * 20 {
				check(t, k, r, 5+trial%31*4)
			}
		})
	}
}

func TestScan(t *testing.T) {
	eachKernel(t, func(t *testing.T, k Kernel, r *rand.Rand, lanes int) {
		tiles, query := randomCodes(r, Columns*Columns*lanes), randomCodes(r, lanes)
		which, most := uint16(1+r.IntN(1<<Columns-1)), r.IntN(lanes/2+1)
		var hits, wantHits [Columns]uint16
		var want uint16
		for tile := range Columns {
			for column := range Columns {
				above := 0
				for lane, code := range query {
					if tiles[(tile*lanes+lane)*Columns+column] > code {
						above++
					}
				}
				if which>>tile&1 != 0 && above <= most {
					wantHits[tile] |= 1 << column
					want |= 1 << tile
				}
			}
		}
		if got := k.Scan(&hits, tiles, which, query, most); got != want || hits != wantHits {
			t.Fatalf("%d lanes: got %x %x, want %x %x", lanes, got, hits, want, wantHits)
		}
	})
}

func TestMinima(t *testing.T) {
	eachKernel(t, func(t *testing.T, k Kernel, r *rand.Rand, lanes int) {
		tile, got := make([]int32, lanes*Columns), randomCodes(r, lanes*Columns)
		want, column := slices.Clone(got), r.IntN(Columns)
		for i := range tile {
			tile[i] = int32(r.Uint32())
		}
		for lane := range lanes {
			want[lane*Columns+column] = slices.Min(tile[lane*Columns:][:Columns])
		}
		if k.Minima(got[column:], tile); !slices.Equal(got, want) {
			t.Fatalf("column %d: got %v, want %v", column, got, want)
		}
	})
}

func TestSelector(t *testing.T) {
	eachKernel(t, func(t *testing.T, k Kernel, r *rand.Rand, lanes int) {
		tile, rank := randomCodes(r, lanes*Columns), r.IntN(lanes)
		for column, got := range NewSelector(lanes, rank).Of(k, tile) {
			var codes []int32
			for lane := range lanes {
				codes = append(codes, tile[lane*Columns+column])
			}
			if slices.Sort(codes); got != codes[rank] {
				t.Fatalf("rank %d of %v is not %d", rank, codes, got)
			}
		}
	})
}

func TestSift(t *testing.T) {
	eachKernel(t, func(t *testing.T, k Kernel, r *rand.Rand, lanes int) {
		live, picks, most := make([]Bits, 1+r.IntN(SiftSheets)), make([]uint8, lanes), r.IntN(lanes/4+1)
		rows := make([]Bits, len(live)*lanes*Grades)
		for lane := range picks {
			picks[lane] = uint8(r.IntN(Grades))
		}
		var passed, wantPassed [SiftSheets]Bits
		var want uint64
		for i := range len(live) * SheetColumns {
			sheet, word, bit := i/SheetColumns, i%SheetColumns/64, uint64(1)<<(i%64)
			count, first := [...]int{most, most + 1, r.IntN(lanes + 1)}[r.IntN(3)], r.IntN(lanes)
			for lane := first; lane < first+count; lane++ {
				rows[(sheet*lanes+lane%lanes)*Grades+int(picks[lane%lanes])][word] |= bit
			}
			if r.IntN(1<<word) == 0 {
				if live[sheet][word] |= bit; count <= most {
					wantPassed[sheet][word] |= bit
					want |= 1 << (i / 64)
				}
			}
		}
		if got := k.Sift(&passed, rows, picks, live, most); got != want || passed != wantPassed {
			t.Fatalf("%d lanes: got %x %x, want %x %x", lanes, got, passed, want, wantPassed)
		}
	})
}

func TestLeadsAndNth(t *testing.T) {
	eachKernel(t, func(t *testing.T, k Kernel, r *rand.Rand, lanes int) {
		target, row, leads := randomRow(r, lanes, math.MaxInt64), randomRow(r, lanes, 1<<62), randomRow(r, lanes, 0)
		bar, want := min(row[0], 1<<62-2), 0
		got := k.Leads(leads, target, row, bar)
		for lane, lead := range leads {
			if lead != target[lane]-row[lane] {
				t.Fatalf("lane %d of %d: lead %d from %d and %d", lane, lanes, lead, target[lane], row[lane])
			}
			if lead <= bar {
				want++
			}
		}
		if got != want {
			t.Fatalf("%d lanes: counted %d, want %d", lanes, got, want)
		}
		for _, values := range [][]protocol.Stamp{row, leads} {
			for n, want := range slices.Sorted(slices.Values(values)) {
				if got := k.Nth(values, n); got != want {
					t.Fatalf("Nth(%v, %d) = %d, want %d", values, n, got, want)
				}
			}
		}
	})
}

// BenchmarkScan times 16 tiles of 21 lanes, drawn from a set that fits the second-level cache.
func BenchmarkScan(b *testing.B) {
	const groups, lanes = 16, 21
	r := rand.New(rand.NewPCG(1, 2))
	tiles := randomCodes(r, groups*Columns*Columns*lanes)
	query := randomCodes(r, Padded(lanes))
	var hits [Columns]uint16
	for k := range Best() + 1 {
		b.Run(k.String(), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				k.Scan(&hits, tiles[i%groups*len(tiles)/groups:], 0xffff, query[:lanes], 5)
			}
		})
	}
}

func BenchmarkNth(b *testing.B) {
	for k := range Best() + 1 {
		b.Run(k.String(), func(b *testing.B) {
			row := randomRow(rand.New(rand.NewPCG(1, 2)), 21, 1<<62)
			for b.Loop() {
				k.Nth(row, 10)
			}
		})
	}
}

func TestOffsets(t *testing.T) {
	eachKernel(t, func(t *testing.T, k Kernel, r *rand.Rand, lanes int) {
		base, row := protocol.Stamp(2*OffsetRange+r.Int64N(1<<60)), randomRow(r, lanes, Missing)
		want, wantFar := make([]int32, lanes), r.IntN(2) == 0
		for lane := range row {
			want[lane] = [...]int32{-OffsetRange, OffsetRange - 1, r.Int32N(OffsetRange), math.MaxInt32}[r.IntN(4)]
			if row[lane] = base + protocol.Stamp(want[lane]); want[lane] == math.MaxInt32 {
				row[lane] = Missing
			}
		}
		if lane := r.IntN(lanes); wantFar {
			offset := [...]protocol.Stamp{-OffsetRange - 1, OffsetRange, 1 << 32}[r.IntN(3)]
			row[lane], want[lane] = base+offset, int32(offset)
		}
		codes := make([]int32, lanes, Padded(lanes))
		if far := k.Offsets(codes, row, base); far != wantFar || !slices.Equal(codes, want) {
			t.Fatalf("%d lanes: got %v %v, want %v %v", lanes, codes, far, want, wantFar)
		}
	})
}

func TestEveryKernelFindsTheColumnsThatFollow(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		lanes, want := 4*(1+r.IntN(8))+1, uint16(r.Uint32())
		before, tile := make([]int32, lanes*Columns), make([]int32, lanes*Columns)
		breaker := r.IntN(lanes)
		for lane := range lanes {
			code := []int32{math.MaxInt32, r.Int32N(1000) - 500}[r.IntN(2)]
			before[lane*Columns+Columns-1] = code
			for column := range Columns {
				switch breaks := lane == breaker && want>>column&1 == 0; {
				case breaks && code == math.MaxInt32:
					code = r.Int32N(1000)
				case breaks:
					code = []int32{math.MaxInt32, code, code + 2}[r.IntN(3)]
				case code != math.MaxInt32:
					code++
				}
				tile[lane*Columns+column] = code
			}
		}
		for k := range Best() + 1 {
			if got := k.Following(tile, before); got != want {
				t.Fatalf("%v gives %016b, want %016b", k, got, want)
			}
		}
	}
}
