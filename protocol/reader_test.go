package protocol_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"tidewater/protocol"
)

func TestAVarintIsReadWholeOrNotAtAll(t *testing.T) {
	for _, want := range []int64{0, -1, 63, 64, -65, 1 << 40, math.MaxInt64, math.MinInt64} {
		b := binary.AppendVarint([]byte{7}, want)
		for end := 1; end <= len(b); end++ {
			r := protocol.NewReader(b[:end])
			r.Uint8()
			got, err := r.Varint(), r.Finish()
			if whole := end == len(b); whole != (err == nil) || whole && got != want || !whole && got != 0 {
				t.Errorf("%d bytes of %d give %d, %v", end-1, want, got, err)
			}
		}
	}
	r := protocol.NewReader(append(bytes.Repeat([]byte{0x81}, binary.MaxVarintLen64), 1, 1))
	if r.Uvarint() != 0 || r.Err() == nil || r.Len() != 0 || r.Uvarint() != 0 {
		t.Errorf("a number of eleven bytes leaves %d, with %v", r.Len(), r.Err())
	}
}
