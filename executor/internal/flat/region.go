// Package flat keeps values that have no pointers in memory that can be saved while it changes.
// The same steps always give the same bytes, so copies can compare hashes of them.
package flat

import (
	"fmt"
	"io"
	"math/bits"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// chunkBytes is about how much is copied aside before a frozen cell changes.
const chunkBytes = 4 << 10

// writeBytes fit in the processor's cache, for a writer that reads them twice.
const writeBytes = 256 << 10

// Store is the set of regions that make up one state. The zero Store is empty.
type Store struct {
	Regions []*Region
	// Err says why a region could not be made. None may be used then.
	Err     error
	indexes []func()
}

// Reindex rebuilds what is not saved, once the regions are loaded.
func (s *Store) Reindex() {
	var all sync.WaitGroup
	for _, rebuild := range s.indexes {
		all.Go(rebuild)
	}
	all.Wait()
}

// Shape describes the saved form of a Region.
type Shape struct {
	Name      string `json:"name"`
	Layout    string `json:"layout"`
	CellBytes int    `json:"cell_bytes"`
	Cells     int    `json:"cells"`
}

// Region is the memory of an array. One goroutine uses it, and another may read what Freeze fixed.
type Region struct {
	Shape
	limit       int
	chunkShift  uint
	padding     []int // offsets within a cell
	live, aside []byte

	// While freezing is set, a chunk of the frozen bytes must be copied aside before it is touched.
	freezing atomic.Bool
	frozen   int
	copied   []atomic.Bool
	copying  sync.Mutex
}

// Freeze fixes the contents that WriteFrozen will write. The last call of that must have returned.
func (r *Region) Freeze() Shape {
	r.frozen = r.Cells * r.CellBytes
	r.copied = make([]atomic.Bool, r.Cells>>r.chunkShift+1)
	r.freezing.Store(true)
	return r.Shape
}

func (r *Region) copyAside(cell int) {
	chunk := cell >> r.chunkShift
	if chunk >= len(r.copied) || r.copied[chunk].Load() {
		return
	}
	r.copying.Lock()
	defer r.copying.Unlock()
	if size := r.CellBytes << r.chunkShift; !r.copied[chunk].Load() {
		copy(r.aside[chunk*size:min((chunk+1)*size, r.frozen)], r.live[chunk*size:])
		r.copied[chunk].Store(true)
	}
}

// Thaw copies aside all that is still frozen, so that the region's user need not.
func (r *Region) Thaw() {
	for chunk := range r.copied {
		r.copyAside(chunk << r.chunkShift)
	}
	r.freezing.Store(false)
}

// WriteFrozen writes the contents as they were at Freeze. Call it after Thaw.
func (r *Region) WriteFrozen(to io.Writer) error {
	defer runtime.KeepAlive(r) // a slice of its memory does not keep that mapped
	for cell := 0; cell < r.frozen && len(r.padding) > 0; cell += r.CellBytes {
		for _, offset := range r.padding { // Go leaves any bytes there
			r.aside[cell+offset] = 0
		}
	}
	for part := range slices.Chunk(r.aside[:r.frozen], writeBytes) {
		if _, err := to.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Load reads contents of a shape into an unused region.
func (r *Region) Load(saved Shape, from io.Reader) error {
	defer runtime.KeepAlive(r)
	switch {
	case saved.Layout != r.Layout:
		return fmt.Errorf("the table %q holds %s, and the program has %s: keep the old type, and fill a table of another name in Upgrade", r.Name, saved.Layout, r.Layout)
	case saved.Cells < 0 || saved.Cells > r.limit:
		return fmt.Errorf("the table %q has outgrown the program's limit", r.Name)
	}
	r.Cells = saved.Cells
	_, err := io.ReadFull(from, r.live[:r.Cells*r.CellBytes])
	return err
}

// array is a stack of cells, which never move.
type array[T any] struct {
	*Region
	cells []T
}

func newArray[T any](s *Store, name string, limit int) array[T] {
	r := &Region{Shape: Shape{Name: name, CellBytes: int(reflect.TypeFor[T]().Size())}, limit: limit}
	r.chunkShift = uint(bits.Len(uint(chunkBytes / max(r.CellBytes, 1) / 2)))
	if err := r.make(s, reflect.TypeFor[T]()); err != nil {
		s.Err = fmt.Errorf("the table %q: %w", name, err)
		return array[T]{Region: r}
	}
	s.Regions = append(s.Regions, r)
	return array[T]{r, unsafe.Slice((*T)(unsafe.Pointer(&r.live[0])), limit)}
}

func (r *Region) make(s *Store, cell reflect.Type) (err error) {
	for _, other := range s.Regions {
		if other.Name == r.Name {
			return errNameTaken
		}
	}
	if r.limit < 1 || r.limit > maxCells || r.CellBytes == 0 {
		return errLimit
	}
	if r.Layout, r.padding, err = layoutOf(cell); err != nil {
		return err
	}
	if r.live, err = reserve(r, r.limit*r.CellBytes); err != nil {
		return err
	}
	r.aside, err = reserve(r, r.limit*r.CellBytes)
	return err
}

// at returns a cell, which may be changed until the next Freeze.
func (a *array[T]) at(cell int) *T {
	if a.freezing.Load() {
		a.copyAside(cell)
	}
	return &a.cells[cell]
}

func (a *array[T]) push(value T) {
	*a.at(a.Cells) = value
	a.Cells++
}

func (a *array[T]) pop() T {
	a.Cells--
	return a.cells[a.Cells]
}
