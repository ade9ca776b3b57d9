package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 digest.
type Hash [32]byte

// ID names a transaction whatever its signature: its expiry in six bytes, then
// 26 bytes of its hash. An ID takes at most one position in the feed.
type ID [32]byte

// Ref names a transaction together with one signature, so that a badly signed
// copy cannot stand in for the real one. It starts with the same expiry as the ID.
type Ref [32]byte

// expirySize is the width of an expiry, in Unix milliseconds.
const expirySize = 6

func readExpiry(b []byte) Stamp {
	return (Stamp(binary.BigEndian.Uint16(b))<<32 | Stamp(binary.BigEndian.Uint32(b[2:expirySize]))) * Millisecond
}

// Expiry returns the expiry of the transaction that id names.
func (id ID) Expiry() Stamp { return readExpiry(id[:]) }

// Expiry returns the expiry of the transaction that r names.
func (r Ref) Expiry() Stamp { return readExpiry(r[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }
func (id ID) String() string  { return hex.EncodeToString(id[:]) }
func (r Ref) String() string  { return hex.EncodeToString(r[:]) }

// MarshalText writes lowercase hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// MarshalText writes lowercase hex.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// MarshalText writes lowercase hex.
func (r Ref) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, r[:]), nil }

// UnmarshalText reads hex.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", h[:], text) }

// UnmarshalText reads hex.
func (id *ID) UnmarshalText(text []byte) error { return decodeHex("transaction ID", id[:], text) }

// UnmarshalText reads hex.
func (r *Ref) UnmarshalText(text []byte) error { return decodeHex("reference", r[:], text) }

func decodeHex(what string, into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("%s has %d characters, want %d hex digits", what, len(text), 2*len(into))
	}
	if _, err := hex.Decode(into, text); err != nil {
		return fmt.Errorf("%s is not hex: %w", what, err)
	}
	return nil
}
