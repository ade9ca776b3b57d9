package executor

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"tidewater/grant"
)

// revocations returns records whose names are spread evenly.
func revocations(from, count int) map[string][]byte {
	table := grant.Table{Revoked: map[string]bool{}}
	for i := from; i < from+count; i++ {
		table.Revoked[fmt.Sprintf("%064x/%v", uint32(i)*0x9e3779b9, desk)] = true
	}
	return table.Records()
}

// storedShelf returns a file with a branch, leaves and free pages, and what it holds.
func storedShelf(path string) (file []byte, records map[string][]byte, sum uint32) {
	var s shelf
	must(s.open(path, nil, 0))
	records = map[string][]byte{}
	for _, count := range []int{60, 3, 1} {
		more := revocations(len(records), count)
		sum = s.take(more)
		maps.Copy(records, more)
		must(0, s.put(more))
	}
	size := 0
	must(0, s.view(func(bucket *bbolt.Bucket) error { size = int(bucket.Tx().Size()); return nil }))
	must(0, s.db.Close())
	return must(os.ReadFile(path))[:size], records, sum
}

// findsAll writes to an open shelf, and then reports whether it gives every record or else an error.
func findsAll(s *shelf, records map[string][]byte) bool {
	s.db.NoSync = true
	for i := range 2 {
		more := revocations(1000+i, 1)
		if s.take(more); s.put(more) != nil {
			return true
		}
	}
	for name, record := range records {
		if !bytes.Equal(s.Get(name), record) {
			return s.err != nil
		}
	}
	return true
}

func TestNoFlippedBitOfAPagesHeadChangesTheGrants(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), shelfFile)
	sound, records, sum := storedShelf(path)
	refused := 0
	for page := 0; page < len(sound); page += os.Getpagesize() {
		for bit := range 8 * 64 { // the links, and the free list
			if bit%8 > 1 && bit%8 != 7 {
				continue
			}
			damaged := slices.Clone(sound)
			damaged[page+bit/8] ^= 1 << (bit % 8)
			must(0, os.WriteFile(path, damaged, 0o600))
			var s shelf
			if _, err := s.open(path, nil, sum); errors.Is(err, ErrDamaged) {
				refused++
			} else if err != nil || !findsAll(&s, records) || s.err != nil {
				t.Fatalf("bit %d of the page at %d: %v, and then %v", bit, page, err, s.err)
			}
			if s.db != nil {
				must(0, s.db.Close())
			}
		}
	}
	if refused == 0 {
		t.Error("no flip was refused")
	}
}

func TestDamageToAnOpenShelfHidesNoRecord(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), shelfFile)
	sound, records, sum := storedShelf(path)
	for page := 2 * os.Getpagesize(); page < len(sound); page += os.Getpagesize() {
		if native.Uint16(sound[page+8:]) != leafPage {
			continue
		}
		must(0, os.WriteFile(path, sound, 0o600))
		var s shelf
		must(s.open(path, nil, sum))
		file := must(os.OpenFile(path, os.O_WRONLY, 0))
		must(file.WriteAt(native.AppendUint16(nil, native.Uint16(sound[page+10:])-1), int64(page+10))) // its last record is gone
		if !findsAll(&s, records) {
			t.Errorf("the page at %d hides a record", page)
		}
		must(0, errors.Join(file.Close(), s.db.Close()))
	}
}

func TestAFlippedBitInAnyFileGivesTheSameResultsOrARefusalByName(t *testing.T) {
	t.Parallel()
	sound, small := t.TempDir(), func(c *Config) { c.Keys = firstKeys }
	for _, payload := range [][]byte{granted, revoked, nil} {
		s := newSums(sound, nil, small)
		must(0, s.open())
		must(0, errors.Join(s.feed(int(s.Next())+20, usualCall), s.Sync()))
		must(s.send(desk, payload))
		must(0, s.Close())
	}
	goOn := func(name string, flip func([]byte)) (string, error) {
		dir := t.TempDir()
		must(0, os.CopyFS(dir, os.DirFS(sound)))
		data := must(os.ReadFile(filepath.Join(dir, name)))
		flip(data)
		must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		s := newSums(dir, nil, small)
		if err := s.open(); err != nil {
			return "", err
		}
		_, err := s.send(desk, []byte("1"))
		if err = errors.Join(err, s.feed(int(s.Next())+20, usualCall), s.Close()); err != nil {
			return "", err
		}
		return fmt.Sprint(s.output, s.saved[len(s.saved)-1], s.mail.state()), nil
	}
	want, random := must(goOn(logFile, func([]byte) {})), rand.New(rand.NewPCG(1, 4))
	for _, name := range []string{snapshotFile, shelfFile, logFile} { // TestDamagedEventsAreNeverServed has the mailFile
		for range 40 {
			var at int
			got, err := goOn(name, func(data []byte) {
				for at = random.IntN(len(data)); data[at] == 0 && random.IntN(200) > 0; { // most zeros are unused
					at = random.IntN(len(data))
				}
				data[at] ^= 1 << random.IntN(8)
			})
			if err == nil && got != want || err != nil && !strings.Contains(err.Error(), name) {
				t.Fatalf("byte %d of %s gives %v, or other results", at, name, err)
			}
		}
	}
}

func FuzzAShelfThatOpensHasItsRecords(f *testing.F) {
	path := filepath.Join(f.TempDir(), shelfFile)
	sound, records, sum := storedShelf(path)
	f.Add(uint16(os.Getpagesize()), []byte{1})
	f.Fuzz(func(t *testing.T, at uint16, patch []byte) {
		damaged := slices.Clone(sound)
		copy(damaged[int(at)%len(sound):], patch)
		must(0, os.WriteFile(path, damaged, 0o600))
		var s shelf
		if _, err := s.open(path, nil, sum); err == nil && (!findsAll(&s, records) || s.err != nil) {
			t.Errorf("it opened, and then gave %v", s.err)
		}
		if s.db != nil {
			must(0, s.db.Close())
		}
	})
}
