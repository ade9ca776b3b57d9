package sim

import (
	"fmt"
	"reflect"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/door/desk"
	"tidewater/internal/replica"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// segmentLife is more than an operator has any reason to keep a final segment.
const segmentLife = 20 * time.Second

// census counts what a value keeps alive. It follows every pointer, so it needs
// no list of the places where something could pile up.
type census struct {
	visited map[uintptr]bool
	// objects counts what pointers reach, and items what slices and maps hold.
	objects, items map[reflect.Type]int
	segments       []*lane.Segment
}

// indexCells names the cells of the order's index in a census, apart from other slices of their type.
type indexCells []int32

// outside is what a replica points to and does not own.
var outside = map[reflect.Type]bool{reflect.TypeFor[*protocol.Genesis](): true, reflect.TypeFor[*process](): true, reflect.TypeFor[*machine](): true, reflect.TypeFor[*desk.Client](): true,
	reflect.TypeFor[*pool.Source](): true, reflect.TypeFor[*disk.Memory](): true, reflect.TypeFor[disk.File](): true, reflect.TypeOf(replica.Config{}.Logger): true}

func takeCensus(r *replica.Replica) *census {
	c := &census{visited: map[uintptr]bool{}, objects: map[reflect.Type]int{}, items: map[reflect.Type]int{}}
	c.walk(reflect.ValueOf(r))
	return c
}

func (c *census) walk(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() && !outside[v.Type()] && !c.visited[v.Pointer()] {
			c.visited[v.Pointer()] = true
			if c.objects[v.Type()]++; v.Type() == reflect.TypeFor[*lane.Segment]() {
				c.segments = append(c.segments, (*lane.Segment)(v.UnsafePointer()))
			}
			c.walk(v.Elem())
		}
	case reflect.Interface:
		if !outside[v.Type()] {
			c.walk(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if field := v.Field(i); v.Type().String() == "order.level" && field.Type() == reflect.TypeFor[[]int32]() {
				c.items[reflect.TypeFor[indexCells]()] += field.Len()
			} else {
				c.walk(field)
			}
		}
	case reflect.Map:
		c.items[v.Type()] += v.Len()
		for entries := v.MapRange(); !plain(v.Type().Elem()) && entries.Next(); {
			c.walk(entries.Value())
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			c.items[v.Type()] += v.Len()
		}
		for i := 0; i < v.Len() && (i > 0 || !plain(v.Type().Elem())); i++ {
			c.walk(v.Index(i))
		}
	}
}

// plain reports whether a type plainly points to nothing.
func plain(t reflect.Type) bool {
	return t.Kind() <= reflect.Complex128 || t.Kind() == reflect.Array && plain(t.Elem())
}

// untaken counts the units that liars' segments keep in memory until a block takes them, but for those that may stay pending anyway.
func (j *judge) untaken(stored []*lane.Segment) int {
	units := map[*pool.Tx]bool{}
	for _, s := range stored {
		if j.machines[s.Lane].liar == nil || s.Height <= j.blocks[j.head.Block].Cut[s.Lane].Height {
			continue
		}
		for _, e := range s.Entries.All() {
			for _, tx := range e.Run.Txs {
				if known := j.txs[tx.Ref]; known == nil || !j.mayStayPending(known.ID) {
					units[tx] = true
				}
			}
		}
	}
	return len(units)
}

// hoard says what a quiet operator holds and should not.
func (j *judge) hoard(m *machine) string {
	c := takeCensus(m.process.replica)
	if held, excused := m.process.replica.Status().Held, j.unfinished()+j.untaken(c.segments); held > excused {
		return fmt.Sprintf("holds %d transactions, where %d may be pending", held, excused)
	}
	held := len(c.segments)
	if limit := len(j.machines) * int(segmentLife/j.Tick); held > limit {
		return fmt.Sprintf("holds %d segments, over %d", held, limit)
	}
	return ""
}
