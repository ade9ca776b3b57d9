package catchup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"tidewater/internal/core/consensus"
	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// WriteVolume streams a volume that needs nothing else to be read and verified. It has some positions and, unless
// reports is nil, the reports of some blocks. It fails if any of either is not held, or turns out to be damaged.
func WriteVolume(w io.Writer, label []byte, feed *archive.Archive, positions archive.Range, reports *Reports, blocks archive.Range) error {
	return feed.Export(w, label, positions, func(add func(archive.Bundle, []byte) error) error {
		if reports == nil {
			return nil
		}
		stubs := stubsOf(feed, positions.From)
		stubs.To = positions.To
		lacking := blocks.To - blocks.From
		bundler := history.Bundler{TooLarge: func(from, to uint64) { lacking += to + 1 - from }, Store: func(bundle []byte) error {
			b, data, err := condense(bundle, nil, reports.genesis, stubs)
			if err != nil {
				return err
			}
			return add(b, data)
		}}
		err := reports.walk(blocks, reading{}, func(b history.Block) error {
			lacking--
			return bundler.Write(b)
		})
		if err = cmp.Or(err, bundler.Flush()); err == nil && lacking > 0 {
			return protocol.Errorf(protocol.CodeNotHeld, "this node lacks the reports of %d of the blocks from %d to %d", lacking, blocks.From, blocks.To-1)
		}
		return err
	})
}

// Volume reads what WriteVolume wrote, and verifies all that it returns.
type Volume struct {
	*archive.Volume
	genesis *protocol.Genesis
}

// OpenVolume reads a volume's summary.
func OpenVolume(source io.ReaderAt, size int64, g *protocol.Genesis) (*Volume, error) {
	v, err := archive.OpenVolume(source, size, g)
	if err != nil {
		return nil, err
	}
	return &Volume{v, g}, nil
}

// Walk visits, in order, the blocks in [from, to] that the volume has, and that one of its certificates proves.
func (v *Volume) Walk(from, to uint64, visit func(history.Block) error) error {
	return v.prove([]span{{From: from, To: min(to, math.MaxUint64-1) + 1}}, leastRoom, func(*consensus.Block) bool { return false },
		func(bundle []byte) error { return history.ReadBundle(bundle, v.genesis, nil, visit) })
}

// Fill stores the blocks that are lacking and that a volume has. The volume's positions should come first.
func (r *Reports) Fill(ctx context.Context, v *Volume, turns *spare.Turns) error {
	stint, store := spare.Stint{Turns: turns}, r.storer(0)
	defer stint.Pause()
	if err := stint.Work(ctx); err != nil {
		return err
	}
	return errors.Join(v.prove(r.missing(), copyMemoryOf(r.Memory).room, r.precedesHeld, func(bundle []byte) error { return cmp.Or(store(bundle), stint.Work(ctx)) }), r.sealIfWhole())
}

// prove checks what the volume has of some blocks as if it were a peer's copy.
func (v *Volume) prove(wanted []span, room int, final func(*consensus.Block) bool, store func(bundle []byte) error) error {
	var claimed []span
	for _, b := range v.Bundles() {
		claimed = append(claimed, b.Blocks)
	}
	var blameless error // Of the source, or of store.
	stubs := &history.Stubs{Read: func(from, to uint64) (*protocol.Proven, error) {
		p, err := v.ReadAsStored(span{From: from, To: to}, archive.FeedBytes)
		if protocol.CodeOf(err) == 0 {
			blameless = cmp.Or(blameless, err)
		}
		return p, err
	}}
	for _, s := range intersect(common([][]span{claimed}, 1), wanted) {
		importer := history.Importer{Genesis: v.genesis, From: s.From, To: s.To - 1, Final: final, Room: room, Store: func(bundle []byte) error {
			err := store(bundle)
			blameless = cmp.Or(err, blameless)
			return err
		}}
		err := importer.ImportBlocks(func(take func(history.Block) error) error {
			next := s.From
			for _, b := range v.Bundles() {
				if next < b.Blocks.From || next >= b.Blocks.To {
					continue
				}
				var data []byte
				if data, blameless = v.ReadBundle(b); blameless != nil {
					return blameless
				}
				if err := readPart(data, v.genesis, stubs, span{From: next, To: b.Blocks.To}, take); err != nil {
					return err
				}
				next = b.Blocks.To
			}
			return nil
		})
		if errors.Is(err, protocol.ErrUnknownCommittee) {
			return err
		} else if err != nil {
			return cmp.Or[error](blameless, protocol.Errorf(protocol.CodeNotHeld, "a volume's reports are false: %s", err.Error()))
		}
	}
	return nil
}
