package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// usualFreeCalls is a little over a hundredth of a large venue's usual load.
const usualFreeCalls = 2000

// IssuersFile is an operator's list of issuers, which may change while it runs. It is for one goroutine at a time.
type IssuersFile struct {
	path   string
	needed bool // it was named, or has been there
}

// Read returns the list. A file that has gone or is empty, as while it is being replaced, is an error, and does not open the network.
func (f *IssuersFile) Read() (*protocol.Issuers, error) {
	text, err := ReadText(f.path)
	if errors.Is(err, fs.ErrNotExist) && !f.needed {
		return new(protocol.Issuers), nil
	}
	if err != nil {
		return nil, fmt.Errorf("issuers: %w", err)
	}
	f.needed = true
	issuers, err := parseIssuers(text)
	if err != nil {
		return nil, fmt.Errorf("issuers: %s: %w", f.path, err)
	}
	return issuers, nil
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
	return issuers, issuers.Validate()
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
