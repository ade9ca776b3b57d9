package main

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"go.etcd.io/bbolt"
)

var shelfBucket = []byte("grants")

// shelf keeps grants and revocations on disk. It grows with the feed, as the event log does.
type shelf struct {
	db  *bbolt.DB
	err error // of the first read that failed
}

func (s *shelf) view(read func(*bbolt.Bucket) error) {
	s.err = cmp.Or(s.err, s.db.View(func(tx *bbolt.Tx) error {
		if bucket := tx.Bucket(shelfBucket); bucket != nil {
			return read(bucket)
		}
		return nil
	}))
}

// Get trusts no page of the file. A record is absent only if it would stand between two sound ones.
func (s *shelf) Get(name string) (record []byte) {
	s.view(func(bucket *bbolt.Bucket) error {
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
			return errDamaged
		}
		_, err = unseal(previous, stored)
		return err
	})
	return record
}

func seal(name, record []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(record), checksum(name, record))
}

// unseal checks what a cursor gave, which is nil past either end.
func unseal(name, stored []byte) ([]byte, error) {
	record := stored[:max(len(stored)-crc32.Size, 0)]
	if name != nil && !slices.Equal(seal(name, record), stored) {
		return nil, errDamaged
	}
	return record, nil
}

func (s *shelf) put(records map[string][]byte) error {
	if len(records) == 0 {
		return nil
	}
	return s.db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(shelfBucket)
		for name, record := range records {
			if err == nil {
				err = bucket.Put([]byte(name), seal([]byte(name), record))
			}
		}
		return err
	})
}

func checksum(name, record []byte) uint32 {
	if record == nil {
		return 0
	}
	return crc32.Update(crc32.ChecksumIEEE(name), crc32.IEEETable, record)
}

// sum adds up the checksums of all records.
func (s *shelf) sum() (sum uint32) {
	s.view(func(bucket *bbolt.Bucket) error {
		return bucket.ForEach(func(name, stored []byte) error {
			record, err := unseal(name, stored)
			sum += checksum(name, record)
			return err
		})
	})
	return sum
}

// change returns what putting records would add to the sum.
func (s *shelf) change(records map[string][]byte) (change uint32) {
	for name, record := range records {
		change += checksum([]byte(name), record) - checksum([]byte(name), s.Get(name))
	}
	return change
}
