package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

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
	// bundledVersion is that of a piece which holds a bundle. Any other has FormatVersion.
	bundledVersion = 2
)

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
	units, version := page.unitsOf(low, high), byte(FormatVersion)
	if slices.ContainsFunc(units, func(u unit) bool { return u.calls > 0 }) {
		version = bundledVersion
	}
	b = page.Certificate.Append(append(b, version))
	b = binary.BigEndian.AppendUint64(b, r.From)
	b = binary.BigEndian.AppendUint32(b, uint32(high-low))

	var previous []protocol.Hash
	for at := r.From; at < r.To; {
		group, _ := r.group(at)
		proof := page.Span.ProveRange(group.From, group.To)
		b = appendProofEdit(b, previous, proof)
		previous, at = proof, group.To
	}
	return appendSlots(b, page.Entries[:high], low, units, version)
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
	if len(b) > 0 && b[0] == bundledVersion {
		r = protocol.NewReader(b[1:])
	}
	p := &piece{certificate: r.Certificate()}
	p.From = r.Uint64()
	count := r.Uint32()
	if r.Err() != nil {
		return nil, r.Err()
	}
	p.To = p.From + uint64(count)
	if count > pieceEntries || p.To <= p.From || p.To > min(p.certificate.Result.Size, 1<<62) {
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
	return p, decodeSlots(p.slots, rest, b[0])
}

// portion returns the first unit's part of r. begun says that the answer has the position before.
func (p *piece) portion(r Range, begun bool) portion {
	slots, count := p.slots[r.From-p.From:r.To-p.From], 1
	for count < len(slots) && slots[count].continues(slots[count-1]) {
		count++
	}
	return portion{positions: count, bodyBytes: int(slots[0].length), resumed: begun && slots[0].call > 0,
		unfinished: slots[0].bundled && r.From+uint64(count) == p.To}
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
