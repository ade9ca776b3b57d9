package catchup

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Walk visits, in order, the blocks in [from, to] that are held.
func (r *Reports) Walk(from, to uint64, visit func(history.Block) error) error {
	return r.walk(span{From: from, To: min(to, math.MaxUint64-1) + 1}, reading{}, visit)
}

// reading is how a walk reads.
type reading struct {
	outline bool // See history.NewWalker.
	// yield, if set, comes between the log's records, of which seconds' worth lie before the first block. Its error ends the walk.
	yield func() error
}

func (r *Reports) walk(rest span, how reading, visit func(history.Block) error) error {
	advance := func(b history.Block) error {
		rest.From = b.Block.Height + 1
		return visit(b)
	}
	stubs := stubsOf(r.feed, 0)
	for rest.From < rest.To {
		part, source := r.locate(rest)
		if part.From >= part.To {
			break
		}
		var err error
		if source.To != 0 {
			err = r.walkBundle(part, source, stubs, how.outline, advance)
		} else {
			own := r.partsAt(source, span{From: part.From, To: rest.To})
			if len(own) == 0 { // They have just moved.
				continue
			}
			part = hull(own)
			err = r.walkOwn(own, source.loc, how, advance)
		}
		if errors.Is(err, wal.ErrPruned) {
			if now, moved := r.locate(rest); now.From == max(rest.From, part.From) && moved != source {
				continue
			}
			return protocol.Errorf(protocol.CodePruned, "this operator has deleted the reports of block %d", part.From)
		} else if err != nil {
			return err
		}
		rest.From = part.To
	}
	return nil
}

// locate returns the first blocks in s that are held in one place.
func (r *Reports) locate(s span) (part span, source place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	held := intersect(r.held, []span{s})
	if len(held) == 0 {
		return span{}, place{}
	}
	part = held[0]
	if i := r.bundleAbove(part.From); i < len(r.bundles) {
		if source = r.bundles[i]; source.From <= part.From {
			return span{From: part.From, To: min(part.To, source.To)}, source
		}
		part.To = min(part.To, source.From)
	}
	if i := sort.Search(len(r.starts), func(i int) bool { return r.starts[i].From > part.From }); i > 0 {
		return part, r.starts[i-1]
	}
	return part, place{}
}

// partsAt returns the blocks in s that are read from one start, as far as the first that is read from another.
func (r *Reports) partsAt(start place, s span) (own []span) {
	for s.From < s.To {
		part, source := r.locate(s)
		if part.From >= part.To || source.To == 0 && source != start {
			break
		}
		if s.From = part.To; source == start {
			own = append(own, part)
		} else if own == nil {
			break
		}
	}
	return own
}

// readBundle makes a hole of a bundle that is damaged, and returns nil.
func (r *Reports) readBundle(bundle place) ([]byte, error) {
	record, err := r.log.Read(bundle.loc)
	if errors.Is(err, wal.ErrDamaged) || r.feed.Spoilt(bundle.loc) {
		r.mu.Lock()
		r.bundles = slices.DeleteFunc(r.bundles, func(p place) bool { return p == bundle })
		r.mu.Unlock()
		r.lose(bundle.span)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return record.Data, nil
}

// walkBundle in outline only checks the record. Otherwise it fails while the feed lacks a position that the bundle names.
// If peers have pruned that position, the blocks from there on become a hole.
func (r *Reports) walkBundle(part span, bundle place, stubs *history.Stubs, outline bool, visit func(history.Block) error) error {
	data, err := r.readBundle(bundle)
	if data == nil || outline {
		return err
	}
	var refusal error
	err = readPart(data, r.genesis, stubs, part, func(b history.Block) error {
		part.From, refusal = b.Block.Height+1, visit(b)
		return refusal
	})
	if refusal == nil && protocol.CodeOf(err) == protocol.CodePruned && bundle.needs >= r.feed.Floor().Position {
		r.lose(span{From: part.From, To: bundle.To})
		return nil
	}
	return err
}

// readPart visits some of a bundle's blocks.
func readPart(bundle []byte, g *protocol.Genesis, stubs *history.Stubs, part span, visit func(history.Block) error) error {
	return history.ReadBundle(bundle, g, stubs, func(b history.Block) error {
		if b.Block.Height < part.From || b.Block.Height >= part.To {
			return nil
		}
		return visit(b)
	})
}

// walkOwn reads some parts in one pass over the log, and the bundles between them in their turn.
func (r *Reports) walkOwn(own []span, start wal.Loc, how reading, visit func(history.Block) error) error {
	all := hull(own)
	// reach goes on to a height. What the log has not given before that is lost.
	reach := func(height uint64) error {
		for ; ; own = own[1:] {
			missed := span{From: own[0].From, To: min(height, own[0].To)}
			if missed.From < min(missed.To, r.feed.Floor().Height) { // Retention took them, and the survey has yet to notice.
				return wal.ErrPruned
			}
			if r.lose(missed); len(own) == 1 || height < own[0].To {
				return nil
			}
			if err := r.walk(span{From: own[0].To, To: own[1].From}, how, visit); err != nil {
				return err
			}
		}
	}
	walker := history.NewWalker(r.genesis, all.From, how.outline, func(b history.Block) error {
		if b.Block.Height >= all.To {
			return nil
		} else if err := reach(b.Block.Height); err != nil || b.Block.Height < own[0].From {
			return err
		}
		own[0].From = b.Block.Height + 1
		return visit(b)
	})
	var refusal error // Kept from scan, which would take visit's errors for the log's.
	err := r.scan(start, wal.KindRun, wal.KindFork, func(record wal.Record) error {
		if refusal = walker.Take(record); refusal == nil && how.yield != nil {
			refusal = how.yield()
		}
		if refusal != nil || walker.Height()+1 >= all.To {
			return errEnough
		}
		return nil
	}, func(wal.Kind, wal.Loc, int) {}, func(_, _ wal.Loc) {})
	if err = cmp.Or(refusal, err); err == nil {
		return reach(all.To)
	}
	return err
}
