package audit

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

func TestAnAuditGoesOnWhereverItsSourceFails(t *testing.T) {
	w := newWorld(t)
	for i := range 12 {
		w.send(10)
		w.send(20, 300, 400)
		w.uncertified = i%3 == 1
		w.run(1)
	}
	w.run(2)
	reports := w.export(1)
	want, err := w.audit(reports)
	must(t, err)
	for end := len(reports) / 4; end < len(reports); end += 211 {
		var asked []uint64
		report, err := Run(t.Context(), Options{Genesis: w.g, Feed: w.feed, Reports: bytes.NewReader(reports[:end]), ToHeight: w.last.Height,
			Resume: func(height uint64, _ error) (io.Reader, error) {
				switch asked = append(asked, height); len(asked) {
				case 1: // a source with a hole there
					return bytes.NewReader(w.export(height + 1)), nil
				case 2: // one that has nothing
					return bytes.NewReader(w.export(w.last.Height + 1)), nil
				case 3:
					return bytes.NewReader(w.export(height)), nil
				}
				return nil, errors.New("no source is left")
			}})
		if err != nil || printed(t, report) != printed(t, want) {
			t.Fatalf("cut at byte %d, and asked for %v: %v, %+v", end, asked, err, report)
		}
	}
}
