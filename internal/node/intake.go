package node

import (
	"sync"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/desk"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// Intake turns a desk's frames into a replica's arrivals.
type Intake struct {
	// Desk.Take appends to Arrivals. Only the goroutine that calls Take may use
	// it.
	Arrivals []replica.Arrival
}

// spareDrafts is global because the runtime keeps a recently used pool alive,
// with any struct that contains it. As a field it would keep finished
// simulations in memory.
var spareDrafts = sync.Pool{New: func() any { return new(draft) }}

// draft is one batch. Frame i is arrivals[starts[i]:starts[i+1]]. It is used again once the desk has listed them all.
type draft struct {
	intake   *Intake
	arrivals []replica.Arrival
	starts   []int32
	unlisted int
	items    []pool.Item // scratch
}

// Draft implements desk.Backend.
func (in *Intake) Draft(frames []desk.Frame) desk.Draft {
	d := spareDrafts.Get().(*draft)
	clear(d.arrivals) // here, to spare the voter
	d.intake, d.arrivals, d.starts, d.unlisted = in, d.arrivals[:0], append(d.starts, 0), len(frames)
	for i := range frames {
		f, items := &frames[i], d.items[:0]
		for i := range f.Items {
			item := &f.Items[i]
			items = append(items, pool.Item{Body: item.Body, ID: item.ID, Ref: item.Ref})
		}
		if f.Source.Attachment == nil {
			f.Source.Attachment = &pool.Source{Address: f.Source.Address}
		}
		d.arrivals = replica.AppendDraft(d.arrivals, &replica.Frame{Source: f.Source.Attachment.(*pool.Source), Forward: f.Forward, Confirm: f.Confirm,
			Items: items, Refused: f.Refused, Checked: true, Client: f.Client, Reprieve: f.Reprieve})
		clear(items)
		d.items, d.starts = items, append(d.starts, int32(len(d.arrivals)))
	}
	return d
}

func (d *draft) List(frame int, stamp protocol.Stamp)     { d.arrive(frame, stamp, false) }
func (d *draft) TurnAway(frame int, stamp protocol.Stamp) { d.arrive(frame, stamp, true) }

func (d *draft) arrive(frame int, stamp protocol.Stamp, late bool) {
	in := d.intake
	for i := d.starts[frame]; i < d.starts[frame+1]; i++ {
		in.Arrivals = append(in.Arrivals, d.arrivals[i])
		a := &in.Arrivals[len(in.Arrivals)-1]
		a.Stamp, a.Late = stamp, late
	}
	if d.unlisted--; d.unlisted == 0 {
		d.intake, d.starts = nil, d.starts[:0]
		spareDrafts.Put(d)
	}
}
