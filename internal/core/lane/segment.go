// Package lane keeps the operators' reports. A lane is one operator's signed
// hash chain of segments, each listing what it received in one tick.
//
// Writer builds this operator's lane. Lanes holds a copy of every lane, says
// what to fetch, finds forks, and makes and judges the cuts that blocks carry.
// Both are pure: time comes in as an argument and messages go out as values.
package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/logaddr"
	"tidewater/protocol"
)

// MaxSegmentTxs is the most calls that one segment lists.
const MaxSegmentTxs = 16384

// maxHeight leaves room for arithmetic on any height that a peer may sign.
const maxHeight = 1 << 62

// EditionHeight is where lanes start, in each term's band. Earlier releases started them far below.
const EditionHeight = 3 << 48

// Upgraded reports whether a tip of this height records, in the agreed chain, that its operator runs the latest edition.
func Upgraded(height uint64) bool { return height%(1<<termHeightBits) >= EditionHeight }

// The versions of a header.
const (
	byRefVersion = 1
	byIDVersion  = 2
	// withMarks is added to either, if the header has marks.
	withMarks = 2
)

// Header is the signed part of a segment.
type Header struct {
	// ByID says that whoever stores the segment must have the stub of each
	// transaction, so that the ledger knows its ID. Earlier releases never set
	// it.
	ByID   bool
	Lane   int
	Height uint64
	// Parent is the hash of the segment at Height-1. It is zero where a lane
	// starts or restarts, and such a segment may follow any lower one.
	Parent protocol.Hash
	// Frontier promises that all later stamps of the lane are above it.
	Frontier protocol.Stamp
	// Acks is the height to which the author holds each lane.
	Acks  []uint64
	Marks Marks
	// Entries is the hash of the segment's entries.
	Entries   protocol.Hash
	Signature protocol.Signature
}

// Segment is a header with its entries. Nothing in it changes once it is held.
type Segment struct {
	Header
	Hash    protocol.Hash
	Entries Entries
	Txs     int         // how many units the entries list
	Calls   int         // how many calls those have, which is what the limits count
	Oldest  logaddr.Loc // where a scan of this node's log must start to rebuild it
	// Triage is dropped once the segment is stored.
	Triage *Triage

	arrived protocol.Stamp
	kept    protocol.Stamp // the latest watermark of a cut that may need it: see Keep
	room    *room          // until it is stored, if it came by ReadPacked
}

// Restarts reports whether the segment starts its lane afresh.
func (h *Header) Restarts() bool { return h.Parent == protocol.Hash{} }

// Spelling returns the form that tells of a run all that the segment needs.
func (h *Header) Spelling() pool.Form {
	if h.ByID {
		return pool.Stubs
	}
	return pool.Refs
}

// Usable returns run, or nil if it is nil or tells less than the segment needs.
func (h *Header) Usable(run *pool.Run) *pool.Run {
	if run != nil && h.ByID && run.Bare {
		return nil
	}
	return run
}

func (h *Header) appendSigned(b []byte) []byte {
	version := byte(byRefVersion)
	if h.ByID {
		version = byIDVersion
	}
	if h.Marked() {
		version += withMarks
	}
	b = append(b, version, byte(h.Lane))
	b = binary.BigEndian.AppendUint64(b, h.Height)
	b = append(b, h.Parent[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(h.Frontier))
	for _, ack := range h.Acks {
		// Lanes start at heights taken from the clock, so the differences are small.
		b = binary.AppendVarint(b, int64(ack-h.Height))
	}
	if h.Marked() {
		b = h.Marks.append(b)
	}
	return append(b, h.Entries[:]...)
}

// Append appends h's binary form to b: version and lane (1 byte each), height (8), parent (32),
// frontier (8), each ack less the height as a signed varint, any marks (8 each), the entries' hash (32) and the signature (64).
func (h *Header) Append(b []byte) []byte { return append(h.appendSigned(b), h.Signature[:]...) }

// ReadHeader reads what Append wrote. It does not check the signature.
func ReadHeader(r *protocol.Reader, g *protocol.Genesis) Header {
	version := r.Uint8()
	marked := version > byIDVersion
	if marked {
		version -= withMarks
	}
	if version != byRefVersion && version != byIDVersion {
		r.Fail(errors.New("unknown segment version"))
	}
	h := Header{ByID: version == byIDVersion, Lane: int(r.Uint8()), Height: r.Uint64(), Parent: r.Hash(), Frontier: protocol.Stamp(r.Uint64())}
	h.Acks = make([]uint64, g.N())
	for i := range h.Acks {
		h.Acks[i] = min(h.Height+uint64(r.Varint()), maxHeight)
	}
	if marked {
		h.Marks = readMarks(r)
	}
	h.Entries, h.Signature = r.Hash(), r.Signature()
	if h.Lane >= g.N() || h.Height == 0 || h.Height >= maxHeight || h.Frontier < 0 || h.Frontier >= protocol.MaxStamp {
		r.Fail(errors.New("a segment's lane, height or frontier is out of range"))
		return Header{}
	}
	return h
}

// Sum returns the hash that names the segment, and that its author signs.
func (h *Header) Sum() protocol.Hash {
	return sha256.Sum256(h.appendSigned(append(make([]byte, 0, 256), "tidewater/segment"...)))
}

// Verify reports whether the lane's operator signed h.
func (h *Header) Verify(g *protocol.Genesis) bool {
	hash := h.Sum()
	committee, err := g.At(TermOf(h.Height))
	return err == nil && committee.Verify(h.Lane, protocol.PurposeSegment, hash[:], h.Signature)
}

// Sign makes a segment of entries, filling in h's Entries and Signature.
func Sign(g *protocol.Genesis, key *protocol.PrivateKey, h Header, entries []Entry) *Segment {
	return sign(g, key, h, entries, nil)
}

func sign(g *protocol.Genesis, key *protocol.PrivateKey, h Header, entries []Entry, triage *Triage) *Segment {
	s := &Segment{Header: h, Entries: unnumbered(entries), Triage: triage}
	s.Header.Entries, s.Txs, s.Calls = h.sumEntries(&s.Entries, triage)
	s.Hash = s.Sum()
	if committee, err := g.At(TermOf(h.Height)); err == nil {
		g = committee
	}
	s.Signature = g.Sign(key, protocol.PurposeSegment, s.Hash[:])
	return s
}

// ErrMismatch means that entries are not the ones that their header signs, or have too many calls.
var ErrMismatch = errors.New("a segment's entries do not match its header")

// Assemble joins a header to its entries.
func Assemble(h Header, list []Entry) (*Segment, error) {
	entries := unnumbered(list)
	hash, txs, calls := h.sumEntries(&entries, nil)
	if hash != h.Entries {
		return nil, ErrMismatch
	}
	return &Segment{Header: h, Hash: h.Sum(), Entries: entries, Txs: txs, Calls: calls}, nil
}

// after returns the tip of a lane that s extends from tip.
func (s *Segment) after(tip consensus.Tip) consensus.Tip {
	return consensus.Tip{Height: s.Height, Hash: s.Hash, Frontier: max(tip.Frontier, s.Frontier)}
}
