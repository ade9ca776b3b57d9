package executor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"io/fs"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"
)

var shelfBucket = []byte("grants")

// shelf keeps grants and revocations on disk, up to Config.Grants.
// A record goes there only once a snapshot has it, so the shelf is never ahead of the snapshot.
type shelf struct {
	db *bbolt.DB
	// saving has the records of the last snapshot, which may not be in db yet.
	saving map[string][]byte
	// sums has the checksum of each record, and total their sum. So no damage to the file can hide a record, or bring back an older one.
	sums  map[nameHash]uint32
	total uint32
	err   error // of the first Get that failed
}

// nameHash stands for a record's name. It is long enough for no two to be the same.
type nameHash [3]uint32

var nameSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashName(name []byte) nameHash {
	first, second := maphash.Bytes(nameSeeds[0], name), maphash.Bytes(nameSeeds[1], name)
	return nameHash{uint32(first), uint32(first >> 32), uint32(second)}
}

// guarded turns the panic of a damaged or unreadable page into an error.
func guarded(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w (%v)", ErrDamaged, cause)
		}
	}()
	return use()
}

// createShelf makes an empty shelf whole or not at all. One that a full disk had cut short would never open.
func createShelf(path string) error {
	temporary := path + ".tmp"
	if err := os.RemoveAll(temporary); err != nil {
		return err
	}
	db, err := bbolt.Open(temporary, 0o600, nil)
	if err != nil {
		return err
	}
	if err := db.Close(); err != nil {
		return err
	}
	return os.Rename(temporary, path)
}

// open puts the last snapshot's records on the shelf, in case a crash came first, and checks that it then has a sum.
// It returns how many records it has.
func (s *shelf) open(path string, records map[string][]byte, sum uint32) (count int, err error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := createShelf(path); err != nil {
			return 0, err
		}
	}
	if count, err = checkPages(path); err != nil {
		return 0, err
	}
	if err := guarded(func() (err error) {
		s.db, err = bbolt.Open(path, 0o600, nil)
		return err
	}); err != nil {
		return 0, err
	}
	if err := s.put(records); err != nil {
		return 0, err
	}
	s.sums, s.total = make(map[nameHash]uint32, count), 0
	err = s.view(func(bucket *bbolt.Bucket) error {
		return bucket.ForEach(func(name, stored []byte) error {
			record, err := unseal(name, stored)
			s.note(name, record)
			return err
		})
	})
	if err == nil && s.total != sum {
		return 0, ErrDamaged
	}
	return len(s.sums), err
}

func (s *shelf) note(name, record []byte) {
	hash, sum := hashName(name), checksum(name, record)
	s.total += sum - s.sums[hash]
	s.sums[hash] = sum
}

// take makes records the shelf's, before they are put in its file. It returns the sum of all.
func (s *shelf) take(records map[string][]byte) uint32 {
	for name, record := range records {
		s.note([]byte(name), record)
	}
	s.saving = records
	return s.total
}

func (s *shelf) view(read func(*bbolt.Bucket) error) error {
	return guarded(func() error {
		return s.db.View(func(tx *bbolt.Tx) error {
			if bucket := tx.Bucket(shelfBucket); bucket != nil {
				return read(bucket)
			}
			return nil
		})
	})
}

// Get implements grant.Shelf.
func (s *shelf) Get(name string) []byte {
	if record := s.saving[name]; record != nil {
		return record
	}
	sum, has := s.sums[hashName([]byte(name))]
	if !has {
		return nil
	}
	var record []byte
	err := s.view(func(bucket *bbolt.Bucket) error {
		found, err := unseal([]byte(name), bucket.Get([]byte(name)))
		record = slices.Clone(found)
		return err
	})
	if err == nil && (record == nil || checksum([]byte(name), record) != sum) {
		err = ErrDamaged
	}
	s.err = cmp.Or(s.err, err)
	return record
}

func seal(name, record []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(record), checksum(name, record))
}

func unseal(name, stored []byte) ([]byte, error) {
	record := stored[:max(len(stored)-crc32.Size, 0)]
	if !slices.Equal(seal(name, record), stored) {
		return nil, ErrDamaged
	}
	return record, nil
}

func (s *shelf) put(records map[string][]byte) error {
	if len(records) == 0 {
		return nil
	}
	return guarded(func() error {
		return s.db.Update(func(tx *bbolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists(shelfBucket)
			for _, name := range slices.Sorted(maps.Keys(records)) { // in any other order the time is quadratic
				if err == nil {
					err = bucket.Put([]byte(name), seal([]byte(name), records[name]))
				}
			}
			return err
		})
	})
}

func checksum(name, record []byte) uint32 {
	if record == nil {
		return 0
	}
	return crc32.Update(crc32.ChecksumIEEE(name), crc32.IEEETable, record)
}
