package ledger

import (
	"slices"
	"testing"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// breaches judges a feed by promise 6, from all that the script's lanes signed. It
// leaves out only entries that are void on their face, by their stamp or expiry.
func breaches(config Config, s *script, feed []protocol.Entry) (count int) {
	n := config.Genesis.N()
	stamps, frontiers := map[protocol.Ref][]protocol.Stamp{}, make([]protocol.Stamp, n)
	for _, entry := range feed {
		stamps[entry.Ref] = slices.Repeat([]protocol.Stamp{order.Missing}, n)
	}
	for _, step := range s.steps {
		for lane, listings := range step.listings {
			for _, l := range listings {
				if row := stamps[l.ref]; row != nil && l.at > frontiers[lane] && l.ref.Expiry() <= l.at+config.Genesis.Params.MaxExpiry {
					row[lane] = min(row[lane], l.at)
				}
			}
			frontiers[lane] = max(frontiers[lane], step.block.Cut[lane].Frontier)
		}
	}
	rows := make([][]protocol.Stamp, len(feed))
	for i, entry := range feed {
		rows[i] = stamps[entry.Ref]
		for _, b := range rows[:i] {
			disputed := false
			for lane, a := range rows[i] {
				disputed = disputed || a > b[lane]
			}
			if !disputed {
				count++
			}
		}
	}
	return count
}

// flood has the first f lanes list false references, and every lane list
// transactions in an order that is full of cycles.
func (s *script) flood(now protocol.Stamp, blocks int) protocol.Stamp {
	n := len(s.coming)
	for range blocks {
		for liar := range n / 4 {
			for range 10 {
				s.list(s.newTx(now+second), now+1, liar)
			}
		}
		for range 6 {
			ref := s.newTx(now + second)
			for lane := range n {
				s.list(ref, now+2+protocol.Stamp(s.random.Int64N(int64(450*ms))), lane)
			}
		}
		now += 20 * ms
		s.cut(now)
	}
	return now
}

func TestAFloodOfFalseReferencesCannotOverturnAnUndisputedPair(t *testing.T) {
	found := map[uint64]int{}
	for seed := range uint64(6) {
		for _, upgrade := range []uint64{0, 1} {
			config := testConfig(t, 5+4*int(seed%2), 3*second)
			config.maxLonely = 100
			s := newScript(config, seed)
			s.upgrade = upgrade
			s.cut(s.flood(start, 200) + second)
			n := newNode(t, config, s)
			for _, step := range s.steps {
				if n.final(step); n.orderer.Lonely(0) > 2*config.maxLonely+50 {
					t.Fatalf("seed %d: the liar has %d lonely references", seed, n.orderer.Lonely(0))
				}
			}
			if len(n.feed) != 1200 {
				t.Fatalf("seed %d: %d positions, want 1200", seed, len(n.feed))
			}
			found[upgrade] += breaches(config, s, n.feed)
		}
	}
	// The first edition's results are released, so its breaches must stay.
	if found[0] == 0 || found[1] > 0 {
		t.Errorf("%d breaches in the first edition and %d since, want some and none", found[0], found[1])
	}
}

func TestABarOutlastsWhatItSkipped(t *testing.T) {
	s, n := setUp(t, func(c *Config) { c.maxLonely = 1 })
	s.upgrade = 1
	crowd := []protocol.Ref{s.newTx(start + second), s.newTx(start + second), s.newTx(start + second)}
	for _, ref := range crowd {
		s.list(ref, start+ms, 0)
	}
	if ordered, _ := n.final(s.cut(start + 2*ms)); len(ordered.Skipped) > 0 || ordered.Room[0] >= 0 || ordered.Room[1] != 2 {
		t.Fatalf("%d skipped, with room %v", len(ordered.Skipped), ordered.Room)
	}
	skipped := s.newTx(start + 20*second)
	s.list(skipped, start+3*ms, 0)
	s.list(skipped, start+3*ms, 1)
	for _, ref := range crowd {
		s.list(ref, start+4*ms, 1, 2, 3, 4)
	}
	// Lane 0 has no lonely reference from here on, but what it had skipped is pending.
	now := start
	for ; now < start+100*second; now += 2 * second {
		ordered, sealed := n.final(s.cut(now + 2*second))
		if n.restore(sealed.Checkpoint); ordered.Room[0] >= 0 || n.orderer.Lonely(0) != 0 {
			t.Fatalf("at %v lane 0 has room for %d", (now - start).Duration(), ordered.Room[0])
		}
	}
	s.list(skipped, now+ms, 2, 3, 4)
	if ordered, sealed := n.final(s.cut(now + 2*second)); ordered.Room[0] != 2 || sealed.Checkpoint.Bytes()[0] != 1 {
		t.Errorf("the bar was not lifted: room %v", ordered.Room)
	}
	n.wantFeed(append(crowd, skipped)...)
}

func TestALaneThatKeepsWithinItsRoomLosesNothing(t *testing.T) {
	s, n := setUp(t, func(c *Config) { c.maxLonely = 50 })
	s.upgrade = 1
	ordered, _ := n.final(s.cut(start + ms))
	var refs []protocol.Ref
	for now := start + ms; ordered.Room[0] > 0; now += ms {
		for range min(ordered.Room[0], 7) {
			refs = append(refs, s.newTx(start+second))
			s.list(refs[len(refs)-1], now+1, 0)
		}
		if ordered, _ = n.final(s.cut(now + ms)); len(ordered.Skipped) > 0 {
			t.Fatalf("skipped after %d references", len(refs))
		}
	}
	for _, ref := range refs {
		s.list(ref, start+10*second, 1, 2)
	}
	if ordered, _ = n.final(s.cut(start + 11*second)); len(refs) != 100 || ordered.Room[0] != 100 {
		t.Errorf("%d references, and then room for %d", len(refs), ordered.Room[0])
	}
	n.wantFeed(refs...)
}

func TestBarsSurviveRestartsAndRewinds(t *testing.T) {
	barred := 0
	for seed := range uint64(12) {
		config := testConfig(t, 5+4*int(seed%2), 3*second)
		config.maxLonely, config.patience = 10+5*int(seed), 20+5*seed
		s := newScript(config, seed)
		s.upgrade = 1 + 10*seed
		s.riot(start, 300)
		want := runStraight(t, config, s)
		for _, sealed := range want {
			if sealed.Checkpoint != nil && sealed.Checkpoint.bars != nil {
				barred++
			}
		}
		runErratically(t, newNode(t, config, s), s, want, seed)
	}
	if barred < 20 {
		t.Errorf("only %d checkpoints had a bar", barred)
	}
}

func TestTheEditionsAgreeUntilALaneReachesTheCap(t *testing.T) {
	config := testConfig(t, 9, 3*second)
	var last [2][]byte
	for upgrade, height := range []uint64{0, thirdEditionHeight} {
		s := newScript(config, 1)
		s.firstHeight = height
		s.riot(start, 300)
		n := newNode(t, config, s)
		for _, step := range s.steps {
			if _, sealed := n.final(step); sealed.Checkpoint != nil {
				data := sealed.Checkpoint.Bytes()
				last[upgrade] = slices.Concat(data[:1], data[1+len(step.block.Append(nil)):])
			}
		}
	}
	if last[0] == nil || !slices.Equal(last[0], last[1]) {
		t.Error("the last checkpoints differ in more than their blocks")
	}
}
