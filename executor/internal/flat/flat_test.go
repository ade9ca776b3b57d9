package flat

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
)

type padded struct {
	Small uint8
	Large uint64
}

type tables struct {
	Store
	pairs *Map[uint32, padded]
	queue *Queue[uint32]
}

func newTables() *tables {
	t := new(tables)
	t.pairs, t.queue = NewMap[uint32, padded](&t.Store, "pairs", 5000), NewQueue[uint32](&t.Store, "queue", 1<<16)
	return t
}

// model is what tables should hold.
type model struct {
	pairs map[uint32]padded
	queue []uint32
}

func (m *model) change(t *tables, random *rand.Rand) {
	key := random.Uint32N(5000)
	ref := t.pairs.Find(&key)
	if ref != 0 && random.IntN(2) == 0 {
		t.pairs.Remove(ref)
		delete(m.pairs, key)
	} else {
		if ref == 0 {
			ref = t.pairs.Add(&key)
		}
		m.pairs[key] = padded{uint8(key), random.Uint64()}
		*t.pairs.Value(ref) = m.pairs[key]
	}
	if len(m.queue) > 0 && random.IntN(5) < 2 {
		t.queue.Pop()
		m.queue = m.queue[1:]
	} else {
		t.queue.Push(key)
		m.queue = append(m.queue, key)
	}
}

func (m *model) matches(t *tables) bool {
	for key, value := range m.pairs {
		if ref := t.pairs.Find(&key); ref == 0 || *t.pairs.Value(ref) != value {
			return false
		}
	}
	for i, value := range m.queue {
		if *t.queue.Peek(i) != value {
			return false
		}
	}
	return t.pairs.Len() == len(m.pairs) && len(slices.Collect(t.pairs.Refs())) == len(m.pairs) && t.queue.Len() == len(m.queue)
}

func TestAFrozenStateIsUntouchedByLaterChanges(t *testing.T) {
	live, now, random := newTables(), model{pairs: map[uint32]padded{}}, rand.New(rand.NewPCG(1, 1))
	for round := range 20 {
		then, shapes := model{maps.Clone(now.pairs), slices.Clone(now.queue)}, []Shape{}
		for _, r := range live.Regions {
			shapes = append(shapes, r.Freeze())
		}
		loaded, done := newTables(), make(chan error, 1)
		load := func() {
			defer close(done)
			for i, r := range live.Regions {
				r.Thaw()
				if err := loaded.Regions[i].Load(shapes[i], bytes.NewReader(frozen(r))); err != nil {
					done <- err
					return
				}
			}
			loaded.Reindex()
		}
		if round%2 == 0 {
			go load()
		}
		for range 3000 {
			now.change(live, random)
		}
		if round%2 == 1 {
			load()
		}
		if err := <-done; err != nil || !then.matches(loaded) || !now.matches(live) {
			t.Fatalf("round %d: the tables differ from their models: %v", round, err)
		}
	}
}

func TestPaddingIsSavedAsZeros(t *testing.T) {
	var s Store
	_, value := NewPool[padded](&s, "values", 1).Add()
	r := s.Regions[0]
	copy(r.live, bytes.Repeat([]byte{0xff}, r.CellBytes))
	value.Small, value.Large = 0, 0
	r.Freeze()
	if r.Thaw(); !bytes.Equal(frozen(r), make([]byte, r.CellBytes)) {
		t.Errorf("it is saved as %x", frozen(r))
	}
}

func frozen(r *Region) []byte {
	var all bytes.Buffer
	_ = r.WriteFrozen(&all) // a Buffer takes all
	return all.Bytes()
}

// collector collects garbage before it reads what it is given.
type collector struct{ bytes.Buffer }

func (c *collector) Write(p []byte) (int, error) {
	for range 3 {
		runtime.GC()
		time.Sleep(time.Millisecond) // for the cleanups
	}
	return c.Buffer.Write(p)
}

func TestARegionStaysMappedWhileItIsWritten(t *testing.T) {
	a := newArray[uint8](new(Store), "bytes", 1)
	a.push(7)
	a.Freeze()
	a.Thaw()
	var got collector
	if err := a.WriteFrozen(&got); err != nil || got.String() != "\x07" {
		t.Errorf("it wrote %q, with %v", got.String(), err)
	}
}
