package protocol

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"
)

// DecodeStrictly reads one JSON value. It refuses unknown fields, so that a misspelt
// one cannot fall back to its default unnoticed, and keys that readers differ on.
func DecodeStrictly(data []byte, into any) error {
	data = bytes.TrimPrefix(data, []byte("\ufeff")) // the byte order mark of Windows editors
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
		return errors.New("text follows the JSON value")
	}
	return checkKeys(data)
}

// checkKeys refuses repeated keys, and any but lower-case ASCII ones. encoding/json
// folds case and merges repeats, so it would verify one value while another
// program reads a different one. data must have been decoded already, which
// bounds its depth.
func checkKeys(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return checkValue(decoder)
}

func checkValue(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, nested := opening.(json.Delim); err != nil || !nested {
		return err
	}
	for seen := map[string]bool{}; decoder.More(); {
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			key, _ := token.(string)
			switch {
			case err != nil:
				return err
			case strings.ContainsFunc(key, func(r rune) bool { return r > unicode.MaxASCII || unicode.IsUpper(r) }):
				return fmt.Errorf("the key %+.40q is not lower-case ASCII", key)
			case seen[key]:
				return fmt.Errorf("the key %.40q is repeated", key)
			}
			seen[key] = true
		}
		if err := checkValue(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
