package audit

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"slices"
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
			Resume: func(height, _ uint64, _ error) (io.Reader, error) {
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

func TestAnAuditPassesOnlyOnceItsLastBlockIsCertified(t *testing.T) {
	w := newWorld(t)
	w.uncertified = true
	w.send(10)
	w.run(3)
	to, withheld := w.last.Height, w.export(1)
	w.uncertified = false
	w.run(3)
	options := Options{Genesis: w.g, Feed: w.feed, Reports: bytes.NewReader(withheld), ToHeight: to}
	if report, err := Run(t.Context(), options); err == nil {
		t.Errorf("it passed with %d blocks of %d", report.Blocks, to)
	}
	options.Reports = bytes.NewReader(withheld)
	options.Resume = func(height, lacking uint64, _ error) (io.Reader, error) {
		if height != 2 || lacking != to+1 {
			t.Errorf("it asks from block %d, and says that %d is lacking", height, lacking)
		}
		return bytes.NewReader(w.export(height)), nil
	}
	if report, err := Run(t.Context(), options); err != nil || report.Blocks != to+1 || report.Positions != 1 {
		t.Errorf("with another source: %+v, %v", report, err)
	}
}

func TestNothingThatFollowsAnExportIsPassedOver(t *testing.T) {
	w := newWorld(t)
	first := w.export(1)
	w.run(3)
	second := w.export(2)
	if report, err := w.audit(slices.Concat(first, second)); err != nil || report.Blocks != w.last.Height {
		t.Errorf("the second was passed over: %+v, %v", report, err)
	}
	for _, rest := range [][]byte{second[:len(second)/2], {0}} {
		if _, err := w.audit(slices.Concat(first, rest)); err == nil {
			t.Errorf("%d further bytes were passed over", len(rest))
		}
	}
}

func TestAnUncertifiedStartBeyondTheFeedIsNotAwaited(t *testing.T) {
	w := newWorld(t)
	w.uncertified = true
	w.send(10)
	w.run(20)
	w.pages = nil // the source made all this up
	_, err := Run(t.Context(), Options{Genesis: w.g, Feed: w.feed, Reports: bytes.NewReader(w.export(5))})
	if !errors.Is(err, ErrOutOfRange) {
		t.Error(err)
	}
}

func TestAnotherSourceCertifiesTheEndOfASavedFile(t *testing.T) {
	w := newWorld(t)
	w.send(1)
	w.run(2)
	w.uncertified = true
	w.run(2)
	saved := w.export(1)
	w.run(1)
	short := w.export(w.last.Height)
	w.uncertified = false
	w.run(1)
	for passed, tails := range map[bool][]io.Reader{false: {bytes.NewReader(short)}, true: {bytes.NewReader(short), bytes.NewReader(w.export(w.last.Height - 1))}} {
		report, err := Run(t.Context(), Options{Genesis: w.g, Feed: w.feed, Reports: bytes.NewReader(saved), Saved: 1, SkipSignatures: true,
			Tails: func(uint64) iter.Seq[io.Reader] { return slices.Values(tails) }})
		if must(t, err); report.Passed() != passed {
			t.Errorf("with %d sources it says:\n%s", len(tails), printed(t, report))
		}
	}
}
