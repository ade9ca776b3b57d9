package executor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"os"
)

// bbolt has a checksum only for its two meta pages. It follows a damaged link for ever, and writes over a page that a damaged
// free list names. So checkPages reads the file first. Its integers are in the machine's order.
//
//	page    = id:u64, kind:u16, count:u16, further pages:u32, body
//	meta    = magic:u32, version:u32, page size:u32, flags:u32, root:u64, sequence:u64, free list:u64, pages:u64, transaction:u64, FNV-1a:u64
//	branch  = (offset:u32, key size:u32, child:u64) for each element, the keys
//	leaf    = (flags:u32, offset:u32, key size:u32, value size:u32) for each element, the keys and values
//	bucket  = root:u64, sequence:u64, and a leaf if the root is zero
const (
	pageHead, elementBytes, metaBytes, bucketHead = 16, 16, 64, 16
	branchPage, leafPage, freePage                = 1, 2, 16
	// maxDepth is more than a tree of 2^64 pages needs.
	maxDepth = 64
)

var native = binary.NativeEndian

// pages is a walk through a bbolt file.
type pages struct {
	file    io.ReaderAt
	size    uint64
	seen    []bool
	records int
	// room is for the page that is being read at each depth.
	room [maxDepth + 2][]byte
}

// checkPages makes sure that a file's pages form a tree in which each key can be found, and that none of them is listed as free.
// It returns how many records they have.
func checkPages(path string) (records int, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	size, meta := uint64(os.Getpagesize()), readMeta(file, 0)
	if meta != nil {
		size = uint64(native.Uint32(meta[8:]))
	}
	if other := readMeta(file, size); meta == nil || other != nil && native.Uint64(other[48:]) > native.Uint64(meta[48:]) {
		meta = other // a power cut may have torn one
	}
	if meta == nil || size < pageHead+metaBytes || native.Uint64(meta[40:]) > uint64(info.Size())/size {
		return 0, ErrDamaged
	}
	p := pages{file: file, size: size, seen: make([]bool, native.Uint64(meta[40:]))}
	if err := p.checkFree(native.Uint64(meta[32:])); err != nil {
		return 0, err
	}
	err = p.checkTree(native.Uint64(meta[16:]), nil, 0)
	return p.records, err
}

// readMeta returns nil for a meta page that is not sound.
func readMeta(file io.ReaderAt, offset uint64) []byte {
	meta, sum := make([]byte, metaBytes), fnv.New64a()
	_, err := file.ReadAt(meta, int64(offset+pageHead))
	if sum.Write(meta[:metaBytes-8]); err != nil || sum.Sum64() != native.Uint64(meta[metaBytes-8:]) {
		return nil
	}
	return meta
}

func damagedPage(id uint64) error { return fmt.Errorf("page %d: %w", id, ErrDamaged) }

// claim lets each page have one use.
func (p *pages) claim(id uint64) error {
	if id < 2 || id >= uint64(len(p.seen)) || p.seen[id] {
		return damagedPage(id)
	}
	p.seen[id] = true
	return nil
}

// read claims a page and its further ones, and returns them.
func (p *pages) read(id uint64, depth int) ([]byte, error) {
	all := p.room[depth][:0]
	for next, last := id, id; next <= last; next++ {
		if err := p.claim(next); err != nil {
			return nil, err
		}
		all = append(all, make([]byte, p.size)...)
		if _, err := p.file.ReadAt(all[(next-id)*p.size:], int64(next*p.size)); err != nil {
			return nil, err
		}
		if last = id + uint64(native.Uint32(all[12:])); native.Uint64(all) != id || last >= uint64(len(p.seen)) {
			return nil, damagedPage(id)
		}
	}
	p.room[depth] = all
	return all, nil
}

func (p *pages) checkFree(id uint64) error {
	page, err := p.read(id, 0)
	if err != nil {
		return err
	}
	count, list := uint64(native.Uint16(page[10:])), page[pageHead:]
	if count == math.MaxUint16 { // the true count comes first
		count, list = native.Uint64(list), list[8:]
	}
	if native.Uint16(page[8:]) != freePage || count > uint64(len(list)/8) {
		return damagedPage(id)
	}
	for i := uint64(0); i < count && err == nil; i++ {
		err = p.claim(native.Uint64(list[8*i:]))
	}
	return err
}

// checkTree checks a page and all below it. It must begin with the key first, unless that is nil.
func (p *pages) checkTree(id uint64, first []byte, depth int) error {
	page, err := p.read(id, depth)
	if err != nil {
		return err
	}
	return p.checkElements(id, page, first, depth)
}

func (p *pages) checkElements(id uint64, page, first []byte, depth int) error {
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if kind != branchPage && kind != leafPage || count == 0 && kind == branchPage || pageHead+count*elementBytes > len(page) || depth > maxDepth {
		return damagedPage(id)
	}
	for i := range count {
		e := page[pageHead+i*elementBytes:]
		field := func(n int) uint64 { return uint64(native.Uint32(e[4*n:])) }
		start, keySize, valueSize := field(0), field(1), uint64(0)
		if kind == leafPage {
			start, keySize, valueSize = field(1), field(2), field(3)
		}
		if start+keySize+valueSize > uint64(len(e)) || i == 0 && first != nil && !bytes.Equal(e[start:][:keySize], first) {
			return damagedPage(id)
		}
		var err error
		switch key, value := e[start:][:keySize], e[start+keySize:][:valueSize]; {
		case kind == branchPage:
			err = p.checkTree(native.Uint64(e[8:]), key, depth+1)
		case field(0) == 0: // a record, which has its own checksum
			p.records++
		case len(value) >= bucketHead && native.Uint64(value) != 0:
			err = p.checkTree(native.Uint64(value), nil, depth+1)
		case len(value) >= bucketHead+pageHead && native.Uint16(value[bucketHead+8:]) == leafPage:
			err = p.checkElements(id, value[bucketHead:], nil, depth+1)
		default:
			err = damagedPage(id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
