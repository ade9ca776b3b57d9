package mutual

import (
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"
)

// FirstOptional is the lowest kind of message that a receiver skips if it does not know it.
// A release may add such a message without a new version, if all works without it.
const FirstOptional = 128

// Versions are those of a protocol that one end speaks. A connection has the newest that both ends do.
type Versions struct{ Oldest, Newest uint8 }

func (v Versions) String() string {
	if v.Oldest == v.Newest {
		return fmt.Sprint(v.Newest)
	}
	return fmt.Sprintf("%d to %d", v.Oldest, v.Newest)
}

// Protocols returns the names to give Config, newest first. TLS picks the first that both ends
// list and vouches for it, so nobody between them can force an older one. family has no slash.
func (v Versions) Protocols(family, purpose string) (names []string) {
	for version := int(v.Newest); version >= int(v.Oldest); version-- {
		names = append(names, fmt.Sprintf("%s/%d/%s", family, version, purpose))
	}
	return names
}

// Agreed returns what a finished handshake chose of the names from Protocols.
func Agreed(state tls.ConnectionState) (version uint8, purpose string) {
	_, rest, _ := strings.Cut(state.NegotiatedProtocol, "/")
	digits, purpose, _ := strings.Cut(rest, "/")
	number, _ := strconv.ParseUint(digits, 10, 8)
	return uint8(number), purpose
}
