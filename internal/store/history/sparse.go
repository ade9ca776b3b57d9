package history

import (
	"bytes"
	"iter"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// framesOf yields the kind and the bytes of each frame of a bundle that BundleRange has accepted.
func framesOf(bundle []byte) iter.Seq2[byte, []byte] {
	return func(yield func(byte, []byte) bool) {
		r := protocol.NewReader(bundle)
		for r.Bytes(bundleHeaderBytes + len(magic) + 1); r.Err() == nil && r.Len() > 0; {
			if kind, data := r.Uint8(), r.Bytes(int(r.Uint32())); r.Err() != nil || !yield(kind, data) {
				return
			}
		}
	}
}

// Checkpoints returns, in order, those in a bundle that have the hash in their block's certificate. It decodes no segment.
func Checkpoints(bundle []byte) (all [][]byte) {
	var next []byte
	for kind, data := range framesOf(bundle) {
		if kind == frameCheckpoint {
			next = append(next, data...)
		} else if kind == frameBlock && next != nil {
			if _, c := readFinal(protocol.NewReader(data)); c != nil && c.Result.Checkpoint == ledger.HashCheckpoint(next) {
				all = append(all, next)
			}
			next = nil
		}
	}
	return all
}

// Sparse reports whether a bundle that BundleRange has accepted lacks the certificate
// of a block that took a checkpoint, and so that checkpoint. It decodes no segment.
func Sparse(bundle []byte) bool {
	var before protocol.Stamp
	for kind, data := range framesOf(bundle) {
		frame := protocol.NewReader(data)
		var block *consensus.Block
		var certificate *protocol.Certificate
		switch kind {
		case frameParent:
			block = consensus.ReadBlock(frame)
		case frameBlock:
			block, certificate = readFinal(frame)
		default:
			continue
		}
		if frame.Err() != nil || len(block.Cut) == 0 {
			return false
		}
		if kind == frameBlock && certificate == nil && ledger.TakesCheckpoint(before, block.Watermark()) {
			return true
		}
		before = block.Watermark()
	}
	return false
}

// Mend returns a bundle with the certificates and checkpoints that only donor has, or nil if there are none. It takes
// nothing else from donor, which an Importer has checked, so a liar can only add to what is held.
func Mend(bundle, donor []byte, g *protocol.Genesis, stubs *Stubs) ([]byte, error) {
	given := map[protocol.Hash]Block{}
	err := ReadBundle(donor, g, nil, func(b Block) error {
		if b.Certificate != nil {
			given[b.Block.Hash()] = Block{Certificate: b.Certificate, Checkpoint: b.Checkpoint}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var frames bytes.Buffer
	out, gained := NewCopier(&frames), false
	err = ReadBundle(bundle, g, stubs, func(b Block) error {
		if gift, found := given[b.Block.Hash()]; found && b.Certificate == nil {
			b.Certificate, b.Checkpoint, gained = gift.Certificate, gift.Checkpoint, true
		}
		return out.Write(b)
	})
	_ = out.Flush() // writes to memory do not fail
	if err != nil || !gained || frames.Len() > MaxCopyBytes {
		return nil, err
	}
	from, to, err := BundleRange(bundle)
	return newBundle(from, to, frames.Bytes()), err
}
