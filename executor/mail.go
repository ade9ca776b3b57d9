package executor

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"runtime"
	"slices"
	"sync"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// Events have rising numbers, and are filed by owner in blocks of one size. So a reader finds its place by bisection, reads only
// its owner's bucket of each block, and needs no queue. The block that is not full yet is in memory, and in each snapshot.
//
//	block  = first number:u64, its CRC:u32, (start:u32, end:u32, CRC:u32) for each bucket, the buckets, zeros
//	bucket = (owner's tag[16], number less the first:u32, position:u64, length:u16, data) for each event
//
// Integers are little-endian. Each CRC-32 starts from the block's index, and a bucket's also covers its own index.
const (
	blockBytes = 4 << 20
	buckets    = 1024
	slotBytes  = 12
	blockHead  = slotBytes * (1 + buckets)
	recordHead = len(tag{}) + 4 + 8 + 2
	// recentBlocks stay in memory once they are sealed, so that a live reader never waits for the disk.
	recentBlocks = 4
)

// tag is the start of an owner's account. Nobody can make another account with the same.
type tag [16]byte

func (t *tag) bucket() int {
	return int(binary.LittleEndian.Uint64(t[:]) * 0x9e3779b97f4a7c15 >> 32 % buckets)
}

// mailState is the filed events at one moment. Buckets only grow, so it can share them.
type mailState struct {
	Blocks int64 `json:"blocks"`
	// The open block has the events from First to Next.
	First   uint64   `json:"first"`
	Next    uint64   `json:"next"`
	Buckets [][]byte `json:"buckets"`
	Eras    eras     `json:"eras"`
}

// mail files events for their owners. The publisher alone changes it, and does so under mu.
type mail struct {
	file   parts
	block  []byte // room to build one
	filled int    // bytes in the open block's buckets
	woken  []*reader

	mu sync.Mutex
	mailState
	recent   []mailState // the last sealed blocks, oldest first
	executed uint64      // how many positions the filed events cover
	watches  map[tag]*watch
	streams  int
	room     int // for streams
	ready    bool
	// Once caughtUp is closed, no event from firstNew on was told before this run.
	caughtUp chan struct{}
	firstNew uint64
	running  context.Context
	stop     context.CancelFunc
	serving  sync.WaitGroup
	// Readers take turns, so that they leave cores to execution, and those that read old events delay no live one.
	liveTurns, oldTurns chan struct{}
}

func (m *mail) init() {
	turns := max(runtime.GOMAXPROCS(0)/4, 1)
	m.watches, m.caughtUp = map[tag]*watch{}, make(chan struct{})
	m.room, _ = readerLimits()
	m.running, m.stop = context.WithCancel(context.Background())
	m.liveTurns, m.oldTurns = make(chan struct{}, turns), make(chan struct{}, turns)
}

func (m *mail) open(saved mailState, s *state) error {
	if size, err := m.file.open(); err != nil {
		return err
	} else if size < saved.Blocks*blockBytes {
		return errLostEnd
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mailState, m.executed, m.ready = saved, s.Next, true
	if len(m.Eras) == 0 {
		m.Eras = eras{newEra(sha256.Sum256(s.historyName()), 0)}
	}
	m.Buckets = make([][]byte, buckets)
	for i := range copy(m.Buckets, saved.Buckets) {
		m.filled += len(m.Buckets[i])
	}
	return nil
}

func (m *mail) catchUp() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.firstNew = m.Next
	close(m.caughtUp)
}

func (m *mail) close() {
	m.mu.Lock()
	m.ready = false
	m.mu.Unlock()
	m.stop()
	m.serving.Wait()
	m.file.close()
}

func (m *mail) state() mailState {
	s := m.mailState
	s.Buckets = slices.Clone(s.Buckets)
	return s
}

// add files a batch of events, and wakes their readers.
func (m *mail) add(batch []byte, executed uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for e := range eventsOf(batch) {
		size := recordHead + len(e.Data)
		if blockHead+m.filled+size > blockBytes {
			if err := m.seal(); err != nil {
				return err
			}
		}
		owner := (*tag)(e.Owner[:])
		bucket := &m.Buckets[owner.bucket()]
		if w := m.watches[*owner]; w != nil {
			for _, r := range w.idle {
				r.idle = false
				m.skipToEnd(r)
			}
			m.woken = append(m.woken, w.idle...)
			w.idle, w.after = w.idle[:0], m.Next+1
		}
		b := binary.LittleEndian.AppendUint32(append(*bucket, owner[:]...), uint32(m.Next-m.First))
		b = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(b, e.Position), uint16(len(e.Data)))
		b = append(b, e.Data...)
		*bucket, m.filled, m.Next = b, m.filled+size, m.Next+1
	}
	m.executed = executed
	for _, r := range m.woken {
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
	clear(m.woken)
	m.woken = m.woken[:0]
	return nil
}

func sumOf(block int64, slot int, data []byte) uint32 {
	return crc32.Update(uint32(block)*(1+buckets)+uint32(slot), crc32.IEEETable, data)
}

// seal writes the open block, and begins another. It releases mu meanwhile.
func (m *mail) seal() error {
	m.mu.Unlock()
	if m.block == nil {
		m.block = disk.Aligned(make([]byte, blockBytes+disk.SectorBytes), 0)[:blockBytes]
	}
	head, end, fresh := binary.LittleEndian.AppendUint64(m.block[:0], m.First), blockHead, make([][]byte, buckets)
	head = binary.LittleEndian.AppendUint32(head, sumOf(m.Blocks, 0, head))
	for i, bucket := range m.Buckets {
		head = binary.LittleEndian.AppendUint32(head, uint32(end))
		end += copy(m.block[end:], bucket)
		head = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(head, uint32(end)), sumOf(m.Blocks, 1+i, bucket))
		fresh[i] = make([]byte, 0, len(bucket)*3/2)
	}
	clear(m.block[end:])
	err := m.file.write(m.block, m.Blocks*blockBytes)
	if m.mu.Lock(); err == nil {
		m.recent = append(m.recent[max(len(m.recent)+1-recentBlocks, 0):], m.mailState)
		m.mailState, m.filled = mailState{m.Blocks + 1, m.Next, m.Next, fresh, m.Eras}, 0
	}
	return err
}

// firstOf returns the number of a sealed block's first event.
func (m *mail) firstOf(block int64) (uint64, error) {
	var slot [slotBytes]byte
	if _, err := m.file.ReadAt(slot[:], block*blockBytes); err != nil {
		return 0, err
	} else if sumOf(block, 0, slot[:8]) != binary.LittleEndian.Uint32(slot[8:]) {
		return 0, ErrDamaged
	}
	return binary.LittleEndian.Uint64(slot[:]), nil
}

// oldest returns the first block that is kept, and the number of its first event. That may be the open block.
func (m *mail) oldest() (block int64, first uint64, err error) {
	for err = errGone; errors.Is(err, errGone); first, err = m.firstOf(block) {
		m.mu.Lock()
		open, openFirst := m.Blocks, m.First
		m.mu.Unlock()
		if block = m.file.start() / blockBytes; block >= open {
			return open, openFirst, nil
		}
	}
	return block, first, err
}

// blockOf returns which of so many sealed blocks has an event.
func (m *mail) blockOf(number uint64, blocks int64) (int64, error) {
	low, first, err := m.oldest()
	if err != nil {
		return 0, err
	} else if number < first {
		return 0, errGone
	}
	for high := blocks; high-low > 1; {
		middle := (low + high) / 2
		if first, err := m.firstOf(middle); err != nil {
			return 0, err
		} else if first <= number {
			low = middle
		} else {
			high = middle
		}
	}
	return low, nil
}

// bucketOf reads a bucket of a sealed block.
func (m *mail) bucketOf(block int64, bucket int) ([]byte, error) {
	var slot [slotBytes]byte
	if _, err := m.file.ReadAt(slot[:], block*blockBytes+int64(1+bucket)*slotBytes); err != nil {
		return nil, err
	}
	start, end := binary.LittleEndian.Uint32(slot[:]), binary.LittleEndian.Uint32(slot[4:])
	if start < blockHead || start > end || end > blockBytes {
		return nil, ErrDamaged
	}
	data := make([]byte, end-start)
	if _, err := m.file.ReadAt(data, block*blockBytes+int64(start)); err != nil && len(data) > 0 {
		return nil, err
	} else if sumOf(block, 1+bucket, data) != binary.LittleEndian.Uint32(slot[8:]) {
		return nil, ErrDamaged
	}
	return data, nil
}

// record is a filed event.
type record struct {
	owner            tag
	number, position uint64
	data             []byte
}

// cutRecord reads the first record of a bucket, in a block that begins with the event first.
func cutRecord(bucket []byte, first uint64) (r record, size int) {
	head := bucket[len(tag{}):recordHead]
	size = recordHead + int(binary.LittleEndian.Uint16(head[12:]))
	return record{tag(bucket), first + uint64(binary.LittleEndian.Uint32(head)), binary.LittleEndian.Uint64(head[4:]), bucket[recordHead:size]}, size
}

func tagOf(owner protocol.PublicKey) tag { return tag(owner[:]) }
