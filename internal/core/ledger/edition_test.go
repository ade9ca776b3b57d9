package ledger

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

// The releases of earlier editions started lanes at these heights.
const secondEditionHeight, thirdEditionHeight = 1 << 48, 1 << 49

// The same cycle is planted before and after the upgrade. Lane 0 lies against a victim who leads by 3 ms,
// and four lanes dissent from each other edge, which has a lead of 16 ms.
func TestEachBlockIsOrderedByItsOwnEdition(t *testing.T) {
	config := testConfig(t, 21, 5*second)
	s := newScript(config, 1)
	s.firstHeight, s.upgrade = secondEditionHeight, 2
	var victims, thieves []protocol.Ref
	for _, now := range []protocol.Stamp{start, start + 2*CheckpointInterval} {
		sent := []protocol.Stamp{0, 3 * ms, 19 * ms, 35 * ms, 51 * ms, 67 * ms}
		for member, at := range sent {
			ref := s.newTx(now + second)
			for l := range 21 {
				at := now + at + protocol.Stamp(l)*10*ms
				if member > (l+3)/4 {
					at -= 83 * ms
				}
				s.list(ref, at, l)
			}
		}
		ring := s.refs[len(s.refs)-len(sent):]
		victims, thieves = append(victims, ring[0]), append(thieves, ring[1])
		s.cut(now + second)
	}
	n := newNode(t, config, s)
	_, sealed := n.final(s.steps[0])
	n.restore(sealed.Checkpoint)
	n.final(s.steps[1])
	position := func(ref protocol.Ref) int {
		return slices.IndexFunc(n.feed, func(e protocol.Entry) bool { return e.Ref == ref })
	}
	if len(n.feed) != 12 || position(thieves[0]) > position(victims[0]) || position(thieves[1]) < position(victims[1]) {
		t.Errorf("of %d positions, the victims have %d and %d, and the thieves %d and %d", len(n.feed),
			position(victims[0]), position(victims[1]), position(thieves[0]), position(thieves[1]))
	}
}

// One call stays in two lanes, and blocks a burst that reaches only one more.
func TestOnlyEdition7CapsTheFloor(t *testing.T) {
	for _, capped := range []bool{false, true} {
		s, n := setUpBundles(t)
		if capped {
			s.marksFrom = s.last.Height + 1
		}
		s.list(s.newTx(start+20*second), start+ms, 0, 1)
		for i := range protocol.Stamp(6000) {
			s.list(s.newTx(start+20*second), start+second+2*i, 0, 1, 2)
		}
		if ordered, _ := n.final(s.cut(start + 3*second)); ordered.floor == 0 || capped != (ordered.floor <= 100*ms) {
			t.Errorf("capped: %t, and the floor is %v", capped, ordered.floor.Duration())
		}
	}
}

func TestACheckpointIsPastReferencesOnlyOnceNoneIsPendingOrUnexpired(t *testing.T) {
	for _, lonely := range []bool{false, true} {
		config := testConfig(t, 5, 3*second)
		s := newScript(config, 1)
		if lonely {
			s.list(s.newTx(start+second), start, 0)
		}
		s.cut(start + ms)
		s.stubsFrom = 2
		s.cut(start + namingSlack)
		s.cut(start + namingSlack + 4*second)
		n := newNode(t, config, s)
		for i, want := range []bool{false, false, !lonely} {
			if _, sealed := n.final(s.steps[i]); sealed.Checkpoint.PastReferences() != want {
				t.Errorf("lonely %t: block %d should give %t", lonely, i+1, want)
			}
		}
	}
}

func TestACheckpointOfUnknownRulesIsNotRestored(t *testing.T) {
	config := testConfig(t, 5, 3*second)
	c := GenesisCheckpoint(config.Genesis)
	c.Block.Edition = config.Rules.Newest() + 1
	if _, _, err := Restore(config, c, nil, nil); err == nil {
		t.Error("it was restored")
	}
}
