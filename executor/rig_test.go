package executor

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"

	"tidewater/grant"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

const today = 1_800_000_000 * protocol.Second

var testVenue = grant.Venue{Network: protocol.Hash{1}, Name: "sums"}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keyOf(i int) protocol.PublicKey {
	return protocol.PublicKey{byte(i), byte(i >> 8), byte(i >> 16), 1}
}

func nonceAt(now protocol.Stamp) uint64 { return uint64(now/protocol.Millisecond) << 22 }

// sums is a venue that adds up each owner's numbers. Its events are padded to a length.
type sums struct {
	*Executor
	totals  *Map[protocol.PublicKey, uint64]
	padding int
	output  *bytes.Buffer
	saved   []Snapshot
}

// newSums keeps its grants in dir, and its other files on files, unless that is nil.
func newSums(dir string, files disk.FS, change func(*Config)) *sums {
	s := &sums{output: new(bytes.Buffer)}
	config := Config{Dir: dir, Venue: testVenue, files: files, Output: s.output, Saved: func(saved Snapshot) { s.saved = append(s.saved, saved) }}
	if change != nil {
		change(&config)
	}
	s.Executor = New(config)
	s.totals = NewMap[protocol.PublicKey, uint64](s.Executor, "totals", 1000)
	return s
}

func (s *sums) open() error { return s.Open(s.add) }

func openSums(t testing.TB, dir string, files disk.FS) *sums {
	s := newSums(dir, files, nil)
	must(0, s.open())
	t.Cleanup(func() { _ = s.Close() }) // tests that care have closed it
	return s
}

func (s *sums) add(call *Call) {
	amount, _ := strconv.ParseUint(string(call.Payload), 10, 64) // junk adds nothing
	total, err := s.totals.Put(call.Owner)
	if err == nil {
		err = s.Spend(call)
	}
	if err != nil {
		s.emitRefusal(call, err)
		return
	}
	*total += amount
	s.Emit(call.Owner, fmt.Appendf(nil, "%*d", s.padding, *total))
}

// feed executes up to a position. Each entry is a second after the last.
func (s *sums) feed(end int, call func(position int) protocol.Call) error {
	first := int(s.Next())
	return s.Apply(func(yield func(protocol.Entry, protocol.Call) bool) {
		for i := first; i < end; i++ {
			if !yield(protocol.Entry{Position: uint64(i), Time: today + protocol.Stamp(i)*protocol.Second, ID: protocol.ID{0x7f}}, call(i)) {
				return
			}
		}
	})
}

func usualCall(position int) protocol.Call {
	return protocol.Call{Account: keyOf(position % 7), Nonce: uint64(position / 8), Payload: strconv.AppendInt(nil, int64(position), 10)}
}

// send executes one call, and returns its lines.
func (s *sums) send(key protocol.PublicKey, payload []byte) (string, error) {
	s.output.Reset()
	err := s.feed(int(s.Next())+1, func(i int) protocol.Call { return protocol.Call{Account: key, Nonce: uint64(i), Payload: payload} })
	if err == nil {
		err = s.Sync()
	}
	return s.output.String(), err
}
