package record

import (
	"encoding/binary"
	"time"
)

// codec walks the fields of one item, either appending them to buf or taking them from it,
// so that each layout is written down once.
type codec struct {
	buf     []byte
	reading bool
	damaged bool
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint64
}

func number[T integer](c *codec, field *T) {
	if !c.reading {
		c.buf = binary.AppendVarint(c.buf, int64(*field))
		return
	}
	value, size := binary.Varint(c.buf)
	if size <= 0 {
		c.damaged, c.buf = true, nil
		return
	}
	*field, c.buf = T(value), c.buf[size:]
}

// delta stores a field as its distance from a base that is usually close.
func delta[T integer](c *codec, field *T, base T) {
	distance := int64(*field - base)
	number(c, &distance)
	if c.reading {
		*field = base + T(distance)
	}
}

// time stores microseconds since base, doubled, which leaves 1 to stand for Never.
func (c *codec) time(field *Time, base Time) {
	if base == Never {
		base = 0
	}
	code := int64(1)
	if *field != Never {
		code = 2 * (field.Microseconds() - base.Microseconds())
	}
	number(c, &code)
	if !c.reading {
		return
	}
	if *field = Never; code != 1 {
		*field = Time(code/2+base.Microseconds()) * time.Microsecond
	}
}

func (c *codec) times(field *[]Time) {
	length(c, field, 1)
	base := Time(0)
	for i := range *field {
		c.time(&(*field)[i], base)
		base = (*field)[i]
	}
}

func (c *codec) flag(field *bool) {
	code := 0
	if *field {
		code = 1
	}
	number(c, &code)
	if c.reading {
		*field = code != 0
	}
}

func (c *codec) bytes(field []byte) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, field...)
	case len(c.buf) < len(field):
		c.damaged, c.buf = true, nil
	default:
		c.buf = c.buf[copy(field, c.buf):]
	}
}

// names stores an ID and a Ref, which begin with the same expiry.
func (c *codec) names(id, ref *[32]byte) {
	const expiryBytes = 6
	c.bytes(id[:])
	c.bytes(ref[expiryBytes:])
	if c.reading {
		copy(ref[:expiryBytes], id[:])
	}
}

func (c *codec) place(field *Place, base Place) {
	delta(c, &field.Position, base.Position)
	delta(c, &field.Batch, base.Batch)
	delta(c, &field.Stamp, base.Stamp)
}

// length stores the length of a list whose elements take at least the given bytes, and on reading sizes the list.
func length[T any](c *codec, list *[]T, leastBytes int) {
	count := len(*list)
	number(c, &count)
	if !c.reading {
		return
	}
	if count < 0 || count > len(c.buf)/leastBytes {
		c.damaged, count = true, 0
	}
	*list = make([]T, count)
}

func walkTx(c *codec, tx *Tx) {
	c.names(&tx.ID, &tx.Ref)
	number(c, &tx.Kind)
	number(c, &tx.Outcome)
	c.flag(&tx.NotSent)
	c.flag(&tx.Never)
	c.flag(&tx.InOrder)
	c.flag(&tx.Streamed)
	c.flag(&tx.Relayed)
	number(c, &tx.Site)
	number(c, &tx.Account)
	number(c, &tx.Maker)
	number(c, &tx.Frame)
	number(c, &tx.Index)
	c.time(&tx.Scheduled, 0)
	c.time(&tx.Due, tx.Scheduled)
	c.time(&tx.Sent, tx.Scheduled)
	c.time(&tx.Answered, tx.Scheduled)
	c.place(&tx.Place, Place{})
	number(c, &tx.Pair)
	number(c, &tx.Lead)
	number(c, &tx.Signatures)
}

func walkFrame(c *codec, frame *Frame) {
	number(c, &frame.Number)
	number(c, &frame.Client)
	number(c, &frame.Stream)
	c.times(&frame.Handed)
}

func walkCertificate(c *codec, certificate *Certificate) {
	c.time(&certificate.Seen, 0)
	length(c, &certificate.Bytes, 1)
	c.bytes(certificate.Bytes)
}

func walkPage(c *codec, page *Page) {
	c.time(&page.Arrived, 0)
	length(c, &page.Entries, 58)
	var last Place
	for i := range page.Entries {
		entry := &page.Entries[i]
		c.names(&entry.ID, &entry.Ref)
		c.place(&entry.Place, last)
		last = entry.Place
	}
}

func walkLookup(c *codec, lookup *Lookup) {
	c.bytes(lookup.ID[:])
	c.time(&lookup.Asked, 0)
	c.time(&lookup.Answered, lookup.Asked)
	number(c, &lookup.Outcome)
	c.place(&lookup.Held, Place{})
	c.place(&lookup.Found, lookup.Held)
	c.flag(&lookup.Body)
}

func walkRace(c *codec, race *Race) {
	c.names(&race.Victim, &race.VictimRef)
	c.names(&race.Thief, &race.ThiefRef)
	c.names(&race.Decoy, &race.DecoyRef)
	c.time(&race.Seen, 0)
	c.time(&race.Sent, race.Seen)
	c.times(&race.Handed)
}

func walkSample(c *codec, sample *Sample) {
	started := sample.Started.UnixMicro()
	number(c, &started)
	if c.reading {
		sample.Started = time.UnixMicro(started)
	}
	c.time(&sample.At, 0)
	number(c, &sample.CPU)
	number(c, &sample.BytesIn)
	number(c, &sample.RSS)
	number(c, &sample.PeakRSS)
	number(c, &sample.Frames)
	number(c, &sample.LateFrames)
	number(c, &sample.Voting)
}
