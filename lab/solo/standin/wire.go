package standin

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"tidewater/protocol"
)

// The formats here follow lane.Header, consensus.Block and internal/core/lane/README.md.
// They share no code with the product's, so that the yardstick
// stays the same while the product changes.

// The first byte of a message between operators.
const (
	tagClock     = 1
	tagConsensus = 2
	tagSegment   = 3
	tagRequest   = 4
	tagWant      = 5
	tagSupply    = 6
	tagUnclear   = 7
	tagConfirm   = 9
	tagWish      = 130
)

const (
	maxRun        = 1024
	refSize       = len(protocol.Ref{})
	signatureSize = len(protocol.Signature{})
	stubSize      = len(protocol.ID{}) + signatureSize
	shortSize     = 5
)

// form is how much of a run a mention spells out.
type form uint8

const (
	short form = iota
	named
	_ // bare references, which only earlier releases list
	stubs
	bodies
	// A bundle is spelled as these in place of stubs and bodies.
	bundleStub
	bundleBody

	formBits = 3
)

// key is a run's length and short name.
type key uint64

func keyOf(count int, digest *protocol.Hash) key {
	return key(count)<<(8*shortSize) | key(binary.BigEndian.Uint64(digest[24:]))&(1<<(8*shortSize)-1)
}

// digestOf names a run by its references, which are given end to end.
func digestOf(references []byte) (digest protocol.Hash) {
	if len(references) == refSize {
		return protocol.Hash(references)
	}
	h := sha256.New()
	h.Write([]byte("tidewater/run/1"))
	h.Write(references)
	h.Sum(digest[:0])
	return digest
}

func appendShortName(b []byte, digest *protocol.Hash) []byte {
	return append(b, digest[len(digest)-shortSize:]...)
}

func appendMention(b []byte, r run, f form, network protocol.Hash) []byte {
	if f >= stubs && r.frame.bundle {
		f += bundleStub - stubs
	}
	b = binary.AppendUvarint(b, uint64(r.count())<<formBits|uint64(f))
	switch f {
	case bundleStub:
		return append(b, r.bodies()[:protocol.BundleHeaderSize]...)
	case short:
		return appendShortName(b, r.digest())
	case named:
		return append(b, r.digest()[:]...)
	case stubs:
		for in := protocol.NewReader(r.bodies()); in.Len() > 0; {
			body := in.Tx()
			id := body.ID(network)
			b = append(append(b, id[:]...), body[len(body)-signatureSize:]...)
		}
		return b
	}
	return append(b, r.bodies()...)
}

// mention is a run as the subject describes it.
type mention struct {
	key    key
	count  int
	digest *protocol.Hash // nil if it gives only the short name
}

func readShort(in *protocol.Reader, count int) mention {
	return mention{key: key(count)<<(8*shortSize) | key(in.Uint8())<<32 | key(in.Uint32()), count: count}
}

func readMention(in *protocol.Reader, network protocol.Hash) mention {
	tag := in.Uvarint()
	count, f := int(tag>>formBits), form(tag&(1<<formBits-1))
	if count < 1 || count > maxRun || f > bundleBody || f > bodies && count > 1 {
		in.Fail(errors.New("a mention has an unknown form or a bad length"))
		return mention{}
	}
	var digest protocol.Hash
	switch f {
	case short:
		return readShort(in, count)
	case named:
		digest = in.Hash()
	case bundleStub:
		if header := in.Bytes(protocol.BundleHeaderSize); in.Err() == nil {
			digest = protocol.Hash(protocol.Bundle(header).Header().ID())
		}
	case bundleBody:
		if bundle := in.Bundle(); in.Err() == nil {
			digest = protocol.Hash(bundle.Header().ID())
		}
	case stubs:
		var references []byte
		for range count {
			ref := protocol.ID(in.Hash()).Ref(new(in.Signature()))
			references = append(references, ref[:]...)
		}
		digest = digestOf(references)
	case bodies:
		var references []byte
		for range count {
			if body := in.Tx(); in.Err() == nil {
				_, ref := body.Names(network)
				references = append(references, ref[:]...)
			}
		}
		digest = digestOf(references)
	}
	return mention{keyOf(count, &digest), count, &digest}
}

// sumEntries returns the hash that a segment's header has of its entries.
func sumEntries(entries []entry) (sum protocol.Hash) {
	h, b := sha256.New(), append(make([]byte, 0, 4096), "tidewater/entries/1"...)
	for _, e := range entries {
		if len(b) > cap(b)-64 {
			h.Write(b)
			b = b[:0]
		}
		b = binary.BigEndian.AppendUint64(b, uint64(e.stamp))
		b = append(binary.BigEndian.AppendUint16(b, uint16(e.count())), e.digest()[:]...)
	}
	h.Write(b)
	h.Sum(sum[:0])
	return sum
}

// pack returns a segment as a message, with no mention shorter than least.
func (s *segment) pack(least form, network protocol.Hash) []byte {
	b := s.Append(append(make([]byte, 0, 512+9*len(s.entries)), tagSegment))
	b = binary.AppendUvarint(b, uint64(len(s.entries)))
	var next protocol.Stamp
	for _, e := range s.entries {
		// The low bit marks one transaction by its short name, with no further tag.
		gap := uint64(e.stamp-next) << 1
		if f := max(e.frame.form(), least); f == short && e.count() == 1 {
			b = appendShortName(binary.AppendUvarint(b, gap|1), e.digest())
		} else {
			b = appendMention(binary.AppendUvarint(b, gap), e.run, f, network)
		}
		next = e.stamp + protocol.Stamp(e.count())
	}
	return b
}

// readEntries passes on the entries that follow a segment's header.
func readEntries(in *protocol.Reader, network protocol.Hash, visit func(protocol.Stamp, mention)) error {
	var next protocol.Stamp
	for left := in.Uvarint(); left > 0 && in.Err() == nil; left-- {
		var m mention
		gap := in.Uvarint()
		if gap&1 == 1 {
			m = readShort(in, 1)
		} else {
			m = readMention(in, network)
		}
		next += protocol.Stamp(gap >> 1)
		visit(next, m)
		next += protocol.Stamp(m.count)
	}
	return in.Finish()
}
