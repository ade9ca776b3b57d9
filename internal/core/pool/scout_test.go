package pool

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEveryProbeFindsEverySlotOfABucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for used := range bucketSlots + 1 {
		bs, aims, want := make(buckets, 2), []aim{{1, 1}}, []uint32{0}
		for i, tag := range random.Perm(used) {
			at := place(1 + random.Uint32N(1<<32-1))
			bs[1][i].Store(mixed(tag << 20).slot(at))
			aims, want = append(aims, aim{1, uint32(tag << 20)}, aim{0, uint32(tag << 20)}), append(want, at.cell(), 0)
		}
		for _, probe := range []func([]aim, []uint32){bs.probe, bs.probePortable} {
			got := make([]uint32, len(aims))
			if probe(aims, got); !slices.Equal(got, want) {
				t.Errorf("with %d slots in use, the cells are %v, want %v", used, got, want)
			}
		}
	}
}

func TestAScoutFindsWhatThePoolHasAndLeavesTheRest(t *testing.T) {
	p, random, drafted := New(), rand.New(rand.NewPCG(3, 4)), Draft(item(1, 1))
	for count := range 5 * ScoutSpan {
		keys, runs, want := make([]Key, count), make([]*Run, count), make([]*Run, count)
		for i := range keys {
			switch draft := Draft(item(0, uint64(count<<16+i))); random.IntN(40) {
			case 0:
				keys[i] = draft.Key()
			case 1:
				runs[i], want[i] = drafted, drafted
			case 2:
				keys[i] = p.Adopt(Draft(Item{Ref: draft.Txs[0].Ref})).Key()
			default:
				keys[i], want[i] = draft.Key(), p.Adopt(draft)
			}
		}
		for i, key := range keys {
			if want[i] != drafted && len(p.runs.others[key]) > 0 { // by the pool's salt, it found its bucket full
				want[i] = nil
			}
		}
		var scout Scout
		scout.Start(p, keys, runs)
		for from := 0; from < count; from += ScoutSpan {
			to := min(from+ScoutSpan, count)
			if all := scout.Next(); !slices.Equal(runs[from:to], want[from:to]) || all == slices.Contains(want[from:to], nil) {
				t.Fatalf("the span from %d of %d keys is wrong", from, count)
			}
			for part := range Steps * random.IntN(2) {
				scout.Step(part)
			}
		}
	}
}
