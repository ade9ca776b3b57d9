package door

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"

	"tidewater/internal/door/deskapi"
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
	errUnparsed   = protocol.Errorf(protocol.CodeLimit, "at most %d MiB of long posts may wait at this door; send it again", maxUnparsed>>20)

	hexField = regexp.MustCompile(`"(?:transaction|bundle)"\s*:\s*"([[:xdigit:]]*)`)
)

// readUnit returns the bytes in a field of a JSON body, up to most bytes. Its
// error is final only if the content is at fault, and not if the transfer
// failed.
func (d *Door) readUnit(r *http.Request, field string, most int, tooLarge error) ([]byte, error) {
	defer func() { r.Trailer = nil }() // Nobody reads them, and they would stay while the call waits.
	limit := 2*most + jsonRoom + 1
	short := min(2*(protocol.TxOverhead+d.config.Genesis.Params.MaxPayload)+jsonRoom+1, limit)
	text, err := io.ReadAll(io.LimitReader(r.Body, int64(short)))
	if err != nil {
		return nil, errCutShort
	}
	if len(text) == short && short < limit {
		if text, err = d.readRest(text, io.LimitReader(r.Body, int64(limit-short))); err != nil {
			return nil, err
		}
		// A long text waits for its turn to be parsed, and its address pays first.
		if !d.posts.longTexts.call(deskapi.AddressOf(r), d.config.Now(), len(text)/parsedBytes) {
			return nil, errManyCalls
		}
		if !d.posts.unparsed.TryAcquire(int64(cap(text))) {
			return nil, errUnparsed
		}
		defer d.posts.unparsed.Release(int64(cap(text)))
		d.posts.parsers <- struct{}{}
		defer func() { <-d.posts.parsers }()
	}
	return parseUnit(text, field, most, tooLarge)
}

// readRest is for a body that is longer than any transaction needs. Few calls at once may read one.
func (d *Door) readRest(start []byte, body io.Reader) ([]byte, error) {
	if !d.longBodies.TryAcquire(1) {
		return nil, errLongBodies
	}
	defer d.longBodies.Release(1)
	rest, err := io.ReadAll(body)
	if err != nil {
		return nil, errCutShort
	}
	return append(start, rest...), nil
}

func parseUnit(text []byte, field string, most int, tooLarge error) (_ []byte, err error) {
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
