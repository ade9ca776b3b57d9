package doorlink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/net/mutual"
	"tidewater/protocol"
)

// A message is its kind, the length of its fields, the fields, and then any bodies or
// frames. Those come last so that they can be read straight into place.
type kind uint8

const (
	kindHello    kind = iota + 1 // a door's first message
	kindTimes                    // begins every write of either end
	kindBatch                    // from a door
	kindDelivery                 // from the core
	// kindUndecided comes before the delivery whose Undecided it holds.
	kindUndecided kind = mutual.FirstOptional
	// kindLapsed comes before a batch that is Lapsed, and has no fields.
	kindLapsed = kindUndecided + 1
	// kindGrants comes before a delivery whose State is Granting. A long list takes several.
	kindGrants = kindUndecided + 2
	// kindNeedless comes before the delivery whose State.NeedlessUntil it holds.
	kindNeedless = kindUndecided + 3
	// kindPasses comes before a batch that has Passes. A long list takes several.
	kindPasses = kindUndecided + 8
	// kindIssuers comes before a delivery whose State has Issuers.
	kindIssuers = kindUndecided + 9
	// kindFull comes before a batch that is Full, and has no fields.
	kindFull = kindUndecided + 10
	// kindPeersAdmit comes before a delivery whose State has PeersAdmit, and has no fields.
	kindPeersAdmit = kindUndecided + 11
)

const (
	headerSize = 1 + 4
	eventSize  = 8 + 8 + 8 + 4 + 4 + 4 + 1 + 2
	namesSize  = len(protocol.ID{}) + len(protocol.Ref{})
	sendSize   = 8 + 4 + 4 + 4 + 1 + 1
	grantSize  = 8 + 4 + 4 + 1
	// Each send names a frame and a certificate at most.
	maxFrames = 2 * deskapi.MaxSends
	// maxTime keeps sums of times far from overflowing.
	maxTime = 50 * 365 * 24 * time.Hour
)

// Release 0.6.0 has fields for its admission, which this one writes as zeros and skips: a batch's counts, an event's
// share, and a State's sieve with its two lists.
const (
	flowSize, siftedSize, sieveSize = 16, 4, 16
	maxKnown, maxSpared             = 1 << 17, 1 << 14
)

// maxFields gives the longest fields of each kind.
var maxFields = [...]int{
	kindHello:    1 + 4 + MaxURL,
	kindTimes:    6 * 8,
	kindBatch:    72 + deskapi.MaxEvents*eventSize + deskapi.MaxItems*namesSize + deskapi.MaxIDs*len(protocol.ID{}),
	kindDelivery: 184 + maxKnown + maxSpared*4 + maxFrames*4 + deskapi.MaxSends*sendSize + deskapi.MaxWaiting*8 + protocol.MaxDoors*(4+MaxURL),
}

var wire = binary.BigEndian

// hello is what a door says of itself.
type hello struct {
	url      string
	reserved bool
}

// times let the core measure the link's round trip, and renew the door's lease, with no packets of their own.
type times struct {
	// now is the writer's stopwatch. last is the latest now that the writer has
	// received, and echo is last plus the time since it came. Both are zero until
	// the first message.
	now, last, echo time.Duration
	// pace is the writer's own, which a door takes from its core.
	pace time.Duration
	// lease is the last that the desk gave. A door writes zero.
	lease deskapi.Lease
}

// begin starts a message, and end fills in its length.
func begin(b []byte, k kind) (_ []byte, start int) { return append(b, byte(k), 0, 0, 0, 0), len(b) }

func end(b []byte, start int) []byte {
	wire.PutUint32(b[start+1:], uint32(len(b)-start-headerSize))
	return b
}

func appendNumbers[T ~uint64 | ~int64](b []byte, numbers ...T) []byte {
	for _, number := range numbers {
		b = wire.AppendUint64(b, uint64(number))
	}
	return b
}

func appendCount(b []byte, count int) []byte  { return wire.AppendUint32(b, uint32(count)) }
func appendFloat(b []byte, x float32) []byte  { return wire.AppendUint32(b, math.Float32bits(x)) }
func appendText(b []byte, text string) []byte { return append(appendCount(b, len(text)), text...) }

func (h hello) encode() []byte {
	b, start := begin(nil, kindHello)
	return end(appendText(protocol.AppendFlag(b, h.reserved), h.url), start)
}

func (t times) append(b []byte) []byte {
	b, start := begin(b, kindTimes)
	return end(appendNumbers(b, t.now, t.last, t.echo, t.pace, t.lease.Heard, t.lease.Passed), start)
}

func appendBatch(b []byte, batch *deskapi.Batch) []byte {
	if batch.Lapsed {
		b = end(begin(b, kindLapsed))
	}
	if batch.Full {
		b = end(begin(b, kindFull))
	}
	b, start := begin(appendPasses(b, batch.Passes), kindBatch)
	b = append(b, make([]byte, flowSize)...)
	b = appendCount(appendNumbers(b, batch.Sent, batch.Pending), len(batch.Events))
	for i := range batch.Events {
		e := &batch.Events[i]
		b = appendNumbers(b, uint64(e.Stream), uint64(e.Age), e.From)
		b = wire.AppendUint32(wire.AppendUint32(b, e.Count|uint32(e.Strand.Of)<<8|uint32(e.Strand.Index)), e.Address) // only a Follow has a strand, and it has no count
		b = binary.BigEndian.AppendUint16(append(append(b, make([]byte, siftedSize)...), byte(e.Kind)), uint16(e.Flags))
	}
	b = appendCount(b, len(batch.IDs))
	for i := range batch.IDs {
		b = append(b, batch.IDs[i][:]...)
	}
	b = appendCount(b, len(batch.Items))
	bodyBytes := 0
	for i := range batch.Items {
		item := &batch.Items[i]
		b = append(append(b, item.ID[:]...), item.Ref[:]...)
		bodyBytes += len(item.Body)
	}
	b = end(appendCount(b, bodyBytes), start)
	for i := range batch.Items {
		b = append(b, batch.Items[i].Body...)
	}
	return b
}

// appendDelivery appends all of the message but the frames that must follow it, which it appends to follow.
func appendDelivery(b []byte, follow [][]byte, d *deskapi.Delivery, sent *pages) ([]byte, [][]byte) {
	if d.Undecided > 0 {
		before, start := begin(b, kindUndecided)
		b = end(appendNumbers(before, d.Undecided), start)
	}
	if d.State != nil && d.State.Granting {
		b = appendGrants(b, d.State.Grants)
	}
	if d.State != nil && d.State.NeedlessUntil > 0 {
		before, start := begin(b, kindNeedless)
		b = end(appendNumbers(before, uint64(d.State.NeedlessUntil)), start)
	}
	if d.State != nil && d.State.PeersAdmit {
		b = end(begin(b, kindPeersAdmit))
	}
	if d.State != nil && d.State.Issuers != nil {
		before, start := begin(b, kindIssuers)
		b = end(d.State.Issuers.Append(before), start)
	}
	b, start := begin(b, kindDelivery)
	b = appendCount(appendNumbers(b, d.Credit.Items, d.Credit.Bytes), len(d.Frames))
	for _, frame := range d.Frames {
		if slot := sent.find(frame); slot >= 0 {
			b = appendCount(b, firstSlot+slot)
		} else {
			b, follow = appendCount(b, len(frame)), append(follow, frame)
			sent.add(frame)
		}
	}
	b = appendCount(b, len(d.Sends))
	for _, send := range d.Sends {
		b = wire.AppendUint32(wire.AppendUint32(appendNumbers(b, send.Stream), uint32(send.Frame)), uint32(send.Certificate))
		b = wire.AppendUint32(b, send.Wasted)
		b = protocol.AppendFlag(protocol.AppendFlag(b, send.Mark), send.Close)
	}
	b = protocol.AppendFlag(b, d.State != nil)
	if s := d.State; s != nil {
		b = appendNumbers(appendNumbers(appendNumbers(b, s.Unheard), s.Moved, s.Head.Height, s.Head.Size), s.Head.Time, s.Head.Clock)
		b = protocol.AppendFlag(protocol.AppendFlag(protocol.AppendFlag(b, s.Head.Ready), s.Head.Slow), s.Beat)
		b = protocol.AppendFlag(b, true) // or a door of 0.6.0 refuses bundles
		b = appendCount(appendCount(append(b, make([]byte, sieveSize)...), 0), 0)
		b = appendCount(new(protocol.Cutback).Append(appendFloat(b, s.Advice)), len(s.Doors)) // 0.7.0 reads a cutback
		for _, url := range s.Doors {
			b = appendText(b, url)
		}
		b = appendNumbers(appendCount(b, len(s.Waiting)), s.Waiting...)
	}
	return end(b, start), follow
}

func appendPasses(b []byte, passes []protocol.Pass) []byte {
	for part := range slices.Chunk(passes, maxOptional/protocol.PassSize) {
		var start int
		b, start = begin(b, kindPasses)
		for i := range part {
			b = part[i].Append(b)
		}
		b = end(b, start)
	}
	return b
}

func appendGrants(b []byte, grants []deskapi.Grant) []byte {
	count := min(len(grants), maxOptional/grantSize)
	b, start := begin(b, kindGrants)
	for _, grant := range grants[:count] {
		b = append(appendFloat(appendFloat(appendNumbers(b, grant.Stream), grant.Rate), 0), byte(grant.Limit)) // 0.7.0 has a field after the rate
	}
	if b = end(b, start); count == len(grants) {
		return b
	}
	return appendGrants(b, grants[count:])
}

// decoder reads messages from the other end, which it does not trust to keep the
// rules of deskapi. What it returns is valid until its next call, but for frames and grants.
type decoder struct {
	input   io.Reader
	genesis *protocol.Genesis

	header   [headerSize]byte
	fields   []byte
	bodies   []byte
	sizes    []int
	pages    pages
	buffers  buffers
	batch    deskapi.Batch
	delivery deskapi.Delivery
	state    deskapi.State
	// These are what optional messages have said of the next batch or delivery.
	undecided                          uint64
	needlessUntil                      protocol.Stamp
	lapsed, full, granting, peersAdmit bool
	grants                             []deskapi.Grant
	passes                             []protocol.Pass
	issuers                            *protocol.Issuers
}

// next reads the fields of a message of one of the kinds allowed.
func (d *decoder) next(allowed ...kind) (kind, error) {
	k, size, err := d.nextHeader()
	if err != nil {
		return 0, err
	}
	if !slices.Contains(allowed, k) {
		return 0, fmt.Errorf("a message of kind %d is out of place", k)
	}
	if size > uint32(maxFields[k]) {
		return 0, fmt.Errorf("a message of kind %d has %d bytes, and the limit is %d", k, size, maxFields[k])
	}
	d.fields = resize(d.fields, int(size))
	_, err = io.ReadFull(d.input, d.fields)
	return k, err
}

// nextHeader reads past the optional messages, and skips those of later releases. Nothing follows their fields.
func (d *decoder) nextHeader() (kind, uint32, error) {
	for {
		if _, err := io.ReadFull(d.input, d.header[:]); err != nil {
			return 0, 0, err
		}
		k, size := kind(d.header[0]), wire.Uint32(d.header[1:])
		if k < mutual.FirstOptional {
			return k, size, nil
		}
		if size > maxOptional {
			return 0, 0, fmt.Errorf("an optional message has %d bytes, and the limit is %d", size, maxOptional)
		}
		d.fields = resize(d.fields, int(size))
		if _, err := io.ReadFull(d.input, d.fields); err != nil {
			return 0, 0, err
		}
		if err := d.readOptional(k); err != nil {
			return 0, 0, err
		}
	}
}

func (d *decoder) readOptional(k kind) error {
	switch r := protocol.NewReader(d.fields); k {
	case kindLapsed:
		d.lapsed = true
	case kindFull:
		d.full = true
	case kindPeersAdmit:
		d.peersAdmit = true
	case kindUndecided:
		if len(d.fields) == 8 {
			d.undecided = r.Uint64()
		}
	case kindNeedless:
		d.needlessUntil = protocol.Stamp(min(r.Uint64(), uint64(protocol.MaxStamp)))
		return r.Finish()
	case kindGrants:
		d.granting = true
		for range r.Fit(uint64(len(d.fields)/grantSize), grantSize, deskapi.MaxGrants-len(d.grants)) {
			stream, rate, _ := deskapi.Stream(r.Uint64()), readFloat(r, math.MaxFloat32), readFloat(r, 1)
			d.grants = append(d.grants, deskapi.Grant{Stream: stream, Rate: rate, Limit: protocol.Code(r.Uint8())})
		}
		return r.Finish()
	case kindPasses:
		for range r.Fit(uint64(len(d.fields)/protocol.PassSize), protocol.PassSize, deskapi.MaxEvents-len(d.passes)) {
			d.passes = append(d.passes, r.Pass())
		}
		return r.Finish()
	case kindIssuers:
		d.issuers = r.Issuers()
		return r.Finish()
	default:
	}
	return nil
}

func resize[T any](list []T, size int) []T { return slices.Grow(list[:0], size)[:size] }

func readTime(r *protocol.Reader) time.Duration {
	t := r.Uint64()
	if t > uint64(maxTime) {
		r.Fail(errors.New("a time is out of range"))
	}
	return time.Duration(t)
}

func readFloat(r *protocol.Reader, most float32) float32 {
	x := math.Float32frombits(r.Uint32())
	if within := x >= 0 && x <= most; !within { // as NaN is not
		r.Fail(errors.New("a share is out of range"))
	}
	return x
}

func readURL(r *protocol.Reader) string { return string(r.Bytes(r.Count(1, MaxURL))) }

func (d *decoder) readHello() (hello, error) {
	r := protocol.NewReader(d.fields)
	h := hello{reserved: r.Flag(), url: readURL(r)}
	return h, r.Finish()
}

func (d *decoder) readTimes() (times, error) {
	r := protocol.NewReader(d.fields)
	t := times{now: readTime(r), last: readTime(r), echo: readTime(r), pace: readTime(r), lease: deskapi.Lease{Heard: readTime(r), Passed: readTime(r)}}
	return t, r.Finish()
}

func (d *decoder) readBatch() (*deskapi.Batch, error) {
	r, b := protocol.NewReader(d.fields), &d.batch
	before := b.Sent
	b.Lapsed, b.Passes, d.lapsed, d.passes = d.lapsed, d.passes, false, nil
	b.Full, d.full = d.full, false
	r.Bytes(flowSize)
	if b.Sent, b.Pending = readTime(r), readTime(r); b.Sent < before {
		r.Fail(errors.New("the door's stopwatch ran backwards"))
	}
	b.Events = resize(b.Events, r.Count(eventSize, deskapi.MaxEvents))
	var taken [deskapi.Closed + 1]uint64
	for i := range b.Events {
		e := deskapi.Event{Stream: deskapi.Stream(r.Uint64()), Age: readTime(r), From: r.Uint64(), Count: r.Uint32(), Address: r.Uint32()}
		r.Bytes(siftedSize)
		e.Kind, e.Flags = deskapi.Kind(r.Uint8()), deskapi.Flags(r.Uint16())
		if e.Kind < deskapi.Submit || e.Kind > deskapi.Closed {
			r.Fail(fmt.Errorf("no event has kind %d", e.Kind))
			break
		}
		if strand := (protocol.Strand{Index: uint8(e.Count), Of: uint8(e.Count >> 8)}); e.Kind == deskapi.Follow && strand.Valid() && e.Count>>16 == 0 {
			e.Count, e.Strand = 0, strand
		}
		b.Events[i] = e
		taken[e.Kind] += uint64(e.Count)
	}
	b.IDs = resize(b.IDs, r.Count(len(protocol.ID{}), deskapi.MaxIDs))
	for i := range b.IDs {
		b.IDs[i] = protocol.ID(r.Hash())
	}
	b.Items = resize(b.Items, r.Count(namesSize, deskapi.MaxItems))
	for i := range b.Items {
		names := r.Bytes(namesSize)
		b.Items[i].ID, b.Items[i].Ref = protocol.ID(names), protocol.Ref(names[len(protocol.ID{}):])
	}
	size := r.Count(0, deskapi.MaxBodyBytes)
	if taken[deskapi.Submit] != uint64(len(b.Items)) || taken[deskapi.Watch]+taken[deskapi.Decline]+taken[deskapi.Release] != uint64(len(b.IDs)) {
		r.Fail(errors.New("a batch's events do not add up to its lists"))
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if err := d.readBodies(b.Items, size); err != nil {
		return nil, err
	}
	return b, checkBundlesAreAlone(b)
}

func checkBundlesAreAlone(b *deskapi.Batch) error {
	items := b.Items
	for i := range b.Events {
		if e := &b.Events[i]; e.Kind == deskapi.Submit {
			if e.Count > 1 && slices.ContainsFunc(items[:e.Count], func(item deskapi.Item) bool { return item.Body.Bundle() != nil }) {
				return errors.New("a bundle shares its frame")
			}
			items = items[e.Count:]
		}
	}
	return nil
}

func (d *decoder) readBodies(items []deskapi.Item, size int) (err error) {
	d.bodies = resize(d.bodies, size)
	bodies := d.bodies
	if _, err := io.ReadFull(d.input, bodies); err != nil {
		return err
	}
	for i := range items {
		if items[i].Body, bodies, err = d.genesis.CutValidated(bodies); err != nil {
			return err
		}
	}
	if len(bodies) > 0 {
		return errors.New("a batch has more bodies than names")
	}
	return nil
}

func (d *decoder) readDelivery() (*deskapi.Delivery, error) {
	r, v := protocol.NewReader(d.fields), &d.delivery
	v.Undecided, d.undecided = d.undecided, 0
	v.Credit = deskapi.Credit{Items: r.Uint64(), Bytes: r.Uint64()}
	d.sizes = resize(d.sizes, r.Count(4, maxFrames))
	room := deskapi.MaxFrameBytes
	for i := range d.sizes {
		if d.sizes[i] = r.Count(0, firstSlot+pageSlots-1); d.sizes[i] < firstSlot {
			room -= r.Fit(uint64(d.sizes[i]), 0, room)
		}
	}
	index := func() int32 {
		i := int32(r.Uint32())
		if i < deskapi.NoFrame || int(i) >= len(d.sizes) {
			r.Fail(errors.New("a send names no frame of its delivery"))
		}
		return i
	}
	v.Sends = resize(v.Sends, r.Count(sendSize, deskapi.MaxSends))
	for i := range v.Sends {
		v.Sends[i] = deskapi.Send{Stream: deskapi.Stream(r.Uint64()), Frame: index(), Certificate: index(), Wasted: r.Uint32(), Mark: r.Flag(), Close: r.Flag()}
	}
	if v.State = nil; r.Flag() {
		v.State = d.readState(r)
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	clear(v.Frames)
	d.buffers.reclaim()
	v.Frames = resize(v.Frames, len(d.sizes))
	for i, size := range d.sizes {
		var err error
		if v.Frames[i], err = d.readFrame(size); err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (d *decoder) readFrame(size int) ([]byte, error) {
	if size >= firstSlot {
		if page := d.pages.slots[size-firstSlot]; page != nil {
			return page, nil
		}
		return nil, errors.New("a delivery names a page that was never sent")
	}
	// One buffer for all would stay alive as long as a slow client held any frame of it.
	frame := d.buffers.get(size)
	d.buffers.retire(d.pages.add(frame))
	_, err := io.ReadFull(d.input, frame)
	return frame, err
}

func (d *decoder) readState(r *protocol.Reader) *deskapi.State {
	s := &d.state
	s.Granting, s.Grants, d.granting, d.grants = d.granting, d.grants, false, nil
	s.NeedlessUntil, s.Issuers, d.needlessUntil, d.issuers = d.needlessUntil, d.issuers, 0, nil
	s.PeersAdmit, d.peersAdmit = d.peersAdmit, false
	s.Unheard, s.Moved = readTime(r), r.Uint64()
	s.Head = protocol.Head{Height: r.Uint64(), Size: r.Uint64(), Time: protocol.Stamp(r.Uint64()), Clock: protocol.Stamp(r.Uint64()),
		Ready: r.Flag(), Slow: r.Flag()}
	s.Beat, _, _ = r.Flag(), r.Flag(), r.Bytes(sieveSize)
	r.Bytes(r.Count(1, maxKnown))
	r.Bytes(4 * r.Count(4, maxSpared))
	s.Advice, _, s.Doors = math.Float32frombits(r.Uint32()), r.Cutback(), nil
	for range r.Count(4, protocol.MaxDoors) {
		s.Doors = append(s.Doors, readURL(r))
	}
	s.Waiting = resize(s.Waiting, r.Count(8, deskapi.MaxWaiting))
	for i := range s.Waiting {
		s.Waiting[i] = deskapi.Stream(r.Uint64())
	}
	return s
}
