package main

import (
	"cmp"
	"hash/crc32"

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

func (s *shelf) Get(name string) (record []byte) {
	s.view(func(bucket *bbolt.Bucket) error {
		record = append(record, bucket.Get([]byte(name))...)
		return nil
	})
	return record
}

func (s *shelf) put(records map[string][]byte) error {
	if len(records) == 0 {
		return nil
	}
	return s.db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(shelfBucket)
		for name, record := range records {
			if err == nil {
				err = bucket.Put([]byte(name), record)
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
		return bucket.ForEach(func(name, record []byte) error {
			sum += checksum(name, record)
			return nil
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
