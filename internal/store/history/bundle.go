package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// A bundle is a record of blocks that came from a peer: the version, the first and
// the last height, and a copy of those blocks.
const (
	bundleHeaderBytes = 1 + 8 + 8
	// bundleBytes is the size at which a bundle ends, at the next certificate.
	bundleBytes = 1 << 20
	// MaxCopyBytes bounds what is read of one copy, and so any one block.
	MaxCopyBytes = 192 << 20
)

// BundleRange returns the heights of a bundle's first and last blocks.
func BundleRange(bundle []byte) (from, to uint64, err error) {
	r := protocol.NewReader(bundle)
	if version := r.Uint8(); version != Version {
		r.Fail(fmt.Errorf("a bundle of reports has version %d, and this program reads version %d", version, Version))
	}
	from, to = r.Uint64(), r.Uint64()
	return from, to, r.Err()
}

// ReadBundle is Read for a bundle that BundleRange has accepted.
func ReadBundle(bundle []byte, g *protocol.Genesis, visit func(Block) error) error {
	return Read(bytes.NewReader(bundle[bundleHeaderBytes:]), g, visit)
}

// Importer checks a peer's copy of the blocks [From, To], and makes bundles of them.
// The copy may go on past To, to reach a certificate.
type Importer struct {
	Genesis  *protocol.Genesis
	From, To uint64
	// Store takes each bundle. From has then moved past it.
	Store func(bundle []byte) error
	// Final says whether a block is known to be final. It is asked of the last one, if
	// the copy ends with no certificate.
	Final func(*consensus.Block) bool

	last   *consensus.Block
	buffer bytes.Buffer
	writer *Writer
	// The blocks up to proven, which fill provenBytes of the buffer, are known to be final.
	proven      uint64
	provenBytes int
}

// Import stores all that the copy proves, even if the rest is false or cut short.
func (m *Importer) Import(source io.Reader) error {
	err := Read(io.LimitReader(source, MaxCopyBytes), m.Genesis, m.take)
	if errors.Is(err, errDone) {
		err = nil
	} else if err == nil && m.writer != nil && m.proven < m.last.Height && m.Final(m.last) {
		m.prove()
	}
	return errors.Join(err, m.store())
}

func (m *Importer) take(b Block) error {
	if m.last == nil {
		// The parent needs no proof of its own, since the block names it.
		if m.last = b.Parent; b.Parent == nil || b.Block.Height != m.From {
			return fmt.Errorf("the copy does not start at block %d", m.From)
		}
	}
	if err := b.CheckChain(m.Genesis, m.last); err != nil {
		return err
	}
	if b.Certificate == nil {
		b.Checkpoint = nil // nothing vouches for it
	} else if b.lacksCheckpoint() || b.Checkpoint != nil && ledger.HashCheckpoint(b.Checkpoint) != b.Certificate.Result.Checkpoint {
		return fmt.Errorf("the copy lacks the true checkpoint of block %d", b.Block.Height)
	}
	if m.last = b.Block; b.Block.Height <= m.To {
		if m.writer == nil {
			m.writer = NewCopier(&m.buffer)
		}
		if _ = m.writer.Write(b); m.buffer.Len() > MaxCopyBytes { // writes to memory do not fail
			return fmt.Errorf("%d bytes of reports have no certificate", m.buffer.Len())
		}
	}
	if b.Certificate == nil {
		return nil
	}
	if m.prove(); m.proven == m.To {
		return errDone
	} else if m.provenBytes >= bundleBytes {
		return m.store()
	}
	return nil
}

func (m *Importer) prove() {
	if _ = m.writer.Flush(); m.buffer.Len() <= MaxCopyBytes {
		m.proven, m.provenBytes = min(m.last.Height, m.To), m.buffer.Len()
	}
}

func (m *Importer) store() error {
	if m.provenBytes == 0 {
		return nil
	}
	bundle := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{Version}, m.From), m.proven)
	bundle = append(append(bundle, m.buffer.Bytes()[:m.provenBytes]...), frameEnd, 0, 0, 0, 0)
	m.buffer.Reset()
	m.From, m.writer, m.provenBytes = m.proven+1, nil, 0
	return m.Store(bundle)
}
