package lane

import (
	"encoding/binary"
	"errors"

	"tidewater/internal/pool"
	"tidewater/protocol"
)

// Packed is a segment as it travels: a header, and a mention for each entry.
type Packed struct {
	Header
	Hash     protocol.Hash
	Mentions []pool.Mention

	entries []Entry // with the runs found so far
	found   int     // every entry before this one has its run
}

// Pack appends s to b, mentioning each run in the form that the caller picks.
func (s *Segment) Pack(b []byte, form func(entry int) pool.Form) []byte {
	b = binary.AppendUvarint(s.Append(b), uint64(len(s.Entries)))
	var next protocol.Stamp
	for i, e := range s.Entries {
		// The low bit marks the cheapest case: one transaction, by its short name.
		gap := uint64(e.Stamp-next) << 1
		if f := form(i); f == pool.Short && len(e.Run.Txs) == 1 {
			b = e.Run.Key().AppendShort(binary.AppendUvarint(b, gap|1))
		} else {
			b = e.Run.Append(binary.AppendUvarint(b, gap), f)
		}
		next = e.Stamp + protocol.Stamp(len(e.Run.Txs))
	}
	return b
}

// ReadPacked reads what Pack wrote, and checks that the stamps rise to at most
// the frontier. It does not check the signature.
func ReadPacked(r *protocol.Reader, g *protocol.Genesis) *Packed {
	p := &Packed{Header: ReadHeader(r, g)}
	count := r.Fit(pool.Uvarint(r), 1+pool.ShortSize, MaxSegmentTxs)
	p.Mentions, p.entries = make([]pool.Mention, count), make([]Entry, count)
	var next, txs uint64
	for i := 0; i < count && r.Err() == nil; i++ {
		gap := pool.Uvarint(r)
		if gap&1 == 1 {
			p.Mentions[i] = pool.ReadShort(r, 1)
		} else {
			p.Mentions[i] = pool.ReadMention(r, g)
		}
		length := uint64(p.Mentions[i].Len())
		p.entries[i].Stamp = protocol.Stamp(next + gap>>1)
		next, txs = next+gap>>1+length, txs+length
		if next > uint64(p.Frontier)+1 || txs > MaxSegmentTxs {
			r.Fail(errors.New("a segment lists too much, or stamps above its frontier"))
		}
	}
	p.Hash = p.Sum()
	return p
}

// Lookup offers every entry that lacks its run to find, which returns the run
// or nil. It reports whether all are now found.
func (p *Packed) Lookup(find func(pool.Mention) *pool.Run) bool {
	for i := p.found; i < len(p.entries); i++ {
		if p.entries[i].Run == nil {
			p.entries[i].Run = find(p.Mentions[i])
		}
		if p.entries[i].Run != nil && p.found == i {
			p.found++
		}
	}
	return p.found == len(p.entries)
}

// Retry is Lookup, but gives up at the first run that is still missing.
func (p *Packed) Retry(find func(pool.Mention) *pool.Run) bool {
	for ; p.found < len(p.entries); p.found++ {
		e := &p.entries[p.found]
		if e.Run == nil {
			if e.Run = find(p.Mentions[p.found]); e.Run == nil {
				return false
			}
		}
	}
	return true
}

// Unpack returns the segment, once Lookup has found every run. It fails if a
// short name led to the wrong one.
func (p *Packed) Unpack() (*Segment, error) { return Assemble(p.Header, p.entries) }
