package order

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// A snapshot is
//
//	version, lanes          1 byte each
//	valve debt              varint, which may be negative from edition 8
//	frontiers               a varint for each lane
//	transactions            varint
//
// and then each transaction: flags (1 byte), reference (32), and unless it follows the one before,
// a bitmap of the lanes that list it and a varint for each, its stamp less that lane's stamp last
// written. Transactions are sorted by the lowest lane that lists them and then by their stamp there.
// Those that no lane lists come last, by reference.
const snapshotVersion = 1

const (
	flagOwed    = 1 << iota
	flagFollows // the same lanes list it as the one before, each one stamp later
)

// AppendSnapshot appends the state to b. The same blocks give the same bytes, whatever the slots,
// and whether or not the Order was itself restored. It also returns the transactions that a lane lists,
// in the order in which Restore will visit them.
func (z *Frozen) AppendSnapshot(b []byte) (_ []byte, listed []int32) {
	n := len(z.frontiers)
	lanes, lengths, unlisted := z.sorted()
	stamps := 0
	for i, length := range lengths {
		stamps += z.Listers(i) * oneIf(length > 0)
	}
	// A stamp takes about three bytes.
	b = slices.Grow(b, len(z.Refs)*(1+len(protocol.Ref{}))+stamps*3+4096)
	b = append(b, snapshotVersion, byte(n))
	b = binary.AppendVarint(b, int64(z.debt))
	for _, frontier := range z.frontiers {
		b = binary.AppendVarint(b, int64(frontier))
	}
	b = binary.AppendVarint(b, int64(len(z.Refs)))

	written, listed := make([]Stamp, n), make([]int32, 0, len(z.Refs))
	var row, last []Stamp
	var lastLength Stamp
	for _, lane := range lanes {
		for i, next := range lane {
			z.warm(lane[i:])
			head, length := int32(next.id), int32(lengths[next.id])
			row = z.Stamps(int(head), row[:0])
			var flags byte
			if z.places[head].owed {
				flags = flagOwed
			}
			if follows(row, last, lastLength) {
				flags |= flagFollows
			}
			for member := head; member < head+length; member++ {
				b = append(append(b, flags), z.Refs[member][:]...)
				if flags&flagFollows == 0 {
					b = appendRow(b, row, written)
				}
				flags, listed = flags|flagFollows, append(listed, member)
			}
			row, last, lastLength = last, row, Stamp(length)
		}
	}
	for _, ref := range unlisted {
		b = appendRow(append(append(b, 0), ref[:]...), slices.Repeat([]Stamp{Missing}, n), written)
	}
	return b, listed
}

// follows reports whether row is last, moved on by so many ticks.
func follows(row, last []Stamp, by Stamp) bool {
	for lane, at := range last {
		if row[lane] != min(at+by, Missing) {
			return false
		}
	}
	return last != nil
}

// warm starts to load what the runs after the first will need.
func (z *Frozen) warm(next []keyed) {
	if len(next) > lookahead {
		prefetch.FarLine(&z.Refs[next[lookahead].id])
	}
}

// sorted joins the transactions into runs like entries. It returns their heads by the lowest lane that
// lists them, their lengths by head, and the transactions that no lane lists.
func (z *Frozen) sorted() (lanes [][]keyed, lengths []uint8, unlisted []protocol.Ref) {
	lanes, lengths = make([][]keyed, len(z.frontiers)), make([]uint8, len(z.places))
	head, following := 0, make([]uint16, len(z.grid.codes)/z.grid.tileCells)
	for tile := range following {
		following[tile] = z.grid.following(z.kernel, tile)
	}
	for i, place := range z.places {
		column := place.column
		switch length := lengths[head]; {
		case z.Listers(i) == 0:
			unlisted = append(unlisted, z.Refs[i])
		case length > 0 && length < maxRun && z.places[head].column+Slot(length) == column && z.places[head].owed == place.owed && following[column/fan]>>(column%fan)&1 != 0:
			lengths[head]++
		default:
			lane := 0
			for !z.Reported(lane, i) {
				lane++
			}
			head, lengths[i], lanes[lane] = i, 1, append(lanes[lane], keyed{z.grid.stamp(column, lane), entryID(i)})
		}
	}
	for lane, records := range lanes {
		lanes[lane], _ = sortByKey(records, nil)
	}
	slices.SortFunc(unlisted, func(a, b protocol.Ref) int { return bytes.Compare(a[:], b[:]) })
	return lanes, lengths, unlisted
}

func appendRow(b []byte, row, written []Stamp) []byte {
	end := len(b) + (len(row)+7)/8
	b = slices.Grow(b, end-len(b)+len(row)*binary.MaxVarintLen64)
	bitmap, room := b[len(b):end], b[:cap(b)]
	clear(bitmap)
	for lane, at := range row {
		if at == Missing {
			continue
		}
		bitmap[lane/8] |= 1 << (lane % 8)
		gap := int64(at - written[lane])
		written[lane] = at
		zigzag := uint64(gap<<1 ^ gap>>63)
		if zigzag >= 1<<28 {
			end += binary.PutUvarint(room[end:], zigzag)
			continue
		}
		// The lengths are as good as random, and a loop over the bytes would mispredict on most.
		more := (bits.Len64(zigzag|1) - 1) / 7
		spread := zigzag&0x7f | zigzag<<1&0x7f00 | zigzag<<2&0x7f0000 | zigzag<<3&0x7f000000
		binary.LittleEndian.PutUint32(room[end:], uint32(spread)|0x808080&(1<<(8*more&31)-1))
		end += more + 1
	}
	return room[:end]
}

// Restore rebuilds an Order from a snapshot, and calls visit with the new slot of each pending
// transaction. It refuses malformed bytes, but cannot tell a forged state from a true one:
// the caller must check them against a certified hash.
func Restore(p Params, b []byte, visit func(protocol.Ref, Slot)) (*Order, error) {
	if err := p.validate(); err != nil {
		return nil, err
	}
	o := New(p)
	if err := o.restore(&reader{rest: b}); err != nil {
		return nil, fmt.Errorf("order: bad snapshot: %w", err)
	}
	if visit != nil {
		for s, ref := range o.refs[:o.pending] {
			visit(ref, Slot(s))
		}
	}
	return o, nil
}

func (o *Order) restore(r *reader) error {
	if header := r.bytes(2); r.err == nil && (header[0] != snapshotVersion || int(header[1]) != o.n) {
		return fmt.Errorf("version %d with %d lanes, want version %d with %d", header[0], header[1], snapshotVersion, o.n)
	}
	o.SetUncapped(true) // as the snapshot's edition may have been
	o.valve.set(r.number("valve debt", -mostCredit, maxDebt))
	o.SetUncapped(false)
	for lane := range o.frontiers {
		o.frontiers[lane] = r.number("frontier", -1, Missing-1)
	}
	o.watermark = max(0, o.searcher.nth(o.frontiers, o.f))
	o.index.base, o.grid.base = o.watermark, o.watermark
	count := r.number("transaction count", 0, Stamp(len(r.rest)/(1+len(protocol.Ref{}))))

	row, written := slices.Clone(o.blank[:o.n]), make([]Stamp, o.n)
	for range count {
		record := r.bytes(1 + len(protocol.Ref{}))
		flags := record[0]
		if flags&flagFollows != 0 {
			shift(row, 1)
		} else {
			r.row(row, written)
		}
		if r.err != nil {
			return r.err
		}
		if err := o.restoreTransaction(protocol.Ref(record[1:]), flags, row); err != nil {
			return err
		}
	}
	if r.err == nil && len(r.rest) > 0 {
		return fmt.Errorf("%d bytes left over", len(r.rest))
	}
	for i := range o.touched { // the stamps came in no order
		o.touched[i].code = math.MinInt32
	}
	return r.err
}

func (o *Order) restoreTransaction(ref protocol.Ref, flags byte, row []Stamp) error {
	listings := 0
	for lane, at := range row {
		if at != Missing {
			if listings++; at > o.frontiers[lane] {
				return fmt.Errorf("a stamp in lane %d is past its frontier", lane)
			}
		}
	}
	owed := flags&flagOwed != 0
	if flags > flagOwed|flagFollows || owed && listings <= o.f {
		return fmt.Errorf("flags %#x on a transaction with %d listings", flags, listings)
	}
	s := o.Add(ref)
	for lane, at := range row {
		if at != Missing {
			o.list(lane, s, at)
		}
	}
	if owed {
		o.bandOf(s).owed |= bitOf(s)
		o.owed++
	}
	return nil
}

// reader keeps its first error, and returns harmless values after it.
type reader struct {
	rest []byte
	err  error
}

var errTruncated = errors.New("truncated")

func (r *reader) bytes(length int) []byte {
	if len(r.rest) < length {
		r.err = cmp.Or(r.err, errTruncated)
		return make([]byte, length)
	}
	b := r.rest[:length]
	r.rest = r.rest[length:]
	return b
}

func (r *reader) number(name string, least, most Stamp) Stamp {
	value, length := binary.Varint(r.rest)
	if length <= 0 {
		r.err = cmp.Or(r.err, errTruncated)
		return 0
	}
	r.rest = r.rest[length:]
	if Stamp(value) < least || Stamp(value) > most {
		r.err = cmp.Or(r.err, fmt.Errorf("%s %d is out of range", name, value))
		return 0
	}
	return Stamp(value)
}

func (r *reader) row(row, written []Stamp) {
	bitmap := r.bytes((len(row) + 7) / 8)
	for lane := range row {
		row[lane] = Missing
		if bitmap[lane/8]>>(lane%8)&1 != 0 {
			written[lane] += r.number("stamp difference", -written[lane], Missing-1-written[lane])
			row[lane] = written[lane]
		}
	}
}
