package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"tidewater/internal/store/disk"
)

func TestHollowSparesWhatItIsToldToAndAllFromTheMarkOn(t *testing.T) {
	for dir, fsys := range map[string]disk.FS{"log": disk.NewMemory(1), t.TempDir(): disk.OS{}} {
		log, err := Open(fsys, dir, Options{FileBytes: 64 << 10})
		check(t, err)
		random := rand.New(rand.NewPCG(1, 1))
		var records []Record
		var keep []Span
		for i := range 200 {
			data := bytes.Repeat([]byte{byte(i + 1)}, 1+random.IntN(1<<random.IntN(15)))
			if i == 169 {
				data = bytes.Repeat(data[:1], 500)
			}
			if records = append(records, Record{Loc: log.Append(KindBody, data), Data: data}); i%7 == 0 {
				keep = append(keep, Span{records[i].Loc, records[i].Loc + Loc(len(data))})
			}
		}
		keep = append(keep, Span{records[50].Loc, records[100].Loc}) // over several files
		log.SetMark(OwnerReplica, records[170].Loc)
		_, err = log.Sync()
		check(t, errors.Join(err, log.Hollow(log.End(), keep)))
		freed := 0
		for i, want := range records {
			got, err := log.Read(want.Loc)
			if spared := i%7 == 0 || 50 <= i && i < 100 || i >= 170; !spared && errors.Is(err, ErrDamaged) {
				freed++
			} else if err != nil || !bytes.Equal(got.Data, want.Data) {
				t.Fatalf("record %d: %v", i, err)
			}
		}
		if _, err := log.Read(records[169].Loc); dir == "log" && err == nil {
			t.Error("the file that has the mark was spared whole")
		}
		if found := scanPastDamage(t, log); len(found) != len(records)-freed {
			t.Errorf("a scan finds %d of the %d records that are left", len(found), len(records)-freed)
		}
		if check(t, log.Close()); dir == "log" && freed < 50 { // a real file system may have no holes
			t.Errorf("only %d records were freed", freed)
		}
	}
}

func scanPastDamage(t *testing.T, log *Log) (found []Loc) {
	for from := Loc(0); ; {
		err := log.Scan(from, func(r Record) error { found = append(found, r.Loc); return nil })
		damage, ok := errors.AsType[*DamageError](err)
		if !ok {
			check(t, err)
			return found
		}
		from = damage.Resume
	}
}
