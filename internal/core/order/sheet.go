package order

import (
	"iter"
	"math/bits"
	"slices"

	"tidewater/internal/core/order/simd"
)

const (
	sheetColumns = simd.SheetColumns
	// realGrades leaves the last bound to missingCode, against which no column dissents.
	realGrades = simd.Grades - 1
	// gradeSamples is how many codes are sorted for each bound that is chosen.
	gradeSamples = 3
)

// A sheet holds up to sheetColumns entries as bitmaps. For each lane it has a strip, which sorts their
// stamps into grades of about equal size. So a sheet is as sharp when lanes disagree by seconds as when they agree.
// A lane's stamps only rise, so a later report belongs in the last grade or a new one, and costs one bit.
type sheet struct {
	masks   [2]simd.Bits // by maskKind
	counts  [2]int32     // of those
	place   int32        // in the tree
	perStep int32        // the columns that fill a grade
	_       [48]byte
	tails   [MaxLanes + 3]tail // by lane
	entries [sheetColumns]entryID
}

// tail says where a strip takes its next stamp.
type tail struct{ grades, room uint8 }

// fill makes a strip from one lane's code for each column.
func (h *sheet) fill(strip *simd.Strip, lane int, codes []int32) {
	var listed [sheetColumns]uint16
	count, least := 0, int32(missingCode)
	for column, code := range codes {
		listed[count%sheetColumns] = uint16(column)
		count, least = count+oneIf(code != missingCode), min(least, code)
	}
	grades := min(count, max(1, count*realGrades/len(codes)))
	h.tails[lane] = tail{grades: uint8(grades)}

	var buffer [gradeSamples * realGrades]int32
	samples := buffer[:min(count, gradeSamples*grades)]
	for i := range samples {
		samples[i] = codes[listed[i*count/len(samples)]]
	}
	slices.Sort(samples)
	bounds := &strip.Bounds
	for grade := range bounds {
		if bounds[grade] = missingCode; grade < grades {
			bounds[grade] = samples[grade*len(samples)/grades]
		}
	}
	bounds[0] = least

	clear(strip.Later[1 : grades+1])
	for _, column := range listed[:count] {
		code := codes[column]
		grade := 8 * oneIf(bounds[8] <= code)
		grade += 4 * oneIf(bounds[grade&8+4] <= code)
		grade += 2 * oneIf(bounds[grade&12+2] <= code)
		grade += oneIf(bounds[grade&14+1] <= code)
		strip.Later[grade&15+1].Flip(int(column))
	}
	for word := range strip.Later[0] {
		later := ^uint64(0)
		strip.Later[0][word], strip.Later[simd.Grades][word] = later, 0
		for grade := 1; grade <= grades; grade++ {
			later &^= strip.Later[grade][word]
			strip.Later[grade][word] = later
		}
	}
}

// extend gives a column that had none a code, which is no lower than any in the strip.
func (h *sheet) extend(strip *simd.Strip, lane, column int, code int32) {
	t := &h.tails[lane]
	if t.room == 0 && t.grades < realGrades {
		strip.Bounds[t.grades], strip.Later[t.grades+1] = code, strip.Later[t.grades]
		t.grades, t.room = t.grades+1, uint8(h.perStep)
	}
	t.room--
	strip.Later[t.grades].Flip(column)
}

// each yields the entries of a kind. It may clear the one that it has yielded.
func (h *sheet) each(kind maskKind) iter.Seq[entryID] {
	return func(yield func(entryID) bool) {
		for word, columns := range &h.masks[kind] {
			for ; columns != 0; columns &= columns - 1 {
				if !yield(h.entries[64*word+bits.TrailingZeros64(columns)]) {
					return
				}
			}
		}
	}
}
