package door

import (
	"encoding/json"
	"errors"
	"io"
	"regexp"

	"tidewater/protocol"
)

// The paths that take a submission.
const (
	transactionsPath = "/v1/transactions"
	bundlesPath      = "/v1/bundles"
)

var (
	errCutShort   = protocol.Errorf(protocol.CodeTimeout, "the body did not arrive whole within %v; send it again", requestTimeout)
	errLongBodies = protocol.Errorf(protocol.CodeLimit, "this door reads at most %d long bundles over HTTP at once", maxLongBodies)

	hexField = regexp.MustCompile(`"(?:transaction|bundle)"\s*:\s*"([[:xdigit:]]*)`)
)

// readUnit returns the bytes in a field of a JSON body, up to most bytes. Its
// error is final only if the content is at fault, and not if the transfer
// failed.
func (d *Door) readUnit(body io.Reader, field string, most int, tooLarge error) ([]byte, error) {
	text, err := d.readText(body, 2*most+jsonRoom+1)
	if err != nil {
		return nil, err
	}
	if len(text) > 2*most+jsonRoom {
		if found := hexField.FindSubmatch(text); found != nil && len(found[1]) > 2*most {
			return nil, tooLarge
		}
		return nil, protocol.Errorf(protocol.CodeLimit, "the body may have at most %d bytes; leave out what is not the %s", 2*most+jsonRoom, field)
	}
	var fields map[string]json.RawMessage
	var unit protocol.Tx // which reads hex
	if err = protocol.DecodeStrictly(text, &fields); err == nil && fields[field] != nil {
		err = json.Unmarshal(fields[field], &unit)
	}
	if err == nil && unit == nil {
		err = errors.New("the field is missing")
	}
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformed, `the body must be {"%s": "<hex>"}: %v`, field, err)
	}
	return unit, nil
}

// readText reads up to limit bytes. Few calls at once may go past what the longest transaction needs.
func (d *Door) readText(body io.Reader, limit int) ([]byte, error) {
	short := min(2*(protocol.TxOverhead+d.config.Genesis.Params.MaxPayload)+jsonRoom+1, limit)
	text, err := io.ReadAll(io.LimitReader(body, int64(short)))
	if err == nil && len(text) == short && short < limit {
		if !d.longBodies.TryAcquire(1) {
			return nil, errLongBodies
		}
		defer d.longBodies.Release(1)
		var rest []byte
		rest, err = io.ReadAll(io.LimitReader(body, int64(limit-short)))
		text = append(text, rest...)
	}
	if err != nil {
		return nil, errCutShort
	}
	return text, nil
}
