package door

import (
	"encoding/json"
	"errors"
	"io"
	"regexp"

	"tidewater/protocol"
)

var (
	errCutShort   = protocol.Errorf(protocol.CodeTimeout, "the body did not arrive whole within %v; send it again", requestTimeout)
	errLongBodies = protocol.Errorf(protocol.CodeLimit, "this door reads at most %d long bundles over HTTP at once", maxLongBodies)

	transactionField = regexp.MustCompile(`"transaction"\s*:\s*"([[:xdigit:]]*)`)
	bundleField      = regexp.MustCompile(`"bundle"\s*:\s*"([[:xdigit:]]*)`)
)

// readBody gives a final refusal only for what the body says, and not for how it came.
func (d *Door) readBody(body io.Reader, sub *submission) error {
	text, err := d.readText(body)
	if err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	var bundle protocol.Tx // for its hex
	switch err = protocol.DecodeStrictly(text, &fields); {
	case err != nil:
	case fields["transaction"] != nil:
		err = json.Unmarshal(fields["transaction"], &sub.tx)
	case fields["bundle"] != nil:
		err = json.Unmarshal(fields["bundle"], &bundle)
	}
	if sub.bundle = protocol.Bundle(bundle); err == nil && sub.tx == nil && sub.bundle == nil {
		err = errors.New("the field is missing")
	}
	if err != nil {
		return protocol.Errorf(protocol.CodeMalformed, `the body must be {"transaction": "<hex>"} or {"bundle": "<hex>"}: %v`, err)
	}
	return nil
}

// readText reads past the length of a transaction only for a bundle.
func (d *Door) readText(body io.Reader) (text []byte, err error) {
	payload := d.config.Genesis.Params.MaxPayload
	field, digits, what, most := transactionField, 2*(protocol.TxOverhead+payload), "the payload", payload
	text, err = io.ReadAll(io.LimitReader(body, int64(digits+jsonRoom)+1))
	if err == nil && len(text) > digits+jsonRoom && bundleField.Match(text) {
		if !d.longBodies.TryAcquire(1) {
			return nil, errLongBodies
		}
		defer d.longBodies.Release(1)
		field, digits, what, most = bundleField, 2*protocol.MaxBundleSize, "a bundle", protocol.MaxBundleSize
		var rest []byte
		rest, err = io.ReadAll(io.LimitReader(body, int64(digits+jsonRoom+1-len(text))))
		text = append(text, rest...)
	}
	if err != nil {
		return nil, errCutShort
	}
	if len(text) <= digits+jsonRoom {
		return text, nil
	}
	if found := field.FindSubmatch(text); found != nil && len(found[1]) > digits {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "%s may have at most %d bytes", what, most)
	}
	return nil, protocol.Errorf(protocol.CodeLimit, "the body may have at most %d bytes; leave out what is not the transaction", digits+jsonRoom)
}
