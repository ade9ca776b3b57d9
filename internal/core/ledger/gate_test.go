package ledger

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

var none protocol.ID

// listLetters has each lane list its letters 10 ms apart, but AB back to back. B comes after A, and the rest are free.
func (s *script) listLetters(from protocol.Stamp, lanes ...string) (a, b protocol.Ref) {
	refs := map[rune]protocol.Ref{}
	for _, letter := range "AXYZ" {
		refs[letter] = s.newBundle(from+second, none, 1)
	}
	refs['B'] = s.newBundle(from+second, protocol.ID(refs['A']), 1)
	for lane, letters := range lanes {
		for i, letter := range letters {
			at := from + protocol.Stamp(i+1)*10*ms
			if strings.HasSuffix(letters[:i+1], "AB") {
				at -= 10*ms - 1
			}
			s.list(refs[letter], at, lane)
		}
	}
	return refs['A'], refs['B']
}

// arrangements returns every ordered subset of the letters.
func arrangements(letters string) []string {
	all := []string{""}
	for i := range letters {
		for _, rest := range arrangements(letters[:i] + letters[i+1:]) {
			all = append(all, letters[i:i+1]+rest)
		}
	}
	return all
}

func wantSkipped(t *testing.T, o *Ordered, why Reason, want ...protocol.Ref) {
	t.Helper()
	var got []protocol.Ref
	for _, skip := range o.Skipped {
		if got = append(got, skip.Tx.Ref); skip.Why != why {
			t.Errorf("a report was skipped for reason %d, want %d", skip.Why, why)
		}
	}
	if !sameRefs(got, want) {
		t.Errorf("skipped %v, want %v", got, want)
	}
}

// Each honest lane lists any rotation of a ring, and the liar anything at all.
func TestALiarsRingCannotSwapAFrame(t *testing.T) {
	t.Parallel()
	const ring = "XYZ"
	lies := arrangements("ABXYZ")
	for code := range 256 {
		cuts, lanes := []int{code >> 6, code >> 4 & 3, code >> 2 & 3, code & 3}, []string{""}
		if !slices.IsSorted(cuts) {
			continue
		}
		for _, cut := range cuts {
			lanes = append(lanes, ring[cut:]+"AB"+ring[:cut])
		}
		s, n := setUpBundles(t)
		for i, lie := range lies {
			now := start + protocol.Stamp(i)*second
			lanes[0] = lie
			a, b := s.listLetters(now, lanes...)
			_, sealed := n.final(s.cut(now + second))
			place := func(ref protocol.Ref) int {
				return slices.IndexFunc(sealed.Entries, func(e protocol.Entry) bool { return e.Ref == ref })
			}
			if len(sealed.Entries) != 5 || place(a) > place(b) {
				t.Fatalf("the lanes %v give %d positions, with A at %d and B at %d", lanes, len(sealed.Entries), place(a), place(b))
			}
		}
	}
}

// The first lane to be read admits the bundles, and the others go by its notes.
func TestTheGateSeesItsOwnReadBatch(t *testing.T) {
	s, n := setUpBundles(t)
	a, b := s.listLetters(start, "AXB", "AB", "XAB", "BA", "BAB")
	ordered, _ := n.final(s.cut(start+second, start+second, start+second, start+second, start+second))
	wantSkipped(t, ordered, OutOfTurn, b, b)
	n.wantFeed(a, b)
}

func TestAnEarlyReportGivesNoStamp(t *testing.T) {
	s, n := setUpBundles(t)
	a, b := s.listLetters(start, "B", "B", "B", "B", "B")
	ordered, _ := n.final(s.cut(start + 100*ms))
	wantSkipped(t, ordered, OutOfTurn, b, b, b, b, b)
	other := s.newTx(start + second)
	for i, ref := range []protocol.Ref{a, other, b} {
		s.list(ref, start+protocol.Stamp(101+i)*ms)
	}
	n.final(s.cut(start + second))
	n.wantFeed(a, other, b)
}

func TestAPredecessorThatIsOutOpensTheGateFromTheNextBlock(t *testing.T) {
	s, n := setUpBundles(t)
	a, b := s.listLetters(start, "B", "A", "A", "A", "A")
	ordered, _ := n.final(s.cut(start + 100*ms))
	wantSkipped(t, ordered, OutOfTurn, b)
	s.list(b, start+101*ms, 0, 1, 2)
	ordered, _ = n.final(s.cut(start + second))
	wantSkipped(t, ordered, OutOfTurn)
	n.wantFeed(a, b)
}

// C could otherwise pass A, once the bundle between them was dead.
func TestExpiriesNeverFallAlongAChain(t *testing.T) {
	s, n := setUpBundles(t)
	a := s.newBundle(start+2*second, none, 1)
	header := *randomHeader(s.random, s.network, start+second, none, 1)
	copy(header[len(header)-len(a):], a[:])
	r := protocol.NewReader(header[:])
	if pool.ReadItem(r, n.config.Genesis, pool.BundleStub); r.Err() == nil {
		t.Error("a lane can list a bundle that expires before its predecessor")
	}
}

// Nobody lists B. The watermark passes its expiry while A can still be ordered.
func TestADeadLinkFreesNothingEarly(t *testing.T) {
	s, n := setUpBundles(t)
	a := s.newBundle(start+second, none, 1)
	b := s.newBundle(start+second, protocol.ID(a), 1)
	c := s.newBundle(start+20*second, protocol.ID(b), 1)
	s.list(a, start+ms, 0, 1)
	idle(s, n, start+5*second)
	s.list(c, start+5*second+ms)
	ordered, _ := n.final(s.cut(start + 6*second))
	wantSkipped(t, ordered, OutOfTurn, c, c, c, c, c)
	s.list(a, start+6*second+ms)
	n.final(s.cut(start + 7*second))
	s.list(c, start+7*second+ms)
	n.final(s.cut(start + 8*second))
	n.wantFeed(a, c)
}

func TestOnlyTheFirstCallOfAFinalBundleIsDecided(t *testing.T) {
	s, n := setUpBundles(t)
	a := s.newBundle(start+3*second, none, 2)
	later := protocol.ID(a).Call(1)
	b := s.newBundle(start+9*second, later, 1)
	s.list(a, start+ms)
	_, sealed := n.final(s.cut(start + 2*second))
	for range 2 {
		if size := sealed.Result.Size; !n.sealer.Decided(protocol.ID(a), size, sealed.Horizon) || n.sealer.Decided(later, size, sealed.Horizon) {
			t.Error("the first call must be decided, and no other")
		}
		if n.sealer.Decided(protocol.ID(a), 0, start) {
			t.Error("a block that is not final has decided a bundle")
		}
		n.restore(sealed.Checkpoint)
	}
	s.list(b, start+2*second+ms)
	ordered, sealed := n.final(s.cut(start + 4*second))
	if wantSkipped(t, ordered, OutOfTurn, b, b, b, b, b); !n.sealer.Decided(later, sealed.Result.Size, sealed.Horizon) {
		t.Error("the horizon does not decide a later call")
	}
	s.list(b, start+4*second+ms)
	n.final(s.cut(start + 5*second))
	n.wantFeed(a, a, b)
}

// Before the seam the stub is pending under the bundle's ID, with an expiry that is thousands of years ahead.
func TestAnOldStubCannotHideAfter(t *testing.T) {
	s, n := setUpByID(t)
	s.allStubs, s.bundlesFrom = true, 3
	a := s.newBundle(start+9*second, none, 1)
	b := s.newBundle(start+9*second, protocol.ID(a), 2)
	mask := s.newItem(pool.Stub(protocol.ID(b), protocol.Signature{}))
	s.list(mask, mask.Expiry(), 0)
	if n.final(s.cut(mask.Expiry(), start+second, start+second, start+second, start+second)); n.orderer.Lonely(0) != 1 {
		t.Fatal("the stub is not pending")
	}
	if n.final(s.cut(start + second)); n.orderer.Lonely(0) != 0 {
		t.Error("the stub is still pending, and would count as a report of the bundle")
	}
	s.list(a, start+second+ms, 1, 2, 3, 4)
	s.list(b, start+second+2*ms, 1, 2, 3)
	n.final(s.cut(start + 2*second))
	n.wantFeed(a, b, b)
}
