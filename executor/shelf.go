package executor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

// filterBits is the size of a shelf's filter. With 2 million grants, it passes 1 key in 60 that has none.
const filterBits = 1 << 27

var shelfBucket = []byte("grants")

// shelf keeps grants and revocations on disk, up to Config.Grants.
// A record goes there only once a snapshot has it, so the shelf is never ahead of the snapshot.
type shelf struct {
	db *bbolt.DB
	// saving has the records of the last snapshot, which may not be in db yet.
	saving map[string][]byte
	// filter has a bit set for each key with a record, which spares most plain keys a read. It is nil if there are none.
	filter []uint64
	err    error // of the first Get that failed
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
	if err := guarded(func() (err error) {
		s.db, err = bbolt.Open(path, 0o600, nil)
		return err
	}); err != nil {
		return 0, err
	}
	if err := s.put(records); err != nil {
		return 0, err
	}
	err = s.view(func(bucket *bbolt.Bucket) error {
		return bucket.ForEach(func(name, stored []byte) error {
			var key protocol.PublicKey
			if len(name) == 2*len(key) && key.UnmarshalText(name) == nil {
				s.note(&key)
			}
			record, err := unseal(name, stored)
			sum, count = sum-checksum(name, record), count+1
			return err
		})
	})
	if err == nil && sum != 0 {
		return 0, ErrDamaged
	}
	return count, err
}

func (s *shelf) note(key *protocol.PublicKey) {
	if s.filter == nil {
		s.filter = make([]uint64, filterBits/64)
	}
	bit := flat.Hash(key) % filterBits
	s.filter[bit/64] |= 1 << (bit % 64)
}

func (s *shelf) mayHave(key *protocol.PublicKey) bool {
	bit := flat.Hash(key) % filterBits
	return s.filter != nil && s.filter[bit/64]&(1<<(bit%64)) != 0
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
	record, err := s.read(name)
	s.err = cmp.Or(s.err, err)
	return record
}

// read trusts no page of the file. A record is absent only if it would stand between two sound ones.
func (s *shelf) read(name string) (record []byte, err error) {
	err = s.view(func(bucket *bbolt.Bucket) error {
		cursor := bucket.Cursor()
		next, stored := cursor.Seek([]byte(name))
		found, err := unseal(next, stored)
		if string(next) == name || err != nil {
			record = slices.Clone(found)
			return err
		}
		back := cursor.Prev
		if next == nil {
			back = cursor.Last
		}
		previous, stored := back()
		if string(previous) >= name || next != nil && string(next) < name {
			return ErrDamaged
		}
		_, err = unseal(previous, stored)
		return err
	})
	return record, err
}

func seal(name, record []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(record), checksum(name, record))
}

// unseal checks what a cursor gave, which is nil past either end.
func unseal(name, stored []byte) ([]byte, error) {
	record := stored[:max(len(stored)-crc32.Size, 0)]
	if name != nil && !slices.Equal(seal(name, record), stored) {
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

// change returns what putting records would add to the sum of all checksums.
func (s *shelf) change(records map[string][]byte) (change uint32, err error) {
	for name, record := range records {
		old, err := s.read(name)
		if err != nil {
			return 0, err
		}
		change += checksum([]byte(name), record) - checksum([]byte(name), old)
	}
	return change, nil
}
