package protocol

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// byteOrderMark begins the files of Windows editors.
const byteOrderMark = "\ufeff"

// DecodeStrictly reads one JSON value. It refuses unknown fields, so that a misspelt
// one cannot fall back to its default unnoticed, and keys that readers differ on.
func DecodeStrictly(data []byte, into any) error {
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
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

// checkFields demands that data has each field of decoded, and as json.Marshal writes it but
// for the case of hex. encoding/json takes a missing or null field for zero, and others do not.
func checkFields(data []byte, decoded any) error {
	written, err := json.Marshal(decoded)
	if err != nil {
		return err
	}
	var values [2]any
	for i, text := range [][]byte{data, written} {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		if err := decoder.Decode(&values[i]); err != nil {
			return err
		}
	}
	return compareField("the value", values[0], values[1])
}

func compareField(name string, given, written any) error {
	if given == nil {
		return fmt.Errorf("%s is missing or null", name)
	}
	switch written := written.(type) {
	case map[string]any:
		fields, _ := given.(map[string]any)
		for _, key := range slices.Sorted(maps.Keys(written)) {
			if err := compareField(key, fields[key], written[key]); err != nil {
				return err
			}
		}
	case []any:
		items, _ := given.([]any)
		for i := range min(len(items), len(written)) {
			if err := compareField("an item of "+name, items[i], written[i]); err != nil {
				return err
			}
		}
	default:
		if text := fmt.Sprint(given); !strings.EqualFold(text, fmt.Sprint(written)) || strings.HasPrefix(text, "-") {
			return fmt.Errorf("%s must be plain digits, with no sign or leading zero", name)
		}
	}
	return nil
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
