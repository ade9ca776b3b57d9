package node

import (
	"slices"
	"sync"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/desk"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// Intake turns a desk's frames into a replica's arrivals.
type Intake struct {
	Replica *replica.Replica
	// Desk.Take appends to Arrivals. Only the goroutine that calls Take may use
	// it.
	Arrivals []replica.Arrival
}

// scratches is global because the runtime keeps a recently used pool alive,
// with any struct that contains it. As a field it would keep finished
// simulations in memory.
var scratches = sync.Pool{New: func() any { return new(scratch) }}

type scratch struct {
	frames []replica.Frame
	items  []pool.Item
}

// draft is one batch. Frame i is arrivals[starts[i]:starts[i+1]].
type draft struct {
	intake   *Intake
	arrivals []replica.Arrival
	starts   []int32
}

// Draft implements desk.Backend.
func (in *Intake) Draft(frames []desk.Frame) desk.Draft {
	s := scratches.Get().(*scratch)
	d := &draft{intake: in, starts: make([]int32, len(frames)+1)}
	for i := range frames {
		f, from := &frames[i], len(s.items)
		for _, item := range f.Items {
			s.items = append(s.items, pool.Item{Body: item.Body, ID: item.ID, Ref: item.Ref})
		}
		if f.Source.Attachment == nil {
			f.Source.Attachment = &pool.Source{Address: f.Source.Address}
		}
		s.frames = append(s.frames, replica.Frame{Source: f.Source.Attachment.(*pool.Source), Forward: f.Forward, Confirm: f.Confirm,
			Items: s.items[from:], Refused: f.Refused, Checked: true, Client: f.Client, Reprieve: f.Reprieve})
		d.starts[i+1] = d.starts[i] + int32((len(f.Items)+pool.MaxRun-1)/pool.MaxRun)
	}
	d.arrivals = in.Replica.Draft(s.frames)
	s.frames, s.items = slices.Delete(s.frames, 0, len(s.frames)), slices.Delete(s.items, 0, len(s.items))
	scratches.Put(s)
	return d
}

func (d *draft) List(frame int, stamp protocol.Stamp)     { d.arrive(frame, stamp, false) }
func (d *draft) TurnAway(frame int, stamp protocol.Stamp) { d.arrive(frame, stamp, true) }

func (d *draft) arrive(frame int, stamp protocol.Stamp, late bool) {
	for _, a := range d.arrivals[d.starts[frame]:d.starts[frame+1]] {
		a.Stamp, a.Late = stamp, late
		d.intake.Arrivals = append(d.intake.Arrivals, a)
	}
}
