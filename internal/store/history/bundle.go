package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// A bundle is a record of blocks that came from elsewhere: the version, the first and
// the last height, and a copy of those blocks.
const (
	bundleHeaderBytes = 1 + 8 + 8
	// bundleBytes is the size at which a bundle ends, at the next certificate.
	bundleBytes = 1 << 20
	// MaxCopyBytes bounds what is read of one copy, and so any one block.
	MaxCopyBytes = 192 << 20
	// maxUncertified is how many checkpoints in a row a strict Importer takes without their certificates.
	maxUncertified = 2
	// maxForks bounds the evidence against one lane that is kept of a copy. A liar can make any amount against itself.
	maxForks = 64
)

// ErrSparse means that a copy lacks so many checkpoints that no audit could start in it. Its sender may have no more.
var ErrSparse = errors.New("the copy lacks the certificates of several checkpoints in a row")

// BundleRange returns the heights of a bundle's first and last blocks.
func BundleRange(bundle []byte) (from, to uint64, err error) {
	r := protocol.NewReader(bundle)
	if version := r.Uint8(); version != Version {
		r.Fail(fmt.Errorf("a bundle of reports has version %d, and this program reads version %d", version, Version))
	}
	if from, to = r.Uint64(), r.Uint64(); to < from {
		r.Fail(errors.New("a bundle of reports ends before it starts"))
	}
	return from, to, r.Err()
}

// ReadBundle is Read for a bundle. A condensed one needs stubs, and fails as they do.
func ReadBundle(bundle []byte, g *protocol.Genesis, stubs *Stubs, visit func(Block) error) error {
	if _, _, err := BundleRange(bundle); err != nil {
		return err
	}
	return readOne(bytes.NewReader(bundle[bundleHeaderBytes:]), g, stubs, nil, visit)
}

// newBundle takes a copy that has not been closed.
func newBundle(from, to uint64, frames []byte) []byte {
	bundle := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{Version}, from), to)
	return append(append(bundle, frames...), frameEnd, 0, 0, 0, 0)
}

// Bundler makes bundles of blocks that are known to be final.
type Bundler struct {
	Store func(bundle []byte) error
	// TooLarge is told of the blocks in [from, to] if no bundle has room for them.
	TooLarge func(from, to uint64)

	from, to uint64
	buffer   bytes.Buffer
	writer   *Writer
}

// Write adds a block, which must be above the last.
func (m *Bundler) Write(b Block) error {
	if b.Block.Height != m.to+1 || m.buffer.Len() >= bundleBytes {
		if err := m.Flush(); err != nil {
			return err
		}
	}
	if m.to = b.Block.Height; m.writer == nil {
		m.from, m.writer = m.to, NewCopier(&m.buffer)
	}
	return m.writer.Write(b)
}

// Flush stores the blocks that wait.
func (m *Bundler) Flush() error {
	if m.writer == nil {
		return nil
	}
	defer m.buffer.Reset()
	_ = m.writer.Flush() // writes to memory do not fail
	if m.writer = nil; m.buffer.Len() > MaxCopyBytes {
		m.TooLarge(m.from, m.to)
		return nil
	}
	return m.Store(newBundle(m.from, m.to, m.buffer.Bytes()))
}

// Importer checks a peer's copy of the blocks [From, To], and makes bundles of them.
// The copy may go on past To, to reach a certificate.
type Importer struct {
	Genesis  *protocol.Genesis
	From, To uint64
	// Store takes each bundle. From has then moved past it.
	Store func(bundle []byte) error
	// Final says whether a block is known to be final. It is asked of block To and of
	// the copy's last, if they have no certificate.
	Final func(*consensus.Block) bool
	// OnProof, if set, is told when the copy proves its first block.
	OnProof func()
	// Strict makes Import stop with ErrSparse.
	Strict bool
	// Gaps is how many times the copy may pass over blocks.
	Gaps int
	// Room, unless it is zero, is the memory that it may hold. Past that, Import stops with ErrNoRoom.
	Room int
	// Enlarge, if set, gives more room to a copy that has filled Room before it has proved a block.
	Enlarge func() int

	enlarged int
	last     *consensus.Block
	buffer   bytes.Buffer
	writer   *Writer
	decoded  []Block // the first of those in the buffer
	// The blocks up to proven, which fill provenBytes of the buffer, are known to be final.
	proven      uint64
	provenBytes int
	uncertified int // checkpoints in a row
	forks       [protocol.MaxOperators]int
}

// Import stores all that the copy proves, even if the rest is false or cut short.
func (m *Importer) Import(source io.Reader) error {
	return m.ImportBlocks(func(take func(Block) error) error {
		return readAll(io.LimitReader(source, MaxCopyBytes), m.Genesis, noFeed(), m.admit, take)
	})
}

// ImportBlocks is Import for a copy that walk decodes.
func (m *Importer) ImportBlocks(walk func(take func(Block) error) error) error {
	err := walk(m.take)
	if errors.Is(err, errDone) {
		err = nil
	} else if err == nil && m.writer != nil && m.proven < m.last.Height && m.Final(m.last) {
		m.prove()
	}
	return errors.Join(err, m.store())
}

func (m *Importer) take(b Block) error {
	if m.Gaps > 0 && b.Block.Height > m.From && (m.last == nil || b.Block.Height > m.last.Height+1) {
		if err := m.store(); err != nil || b.Block.Height > m.To {
			return cmp.Or(err, errDone)
		}
		m.buffer.Reset()
		m.From, m.last, m.writer, m.Gaps = b.Block.Height, nil, nil, m.Gaps-1
	}
	if m.last == nil {
		// The parent needs no proof of its own, since the block names it.
		if m.last = b.Parent; b.Parent == nil || b.Block.Height != m.From {
			return fmt.Errorf("the copy does not start at block %d", m.From)
		}
	}
	if err := b.CheckChain(m.Genesis, m.last); err != nil {
		return err
	}
	if ledger.TakesCheckpoint(m.last.Watermark(), b.Block.Watermark()) {
		if m.uncertified++; b.Certificate != nil {
			m.uncertified = 0
		} else if m.Strict && m.uncertified > maxUncertified {
			return ErrSparse
		}
	}
	if b.Certificate == nil {
		b.Checkpoint = nil // nothing vouches for it
	} else if b.lacksCheckpoint() || b.Checkpoint != nil && ledger.HashCheckpoint(b.Checkpoint) != b.Certificate.Result.Checkpoint {
		return fmt.Errorf("the copy lacks the true checkpoint of block %d", b.Block.Height)
	}
	b.Forks = slices.DeleteFunc(b.Forks, func(f *lane.Fork) bool {
		m.forks[f.Low.Lane]++
		return m.forks[f.Low.Lane] > maxForks
	})
	if b.Parent, m.last = m.last, b.Block; b.Block.Height <= m.To {
		if m.writer == nil {
			m.writer, m.decoded = NewCopier(&m.buffer), nil
		}
		if _ = m.writer.Write(b); m.buffer.Len() > MaxCopyBytes { // writes to memory do not fail
			return fmt.Errorf("%d bytes of reports have no certificate", m.buffer.Len())
		} else if m.buffer.Len() <= 2*m.bundleRoom() {
			m.decoded = append(m.decoded, b)
		}
	}
	if b.Certificate == nil && (b.Block.Height != m.To || !m.Final(b.Block)) {
		return nil
	}
	if m.prove(); m.proven == m.To {
		return errDone
	} else if m.provenBytes >= m.bundleRoom() {
		return m.store()
	}
	return nil
}

// Decoded returns, for Store, the blocks of its bundle, or none if they were too large to keep.
func (m *Importer) Decoded() []Block {
	return m.decoded[:slices.IndexFunc(m.decoded, func(b Block) bool { return b.Block.Height == m.proven })+1]
}

// Unproven returns the last block that was read, if it is not known to be final, or else 0.
func (m *Importer) Unproven() uint64 {
	if m.last == nil || m.last.Height <= m.proven {
		return 0
	}
	return m.last.Height
}

func (m *Importer) prove() {
	if _ = m.writer.Flush(); m.buffer.Len() <= MaxCopyBytes {
		if m.proven == 0 && m.OnProof != nil {
			m.OnProof()
		}
		m.proven, m.provenBytes = min(m.last.Height, m.To), m.buffer.Len()
	}
}

func (m *Importer) store() error {
	if m.provenBytes == 0 {
		return nil
	}
	bundle := newBundle(m.From, m.proven, m.buffer.Bytes()[:m.provenBytes])
	m.buffer.Reset()
	m.From, m.writer, m.provenBytes = m.proven+1, nil, 0
	return m.Store(bundle)
}
