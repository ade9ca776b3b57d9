package sigcheck

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

const (
	vouchVersion = 1
	setSize      = maxClasses / 8
	// maxBadSize bounds the bitmap of bad entries, at one bit an entry.
	maxBadSize = lane.MaxSegmentTxs / 8
	// MaxVouchSize is the size of the largest vouch.
	MaxVouchSize = 1 + 8 + len(hashPrefix{}) + 2*setSize + maxBadSize
)

type hashPrefix [8]byte

// vouch is an operator's word on one segment of its own lane. On the wire it is
// a version byte and these fields in order. The sets are bitmaps, lowest bit
// first: 128 bits of classes, n bits of operators, and the rest of the message.
type vouch struct {
	height  uint64
	segment hashPrefix
	classes pool.Set
	// distrusted names the operators whose words the sender cannot count on.
	distrusted pool.Set
	bad        []byte
}

// accuse marks the entry at a place as bad.
func (v *vouch) accuse(place int) {
	for len(v.bad) <= place/8 {
		v.bad = append(v.bad, 0)
	}
	v.bad[place/8] |= 1 << (place % 8)
}

// verdict returns the vouch's word on the entry at a place that it covers.
func (v *vouch) verdict(place int) pool.Verdict {
	if place>>3 < len(v.bad) && v.bad[place>>3]>>(place&7)&1 != 0 {
		return pool.Invalid
	}
	return pool.Valid
}

func (v *vouch) encode(operators int) []byte {
	b := make([]byte, 0, MaxVouchSize-maxBadSize+len(v.bad))
	b = binary.BigEndian.AppendUint64(append(b, vouchVersion), v.height)
	b = append(b, v.segment[:]...)
	b = appendSet(b, v.classes, maxClasses)
	b = appendSet(b, v.distrusted, operators)
	return append(b, v.bad...)
}

func decodeVouch(message []byte, operators int) (*vouch, error) {
	r := protocol.NewReader(message)
	if version := r.Uint8(); version != vouchVersion {
		r.Fail(fmt.Errorf("version %d is unknown", version))
	}
	v := &vouch{height: r.Uint64()}
	copy(v.segment[:], r.Bytes(len(v.segment)))
	v.classes, v.distrusted = readSet(r, maxClasses), readSet(r, operators)
	v.bad = bytes.Clone(r.Bytes(r.Fit(uint64(r.Len()), 1, maxBadSize)))
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("decode vouch: %w", err)
	}
	return v, nil
}

func appendSet(b []byte, set pool.Set, bits int) []byte {
	for i := range (bits + 7) / 8 {
		b = append(b, byte(set[i/8]>>(i%8*8)))
	}
	return b
}

func readSet(r *protocol.Reader, bits int) (set pool.Set) {
	for i, b := range r.Bytes((bits + 7) / 8) {
		set[i/8] |= uint64(b) << (i % 8 * 8)
	}
	return set
}
