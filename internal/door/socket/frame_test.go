package socket

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/gobwas/ws"
)

const fuzzLimit = 300

// parseAll lists what a parser finds when it is given step bytes at a time.
func parseAll(t *testing.T, input []byte, step int) (found []string) {
	var p parser
	var s scratch
	for chunk := range slices.Chunk(input, step) {
		for data := bytes.Clone(chunk); len(data) > 0; {
			op, payload, rest, fault := p.next(data, fuzzLimit, &s)
			if fault != nil {
				return append(found, fmt.Sprint("fault ", fault.code))
			}
			if op != ws.OpContinuation {
				found = append(found, fmt.Sprintf("%d %x", op, payload))
			}
			if len(rest) >= len(data) || cap(p.message) > 2*fuzzLimit || len(p.stub) >= maxControlFrame {
				t.Fatalf("%d of %d bytes are left, and %d and %d are held", len(rest), len(data), cap(p.message), len(p.stub))
			}
			data = rest
		}
	}
	return found
}

// readAll is the plain way to do the same, with all the input at hand.
func readAll(input []byte) (found []string) {
	reader, state := bytes.NewReader(input), ws.StateServerSide
	var joined []byte
	var kind ws.OpCode
	for {
		header, err := ws.ReadHeader(reader)
		switch {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return found
		case err != nil || ws.CheckHeader(header, state) != nil:
			return append(found, fmt.Sprint("fault ", ProtocolError))
		case header.OpCode.IsData() && header.Length > int64(fuzzLimit-len(joined)):
			return append(found, fmt.Sprint("fault ", TooBig))
		case header.Length > int64(reader.Len()):
			return found
		}
		payload := make([]byte, header.Length)
		for i := range payload {
			payload[i] = must(reader.ReadByte()) ^ header.Mask[i%4]
		}
		if header.OpCode.IsControl() {
			found = append(found, fmt.Sprintf("%d %x", header.OpCode, payload))
			continue
		}
		kind, joined, state = kind|header.OpCode, append(joined, payload...), state.Set(ws.StateFragmented)
		if header.Fin {
			found = append(found, fmt.Sprintf("%d %x", kind, joined))
			kind, joined, state = 0, nil, ws.StateServerSide
		}
	}
}

func FuzzFramingDoesNotDependOnHowBytesAreCut(f *testing.F) {
	long := noise(1, 200)
	for _, step := range []uint8{0, 2, 12, 150, 255} {
		f.Add(slices.Concat(message(""), message(string(long)), frame(ws.OpPing, true, long[:125]), frame(ws.OpText, true, long[:1])), step)
		f.Add(slices.Concat(frame(ws.OpBinary, false, long), frame(ws.OpClose, true, nil), frame(ws.OpContinuation, false, nil),
			frame(ws.OpContinuation, true, long[:99]), frame(ws.OpBinary, false, long), frame(ws.OpContinuation, true, long)), step)
		f.Add([]byte{0x89, 0xff, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2, 3, 4, 5, 0x82, 0xff, 0x7f, 255, 255, 255, 255, 255, 255, 255, 0, 0, 0, 0}, step)
	}
	f.Fuzz(func(t *testing.T, input []byte, step uint8) {
		if got, want := parseAll(t, input, int(step)+1), readAll(input); !slices.Equal(got, want) {
			t.Errorf("found %q, not %q", got, want)
		}
	})
}
