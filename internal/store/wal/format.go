package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strconv"
	"strings"
)

// FormatVersion is the version of the log's files.
const FormatVersion = 1

const (
	fileMagic       = "TWLOG\x00\x00"
	fileSuffix      = ".log"
	fileHeaderBytes = 24
	headerBytes     = 16
	// unknownLag fills a header's 24-bit lag when the true one does not fit.
	unknownLag = 1<<24 - 1

	// syncMarkerName is a file that holds the end of the last sync, and what was pruned.
	syncMarkerName  = "synced"
	syncMarkerBytes = 13
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errChecksum = errors.New("wrong checksum")
	errVersion  = errors.New("unsupported log format")
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func appendChecksum(b []byte) []byte { return binary.BigEndian.AppendUint32(b, checksum(b)) }

func endsInChecksum(b []byte) bool {
	return checksum(b[:len(b)-4]) == binary.BigEndian.Uint32(b[len(b)-4:])
}

func fileName(base Loc) string {
	if base >= FirstVolume {
		return fmt.Sprintf("%016x%s", uint64(base), volumeSuffix)
	}
	return fmt.Sprintf("%016x%s", uint64(base), fileSuffix)
}

func newSalt() uint32 {
	var salt [4]byte
	_, _ = rand.Read(salt[:]) // It never fails.
	return binary.BigEndian.Uint32(salt[:])
}

func parseFileName(name string) (Loc, bool) {
	base, err := strconv.ParseUint(strings.TrimSuffix(name, filepath.Ext(name)), 16, 62)
	return Loc(base), err == nil && name == fileName(Loc(base))
}

// encodeFileHeader holds the file's salt, a secret that keeps a client's
// payload from passing for a record when the log looks for one after damage.
func encodeFileHeader(base Loc, salt uint32) []byte {
	b := append([]byte(fileMagic), FormatVersion)
	b = binary.BigEndian.AppendUint64(b, uint64(base))
	return appendChecksum(binary.BigEndian.AppendUint32(b, salt))
}

func decodeFileHeader(b []byte, base Loc) (salt uint32, err error) {
	if !endsInChecksum(b) || string(b[:7]) != fileMagic {
		return 0, fmt.Errorf("file header: %w", errChecksum)
	}
	if b[7] != FormatVersion {
		return 0, fmt.Errorf("%w: the file has version %d, this program reads %d", errVersion, b[7], FormatVersion)
	}
	if Loc(binary.BigEndian.Uint64(b[8:])) != base {
		return 0, errors.New("the file header does not match the file's name")
	}
	return binary.BigEndian.Uint32(b[16:]), nil
}

// header precedes each payload.
type header struct {
	length uint32
	kind   Kind
	// lag is how far the synced end trailed this header when it was appended.
	// So an intact record proves that bad bytes before it were once synced.
	lag uint32
	sum uint32 // Of the payload.
}

// size returns the bytes that the record takes. An empty payload is padded to
// one byte, so that no record's Loc is also the end of the log.
func (h header) size() Loc { return headerBytes + Loc(max(h.length, 1)) }

// headerSum binds a header to its address and file.
func headerSum(b []byte, at Loc, salt uint32) uint32 {
	return crc32.Update(salt^uint32(at)^uint32(at>>32), castagnoli, b[:12])
}

func (h header) encode(b []byte, at Loc, salt uint32) {
	binary.BigEndian.PutUint32(b, h.length)
	binary.BigEndian.PutUint32(b[4:], uint32(h.kind)<<24|h.lag)
	binary.BigEndian.PutUint32(b[8:], h.sum)
	binary.BigEndian.PutUint32(b[12:], headerSum(b, at, salt))
}

func decodeHeader(b []byte, at Loc, salt uint32) (header, bool) {
	h := header{
		length: binary.BigEndian.Uint32(b),
		kind:   Kind(b[4]),
		lag:    binary.BigEndian.Uint32(b[4:]) & unknownLag,
		sum:    binary.BigEndian.Uint32(b[8:]),
	}
	return h, h.kind != 0 && h.length <= MaxRecordBytes && binary.BigEndian.Uint32(b[12:]) == headerSum(b, at, salt)
}

// marks begins the payload of a kindMarks record. Zeros may follow.
type marks [owners]Loc

const marksBytes = 8 * len(marks{})

func (m marks) encode() (b []byte) {
	for _, loc := range m {
		b = binary.BigEndian.AppendUint64(b, uint64(loc))
	}
	return b
}

func decodeMarks(b []byte) (m marks) {
	for i := range min(len(m), len(b)/8) {
		m[i] = Loc(binary.BigEndian.Uint64(b[8*i:]))
	}
	return m
}

func encodeSyncMarker(synced Loc) []byte {
	return appendChecksum(binary.BigEndian.AppendUint64([]byte{FormatVersion}, uint64(synced)))
}

// decodeSyncMarker returns 0 for a torn sync marker, which proves nothing.
func decodeSyncMarker(b []byte) Loc {
	if len(b) != syncMarkerBytes || !endsInChecksum(b) || b[0] != FormatVersion || b[1] >= 0x40 {
		return 0
	}
	return Loc(binary.BigEndian.Uint64(b[1:]))
}
