package executor

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"

	"golang.org/x/sync/semaphore"

	"tidewater/protocol"
)

const (
	// MaxEvent is the most bytes of an event's data. Emit cuts off the rest.
	MaxEvent = 4096
	// eventHead is the position, the owner and the length that precede an event's data in a batch.
	eventHead = 8 + len(protocol.PublicKey{}) + 2
	// batchBytes is when a batch leaves in mid-page.
	batchBytes = 1 << 20
	// Execution waits once so many events, or batches, wait for the disk.
	queueBytes, queueJobs = 64 << 20, 4096
)

// Event is something that a venue tells one owner.
type Event struct {
	// Position is that of the call that caused it. A held taker's events come after those of later positions.
	Position uint64
	Owner    protocol.PublicKey
	Data     []byte
}

func plainLine(to []byte, e *Event) []byte {
	return fmt.Appendf(to, "%d %v %q\n", e.Position, e.Owner, e.Data)
}

// Emit adds an event to the log and to its owner's stream. It copies data, up to MaxEvent bytes.
func (x *Executor) Emit(owner protocol.PublicKey, data []byte) {
	data = data[:min(len(data), MaxEvent)]
	batch := append(binary.LittleEndian.AppendUint64(x.batch, x.cause.position), owner[:]...)
	if x.batch = append(binary.LittleEndian.AppendUint16(batch, uint16(len(data))), data...); len(x.batch) >= batchBytes {
		x.flush()
	}
}

func eventsOf(batch []byte) iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		for e := new(Event); len(batch) > 0; {
			end := eventHead + int(binary.LittleEndian.Uint16(batch[eventHead-2:]))
			*e = Event{binary.LittleEndian.Uint64(batch), protocol.PublicKey(batch[8:]), batch[eventHead:end]}
			if batch = batch[end:]; !yield(e) {
				return
			}
		}
	}
}

// flush hands the events so far to the publisher, unless a failed read may have falsified them.
func (x *Executor) flush() {
	if x.publisher == nil {
		return
	}
	if x.usable() == nil {
		x.publisher.send(job{events: bytes.Clone(x.batch), next: x.state.Next})
	}
	x.batch = x.batch[:0]
}

// Sync waits until the events so far are on disk and published. It is for a venue's tests.
func (x *Executor) Sync() error {
	x.logged()
	return x.usable()
}

// logged waits until the events so far are on disk, and returns where their lines end.
func (x *Executor) logged() int64 {
	if x.flush(); x.publisher == nil {
		return x.log.size
	}
	end := make(chan int64)
	x.publisher.send(job{then: func(logged int64, _ mailState) { end <- logged }})
	return <-end
}

// job is a batch of events, or else one of the other things, in its turn among them.
type job struct {
	events []byte
	next   uint64 // the first position that was not executed whole

	then     func(logged int64, mail mailState) // to start once the events before it are on disk
	history  protocol.Hash                      // that begins here
	caughtUp bool

	lines []byte
	mail  mailState
}

// publisher files events for their owners on one goroutine, and writes their lines on another.
type publisher struct {
	jobs chan job
	room *semaphore.Weighted
	done chan struct{}
}

func (x *Executor) newPublisher() *publisher {
	p, filed := &publisher{make(chan job, queueJobs), semaphore.NewWeighted(queueBytes), make(chan struct{})}, make(chan job, queueJobs)
	try := func(work func() error) {
		if x.sound.Err() == nil {
			if err := work(); err != nil {
				x.fail(fmt.Errorf("publishing the events of %s: %w", x.config.Dir, err))
			}
		}
	}
	go func() {
		defer close(filed)
		for j := range p.jobs {
			try(func() error { return x.file(&j) })
			filed <- j
		}
	}()
	go func() {
		defer close(p.done)
		for j := range filed {
			try(func() error { return x.log.add(j.lines, len(filed) > 0 && j.then == nil, x.config.Output) })
			if p.room.Release(int64(len(j.events))); j.then != nil {
				go j.then(x.log.size, j.mail)
			}
		}
	}()
	return p
}

func (p *publisher) send(j job) {
	_ = p.room.Acquire(context.Background(), int64(len(j.events))) // that context never ends
	p.jobs <- j
}

func (p *publisher) stop() {
	close(p.jobs)
	<-p.done
}

// file gives a job's events to their owners, and makes their lines. Streams wait for no sync, since a replay gives the same events.
func (x *Executor) file(j *job) error {
	switch {
	case j.then != nil:
		j.mail = x.mail.state()
		return nil
	case j.history != protocol.Hash{}:
		return x.mail.beginEra(j.history)
	case j.caughtUp:
		x.mail.catchUp()
		return nil
	}
	if err := x.mail.add(j.events, j.next); err != nil {
		return err
	}
	j.lines = make([]byte, 0, len(j.events))
	for event := range eventsOf(j.events) {
		j.lines = x.config.Line(j.lines, event)
	}
	return nil
}
