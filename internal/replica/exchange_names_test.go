package replica

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// numbered returns a run of one stub, whose ID ends in a number.
func numbered(number uint64) *pool.Run {
	var id protocol.ID
	binary.BigEndian.PutUint64(id[24:], number)
	return pool.Draft(pool.Stub(id, protocol.Signature{}))
}

// clashes returns groups of numbers whose runs have one short name. The first group has three.
func clashes(t *testing.T) (groups [][]uint64) {
	text, err := os.ReadFile("testdata/clashes.txt")
	must(t, err)
	for line := range strings.Lines(string(text)) {
		var group []uint64
		for field := range strings.FieldsSeq(line) {
			number, err := strconv.ParseUint(field, 10, 64)
			must(t, err)
			if group = append(group, number); numbered(number).Key() != numbered(group[0]).Key() {
				t.Fatalf("%v do not clash", group)
			}
		}
		groups = append(groups, group)
	}
	return groups
}

// duo is operator 0, which has a segment of its own to give, and operator 1, over a link of 5 ms each way.
type duo struct {
	holder, asker *bench
}

func newDuo(t *testing.T) *duo {
	sent, config := new(outbox), emptyDiskOf(t, operators(t, 5))
	config.Env, config.Self, config.Key = sent, 1, keyOf(1)
	r, err := Open(config)
	must(t, err)
	return &duo{holder: benchOf(t, 5), asker: &bench{Replica: r, t: t, sent: sent}}
}

// publish has the holder sign a segment of runs, and send it with short names.
func (d *duo) publish(runs []*pool.Run) *lane.Segment {
	h := d.holder
	h.hear(1, pool.Short)
	for _, run := range runs {
		h.listing.own.writer.List(h.pool.Adopt(run), 1)
	}
	s := h.listing.own.writer.Seal(0, make([]uint64, h.Genesis.N()))
	h.keep(s, true)
	h.sent.Send(1, ClassOf(TagSegment), s.Pack([]byte{TagSegment}, short))
	d.asker.lanes.Hear(0, lane.Pulse{Height: s.Height, Hash: s.Hash})
	return s
}

func (d *duo) carry(from, to *bench) {
	addressees, messages := from.sent.to, from.sent.all
	from.sent.to, from.sent.all = nil, nil
	for i, message := range messages {
		if addressees[i] != to.Self {
			continue
		}
		to.take(from.Self, message)
	}
}

// within plays both ends until something is done, and reports whether that took no longer than a limit.
func (d *duo) within(limit time.Duration, done func() bool) bool {
	for end := d.asker.now.Since + limit; !done() && d.asker.now.Since < end; {
		for _, b := range []*bench{d.holder, d.asker} {
			b.pass(5 * time.Millisecond)
			b.lanes.SetTime(b.now.Time)
			b.exchange.beginPass(0)
			b.exchange.chaseSegments()
			b.exchange.supplyAll()
			for b.settleDown(); len(b.sent.unsynced) > 0; b.sent.unsynced = b.sent.unsynced[1:] {
				b.sent.unsynced[0]()
			}
		}
		d.carry(d.holder, d.asker)
		d.carry(d.asker, d.holder)
	}
	return done()
}

func TestAHolderCanGiveWhatItListsWhateverClashes(t *testing.T) {
	groups := clashes(t)
	// Each case says which members of a group the lane lists, and which others each end holds.
	for name, c := range map[string]struct{ listed, holder, asker []int }{
		"a twin at the holder":          {listed: []int{0}, holder: []int{1, 2}},
		"a twin at the asker":           {listed: []int{0}, asker: []int{1}},
		"twins at both":                 {listed: []int{0}, holder: []int{1, 2}, asker: []int{1, 2}},
		"all at the asker":              {listed: []int{0}, asker: []int{2, 1, 0}},
		"all listed":                    {listed: []int{0, 1, 2}},
		"all listed, one at the asker":  {listed: []int{0, 1, 2}, asker: []int{1}},
		"two listed, a third elsewhere": {listed: []int{1, 2}, asker: []int{0}},
	} {
		for _, count := range []int{1, len(groups)} {
			t.Run(fmt.Sprintf("%s, %d groups", name, count), func(t *testing.T) {
				pick := func(members []int) (runs []*pool.Run) {
					for _, group := range groups[:count] {
						for _, member := range members {
							if member < len(group) {
								runs = append(runs, numbered(group[member]))
							}
						}
					}
					return runs
				}
				d := newDuo(t)
				// The long run keeps the segment from being served with its stubs.
				s := d.publish(slices.Insert(pick(c.listed), 0, madeUp(1<<20)))
				for b, members := range map[*bench][]int{d.holder: c.holder, d.asker: c.asker} {
					for _, run := range pick(members) {
						b.pool.Adopt(run)
					}
				}
				if limit := 200 * time.Millisecond; !d.within(limit, func() bool { return len(d.asker.lanes.From(0, s.Height)) > 0 }) {
					t.Errorf("the segment is not stored after %v", limit)
				}
			})
		}
	}
}
