package executor

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

const (
	// MaxEvent is the most bytes of an event's data. Emit cuts off the rest.
	MaxEvent = 4096
	// eventHead is the position, the owner and the length that precede an event's data in a batch.
	eventHead = 8 + len(protocol.PublicKey{}) + 2
	// batchBytes is when a batch leaves in mid-page, and syncBytes about the most of the log that one sync covers.
	batchBytes, syncBytes = 1 << 20, 16 << 20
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
	if x.flush(); x.publisher != nil {
		done := make(chan struct{})
		x.publisher.send(job{then: func(int64, mailState) { close(done) }})
		<-done
	}
	return x.usable()
}

// job is a batch of events, or else something to start once those before it are published.
type job struct {
	events []byte
	next   uint64 // the first position that was not executed whole
	then   func(logged int64, mail mailState)
}

// publisher writes events to disk on its own goroutine, and then shows them.
type publisher struct {
	jobs chan job
	room *semaphore.Weighted
	done chan struct{}
}

func (x *Executor) newPublisher() *publisher {
	p := &publisher{make(chan job, queueJobs), semaphore.NewWeighted(queueBytes), make(chan struct{})}
	go func() {
		defer close(p.done)
		for j := range p.jobs {
			if x.sound.Err() == nil {
				if err := x.publish(j, len(p.jobs) == 0); err != nil {
					x.fail(fmt.Errorf("publishing the events of %s: %w", x.config.Dir, err))
				}
			}
			if p.room.Release(int64(len(j.events))); j.then != nil {
				go j.then(x.log.size, x.mail.state())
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

// publish leaves the sync to a later job if one waits.
func (x *Executor) publish(j job, last bool) error {
	for event := range eventsOf(j.events) {
		x.log.lines = x.config.Line(x.log.lines, event)
	}
	if err := x.mail.add(j.events, j.next); err != nil {
		return err
	}
	if !last && j.then == nil && len(x.log.lines) < syncBytes && x.mail.unshown() < syncBytes {
		return nil
	}
	news, err := x.log.commit()
	if err != nil {
		return err
	}
	if x.mail.show(); x.config.Output != nil && len(news) > 0 {
		_, err = x.config.Output.Write(news)
	}
	return err
}

// eventLog is the file of lines. After a kill it is longer than the snapshot says, and the replay writes the same bytes over
// that tail, which also mends a torn write. So each event stands in it once, and a program that follows the file sees no cut.
type eventLog struct {
	file    disk.File
	size    int64 // of what this state has written
	printed int64 // the file's size when it was opened
	lines   []byte
}

func (l *eventLog) open(files disk.FS, path string, size int64) (err error) {
	if l.file, l.printed, err = openOrCreate(files, path); err == nil && l.printed < size {
		return errors.New("it has lost its end: restore the folder, or empty it to replay the feed")
	}
	l.size = size
	return err
}

func (l *eventLog) cutTail() error {
	l.printed = l.size
	return errors.Join(l.file.Truncate(l.size), l.file.Sync())
}

// commit makes the lines durable, and returns those that the file did not have whole.
func (l *eventLog) commit() (news []byte, err error) {
	lines := l.lines
	if len(lines) == 0 {
		return nil, nil
	}
	if _, err := l.file.WriteAt(lines, l.size); err != nil {
		return nil, err
	}
	if err := errors.Join(l.file.Sync(), l.file.CheckName()); err != nil {
		return nil, err
	}
	old := lines[:min(max(l.printed-l.size, 0), int64(len(lines)))]
	l.size, l.lines = l.size+int64(len(lines)), lines[:0]
	return lines[bytes.LastIndexByte(old, '\n')+1:], nil
}
