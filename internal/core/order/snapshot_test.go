package order

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"tidewater/protocol"
)

// busySnapshots returns the fullest state of each of some five-lane worlds.
func busySnapshots() (snapshots [][]byte) {
	for seed := range uint64(40) {
		if w := randomWorld(seed); w.Lanes == 5 {
			x := newIndexed(w.Params)
			var fullest []byte
			w.play(x, func([]placed) {
				if snapshot := x.snapshot(); len(snapshot) > len(fullest) {
					fullest = snapshot
				}
			})
			snapshots = append(snapshots, fullest)
		}
	}
	return snapshots
}

func TestRestoreNamesWhatIsWrong(t *testing.T) {
	good := slices.MaxFunc(busySnapshots(), func(a, b []byte) int { return len(a) - len(b) })
	for length := range good {
		if _, err := Restore(defaults(5), good[:length], nil); err == nil {
			t.Fatalf("accepted the first %d of %d bytes", length, len(good))
		}
	}
	for cause, c := range map[string]struct {
		lanes    int
		snapshot []byte
	}{
		"left over":         {5, append(slices.Clone(good), 0)},
		"version 2":         {5, append([]byte{2}, good[1:]...)},
		"with 5 lanes":      {9, good},
		"not 4f+1":          {6, good},
		"transaction count": {5, []byte{1, 5, 0, 0, 0, 0, 0, 0, 0xfe, 0xff, 0xff, 0x7f}},
	} {
		if _, err := Restore(defaults(c.lanes), c.snapshot, nil); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func TestSnapshotKeepsWhatNoLaneLists(t *testing.T) {
	one, other := New(defaults(5)), New(defaults(5))
	for i := range byte(3) {
		one.Add(protocol.Ref{i})
		other.Add(protocol.Ref{2 - i})
	}
	restored, err := Restore(defaults(5), one.snapshot(), nil)
	if err != nil || restored.Pending() != 3 || !bytes.Equal(restored.snapshot(), other.snapshot()) {
		t.Errorf("the states differ: %v", err)
	}
}

func FuzzRestore(f *testing.F) {
	for _, snapshot := range busySnapshots() {
		f.Add(snapshot)
	}
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		visited := 0
		o, err := Restore(defaults(5), snapshot, func(protocol.Ref, Slot) { visited++ })
		if err != nil {
			return
		}
		again, err := Restore(defaults(5), o.snapshot(), nil)
		if err != nil || again.Pending() != visited {
			t.Fatalf("its own snapshot does not restore: %v", err)
		}
		if out := o.Advance(slices.Repeat([]Stamp{Missing - 1}, 5), nil); len(out)+o.Pending() != visited {
			t.Fatalf("%d out and %d pending, of %d", len(out), o.Pending(), visited)
		}
	})
}

func TestARowIsWrittenInVarintsOfEveryLength(t *testing.T) {
	for bit := range 62 {
		for _, gap := range []Stamp{1<<bit - 1, 1 << bit, -1 << bit, -1<<bit - 1} {
			from := max(0, -gap)
			want := binary.AppendVarint([]byte{1}, int64(gap))
			if got := appendRow(nil, []Stamp{from + gap, Missing}, []Stamp{from, 0}); !bytes.Equal(got, want) {
				t.Fatalf("a gap of %d is %x, want %x", gap, got, want)
			}
		}
	}
}

func (o *Order) snapshot() []byte {
	b, _ := o.Freeze().AppendSnapshot(nil)
	return b
}
