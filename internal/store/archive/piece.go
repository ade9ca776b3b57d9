package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	// pieceEntries bounds a piece, the record that a page is cut into.
	pieceEntries = 4096
	// groupEntries bounds a group, the least that can be verified by itself.
	// Groups end at multiples of it, where neighbours' proofs differ least.
	groupEntries = 64
	// maxProofHashes bounds the proof of a range: two hashes for each level.
	maxProofHashes = 128
)

// Each of these bits of a slot says that a field is not the usual one, and follows.
const (
	newLength = 1 << iota // The usual is the previous slot's.
	newBatch              // The usual is one above the previous slot's.
	newTime               // The usual is the previous slot's.
	flagBits  = iota
)

// slot is what a position needs besides its body.
type slot struct {
	loc    wal.Loc
	length uint32
	batch  uint64
	time   protocol.Stamp
}

// piece is a decoded KindPiece record.
type piece struct {
	Range
	certificate *protocol.Certificate
	slots       []slot
	proofs      []proofEdit // One for each group.
}

// proofEdit makes a group's proof from the previous group's.
type proofEdit struct {
	prefix, suffix int
	middle         []byte
}

// group returns the group that holds position, and its number.
func (r Range) group(position uint64) (Range, int) {
	start := position - position%groupEntries
	return Range{max(start, r.From), min(start+groupEntries, r.To)}, int(position/groupEntries - r.From/groupEntries)
}

// appendPiece encodes the entries [low, high) of a page.
func appendPiece(b []byte, page *Page, low, high int) []byte {
	r := Range{page.Entries[low].Position, page.Entries[high-1].Position + 1}
	b = page.Certificate.Append(append(b, FormatVersion))
	b = binary.BigEndian.AppendUint64(b, r.From)
	b = binary.BigEndian.AppendUint32(b, uint32(high-low))

	var previous []protocol.Hash
	for at := r.From; at < r.To; {
		group, _ := r.group(at)
		proof := page.Span.ProveRange(group.From, group.To)
		b = appendProofEdit(b, previous, proof)
		previous, at = proof, group.To
	}

	var last slot
	for i := low; i < high; i++ {
		next := slot{page.Locs[i], uint32(len(page.Txs[i])), page.Entries[i].Batch, page.Entries[i].Time}
		b, last = appendSlot(b, last, next), next
	}
	return b
}

func appendProofEdit(b []byte, previous, proof []protocol.Hash) []byte {
	shared, prefix, suffix := min(len(previous), len(proof)), 0, 0
	for prefix < shared && previous[prefix] == proof[prefix] {
		prefix++
	}
	for prefix+suffix < shared && previous[len(previous)-1-suffix] == proof[len(proof)-1-suffix] {
		suffix++
	}
	b = append(b, byte(prefix), byte(suffix), byte(len(proof)-prefix-suffix))
	for i := prefix; i < len(proof)-suffix; i++ {
		b = append(b, proof[i][:]...)
	}
	return b
}

func appendSlot(b []byte, last, next slot) []byte {
	head := (int64(next.loc) - int64(last.loc) - int64(last.length)) << flagBits
	if next.length != last.length {
		head |= newLength
	}
	if next.batch != last.batch+1 {
		head |= newBatch
	}
	if next.time != last.time {
		head |= newTime
	}
	b = binary.AppendVarint(b, head)
	if head&newLength != 0 {
		b = binary.AppendVarint(b, int64(next.length)-int64(last.length))
	}
	if head&newBatch != 0 {
		b = binary.AppendVarint(b, int64(next.batch-last.batch))
	}
	if head&newTime != 0 {
		b = binary.AppendVarint(b, int64(next.time-last.time))
	}
	return b
}

var (
	errMalformed = errors.New("malformed archive record")
	errVersion   = errors.New("unsupported archive format")
)

// newRecordReader reads a record's version.
func newRecordReader(b []byte) *protocol.Reader {
	r := protocol.NewReader(b)
	if version := r.Uint8(); version != FormatVersion {
		r.Fail(fmt.Errorf("%w: the record has version %d, this program reads %d", errVersion, version, FormatVersion))
	}
	return r
}

func decodePiece(b []byte) (*piece, error) {
	r := newRecordReader(b)
	p := &piece{certificate: r.Certificate()}
	p.From = r.Uint64()
	count := r.Count(1, pieceEntries)
	if r.Err() != nil {
		return nil, r.Err()
	}
	p.To = p.From + uint64(count)
	if p.To <= p.From || p.To > min(p.certificate.Result.Size, 1<<62) {
		return nil, errMalformed
	}

	_, lastGroup := p.group(p.To - 1)
	p.proofs = make([]proofEdit, lastGroup+1)
	length := 0
	for i := range p.proofs {
		prefix, suffix, added := int(r.Uint8()), int(r.Uint8()), int(r.Uint8())
		if prefix+suffix > length || prefix+suffix+added > maxProofHashes {
			r.Fail(errMalformed)
		}
		p.proofs[i], length = proofEdit{prefix, suffix, r.Bytes(added * len(protocol.Hash{}))}, prefix+suffix+added
	}
	rest := r.Bytes(r.Len())
	if r.Err() != nil {
		return nil, r.Err()
	}
	p.slots = make([]slot, count)
	return p, decodeSlots(p.slots, rest)
}

func decodeSlots(slots []slot, b []byte) error {
	ok := true
	next := func() int64 {
		value, n := binary.Varint(b)
		ok, b = ok && n > 0, b[max(n, 0):]
		return value
	}
	var s slot
	for i := range slots {
		head := next()
		s.loc += wal.Loc(s.length) + wal.Loc(head>>flagBits)
		if head&newLength != 0 {
			s.length += uint32(next())
		}
		if head&newBatch != 0 {
			s.batch += uint64(next())
		} else {
			s.batch++
		}
		if head&newTime != 0 {
			s.time += protocol.Stamp(next())
		}
		ok = ok && int(s.length) >= protocol.TxOverhead && int(s.length) <= protocol.MaxTxSize
		slots[i] = s
	}
	if !ok || len(b) > 0 {
		return errMalformed
	}
	return nil
}

// proof returns the group that holds position, and its proof.
func (p *piece) proof(position uint64) (Range, []protocol.Hash) {
	group, number := p.group(position)
	proof, spare := make([]protocol.Hash, 0, 48), make([]protocol.Hash, 0, 48)
	for _, edit := range p.proofs[:number+1] {
		spare = append(spare[:0], proof[:edit.prefix]...)
		for b := edit.middle; len(b) > 0; b = b[len(protocol.Hash{}):] {
			spare = append(spare, protocol.Hash(b))
		}
		proof, spare = append(spare, proof[len(proof)-edit.suffix:]...), proof
	}
	return group, proof
}

// joinProofs returns the proof of a range from those of its first and last
// parts, which start at the given positions. The hashes left of a range are the
// same in every later tree, so the result proves against the last's certificate.
func joinProofs(firstFrom uint64, first []protocol.Hash, lastFrom uint64, last []protocol.Hash) []protocol.Hash {
	left := min(bits.OnesCount64(firstFrom), len(first))
	return append(first[:left:left], last[min(bits.OnesCount64(lastFrom), len(last)):]...)
}
