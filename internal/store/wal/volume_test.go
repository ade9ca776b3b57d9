package wal

import (
	"bytes"
	"errors"
	"testing"

	"tidewater/internal/store/disk"
)

func TestWhatWasSecuredOfADraftOutlastsAFaultAtAnyStep(t *testing.T) {
	const records = 4
	payload := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 5000) }
	for step, whole := 1, false; !whole; step++ {
		for seed := range uint64(8) {
			fsys := disk.NewMemory(seed)
			l := open(t, fsys, 0)
			fsys.FailAt(step)
			var secured []Loc
			d := l.NewDraft()
			for i := range records {
				if loc := d.Append(KindReports, payload(i)); d.Secure([]byte{byte(i)}) == nil {
					secured = append(secured, loc)
				}
			}
			d.Append(KindReports, payload(records))
			whole = d.Err() == nil
			if fsys.FailAt(0); seed%2 == 0 { // The power fails only after the next start.
				fsys.Kill()
				open(t, fsys, 0)
			}
			fsys.Crash()
			l = open(t, fsys, 0)
			for i, loc := range secured {
				if record, err := l.Read(loc); err != nil || !bytes.Equal(record.Data, payload(i)) {
					t.Fatalf("step %d, seed %d: record %d was secured, and now gives %v", step, seed, i, err)
				}
			}
			for _, v := range l.Volumes() {
				summary, err := l.Summary(v)
				_, damage := l.Scrub(v.From, v.To, func(int) error { return nil })
				if err = errors.Join(err, damage); err != nil || int(summary.Data[0])+1 < len(secured) {
					t.Fatalf("step %d, seed %d: after %d records the volume has the summary %v: %v", step, seed, len(secured), summary.Data, err)
				}
			}
		}
	}
}

func TestNoVolumeGetsTheAddressOfOneThatIsGone(t *testing.T) {
	fsys, newest := disk.NewMemory(1), Loc(0)
	for round := range 6 {
		l := open(t, fsys, 0)
		d := l.NewDraft()
		if d.Span().From <= newest {
			t.Fatalf("round %d: the address %x is used again", round, d.Span().From)
		}
		if newest = d.Span().From; round%3 != 0 {
			check(t, errors.Join(d.Seal(nil), l.RemoveVolume(d.Span())))
		}
		fsys.Crash()
		check(t, open(t, fsys, 0).Close())
	}
}

func TestAFolderThatPrunedUnderAnEarlierReleaseGetsNewAddresses(t *testing.T) {
	fsys := disk.NewMemory(1)
	l := open(t, fsys, 0)
	check(t, errors.Join(l.RecordFloor(Floor{Position: 1}, func() error { return nil }), l.Close()))
	if base := open(t, fsys, 0).NewDraft().Span().From; base < FirstVolume+1e6*volumeSpacing {
		t.Errorf("a deleted volume may have had the address %x", base)
	}
}
