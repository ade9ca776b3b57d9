package lane

import (
	"bytes"
	"encoding/binary"
	"testing"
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
