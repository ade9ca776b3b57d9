package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"tidewater/protocol"
)

var (
	lineEnd = regexp.MustCompile(`\r*\n|[\r\v\f\x{85}\x{2028}\x{2029}]`)
	// keyInRemark finds a key before any #, or one that was appended to a last line that had no line end.
	keyInRemark = regexp.MustCompile(`^[^#]*[[:xdigit:]]{64}|[^\s#][[:xdigit:]]{64}$`)
)

// ReadPublicKeys reads a file with a public key on each line, as tidewater keygen
// prints it. The rest of a line is a remark, as is a line that starts with #.
//
// A bad line or a missing file gives an error together with the remaining keys,
// so that a typo cannot keep a removed key in force. The keys are nil only if
// the read failed.
func ReadPublicKeys(path string) ([]protocol.PublicKey, error) {
	text, err := ReadText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	keys := []protocol.PublicKey{}
	for i, line := range lineEnd.Split(string(text), -1) {
		words := strings.Fields(line)
		if len(words) > 0 && words[0][0] != '#' {
			var key protocol.PublicKey
			if key.UnmarshalText([]byte(words[0])) != nil {
				// The line is not quoted, since a private key may have been put there by mistake.
				err = cmp.Or(err, fmt.Errorf("%s: line %d does not start with a public key of 64 hex digits", path, i+1))
				continue
			}
			keys, words = append(keys, key), words[1:]
		}
		if keyInRemark.MatchString(strings.Join(words, " ")) {
			err = cmp.Or(err, fmt.Errorf(`%s: line %d has a key in its remark; give it a line of its own, or put "# " before it to leave it out`, path, i+1))
		}
	}
	return keys, err
}
