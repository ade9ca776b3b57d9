package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	// usualFreeCalls is a little over a hundredth of a large venue's usual load.
	usualFreeCalls = 2000
	// settleTime is how long a changed file must have been left alone. One that is half written may parse.
	settleTime = time.Second
	// endMark, as its last line, says that a file is whole.
	endMark = "# end"
)

// IssuersFile is an operator's list of issuers, which may change while it runs. It is for one goroutine at a time.
type IssuersFile struct {
	path  string
	named bool // by a setting, so it must exist
	// note has a line with lastFile, and then the text of the last list, which so stands through a restart.
	note        note
	last, noted []byte
	lastFile    string // the inode and birth of the file that had last
}

// Read returns the list. If the file has gone or is wrong, it returns an error and also the last list, if there was one.
func (f *IssuersFile) Read() (*protocol.Issuers, error) {
	issuers, err := f.read()
	if text := fmt.Appendf(nil, "%s\n%s", f.lastFile, f.last); f.note.path != "" && f.last != nil && !bytes.Equal(text, f.noted) {
		if noteErr := f.note.write(text); noteErr != nil {
			return issuers, errors.Join(err, noteErr)
		}
		f.noted = text
	}
	return issuers, err
}

func (f *IssuersFile) read() (*protocol.Issuers, error) {
	last, _ := parseIssuers(f.last)
	// This comes first, so that a rename meanwhile cannot give the new file the old text. A file with no origin counts as another.
	origin, originErr := originOf(f.path)
	file := fmt.Sprint(origin.inode, origin.born.UnixNano())
	text, err := ReadText(f.path)
	if errors.Is(err, fs.ErrNotExist) && !f.named && (last == nil || len(last.List) == 0) {
		return new(protocol.Issuers), nil
	} else if err != nil {
		return last, fmt.Errorf("issuers: %w", err)
	}
	issuers, err := parseIssuers(text)
	if err != nil {
		return last, fmt.Errorf("issuers: %s: %w", f.path, err)
	}
	info, err := os.Stat(f.path)
	switch {
	case err != nil:
		return last, fmt.Errorf("issuers: %w", err)
	case last != nil && time.Since(info.ModTime()).Abs() < settleTime:
		return last, nil
	case last != nil && !issuers.Equal(last) && originErr == nil && file == f.lastFile && seemsCut(text, f.last):
		return last, fmt.Errorf("issuers: %s has lost its end, and may be half written, so no issuer is removed; if you meant that, add a last line that says: %s", f.path, endMark)
	}
	f.last, f.lastFile = text, file
	return issuers, nil
}

// seemsCut reports whether a text that parses stops before an earlier one does, in its bytes or in its issuers.
func seemsCut(text, earlier []byte) bool {
	keys := func(text []byte) (keys []byte) {
		file, _ := parseTOML[issuersText](text, "", formInIssuers) // Both have parsed before.
		for _, issuer := range *file.Issuers {
			keys = append(keys, issuer.Key[:]...)
		}
		return keys
	}
	begins := func(part, whole []byte) bool {
		return len(part) > 0 && len(part) < len(whole) && bytes.HasPrefix(whole, part)
	}
	return !bytes.HasSuffix(bytes.TrimSpace(text), []byte(endMark)) && (begins(text, earlier) || begins(keys(text), keys(earlier)))
}

// recall takes the last list from a note, if there is one.
func (f *IssuersFile) recall(n note) error {
	text, _, err := n.read()
	if f.note = n; text != nil {
		file, last, _ := bytes.Cut(text, []byte("\n"))
		f.lastFile, f.last, f.noted = string(file), last, text
	}
	return err
}

// Warning says if the file has gone or been cut since an earlier start.
func (f *IssuersFile) Warning() string {
	if _, err := f.read(); err != nil {
		return fmt.Sprintf("%v; the last list stands, and to take all calls without passes the file must say: issuer = []", err)
	}
	return ""
}

type issuersText struct {
	FreeCalls *uint32       `toml:"free_calls"`
	FreeBytes *uint32       `toml:"free_bytes"`
	Issuers   *[]issuerText `toml:"issuer"`
}

type issuerText struct {
	Key   protocol.PublicKey `toml:"key"`
	Calls uint32             `toml:"calls"`
	Bytes *uint32            `toml:"bytes"`
	URL   string             `toml:"url"`
}

func formInIssuers(key string) string {
	switch key {
	case "issuer":
		return "issuer = [], or else as [[issuer]] for each"
	case "key", "url":
		return "a quoted string"
	}
	return fmt.Sprintf("a whole number up to %d", uint32(math.MaxUint32))
}

func parseIssuers(text []byte) (*protocol.Issuers, error) {
	file, err := parseTOML[issuersText](text, "free_calls and free_bytes come first, then each [[issuer]] with its key, calls, bytes and url", formInIssuers)
	if err != nil {
		return nil, err
	}
	if file.Issuers == nil {
		return nil, errors.New(`it has no [[issuer]]; to take all calls without passes, write: issuer = []`)
	}
	issuers := new(protocol.Issuers)
	for i, issuer := range *file.Issuers {
		if issuer.Key == (protocol.PublicKey{}) || issuer.Calls == 0 {
			return nil, fmt.Errorf("issuer %d needs a key, and the calls a second that all its passes may send together", i+1)
		}
		issuers.List = append(issuers.List, protocol.Issuer{Key: issuer.Key, Total: QuotaOf(issuer.Calls, issuer.Bytes), URL: issuer.URL})
		issuers.Free = QuotaOf(*cmp.Or(file.FreeCalls, new(uint32(usualFreeCalls))), file.FreeBytes)
	}
	issuers.Sort()
	if err := issuers.Validate(); err != nil {
		return nil, err
	}
	return issuers, nil
}

// QuotaOf returns a quota whose bytes, if they are nil, follow from its calls.
func QuotaOf(calls uint32, bytes *uint32) protocol.Quota {
	return protocol.Quota{Calls: calls, Bytes: *cmp.Or(bytes, new(uint32(min(uint64(calls)*advice.UsualBytes, math.MaxUint32))))}
}

// ReadPass reads a file that tidewater pass issue wrote, and verifies it for a network.
func ReadPass(path string, network protocol.Hash) (protocol.Pass, error) {
	text, err := ReadText(path)
	if err != nil {
		return protocol.Pass{}, err
	}
	pass, err := protocol.ParsePass(string(text))
	if err == nil {
		err = pass.Verify(network)
	}
	if coded, ok := errors.AsType[*protocol.Error](err); ok { // its code would seem to be about a call
		return pass, fmt.Errorf("%s: %s", path, coded.Message)
	}
	return pass, err
}
