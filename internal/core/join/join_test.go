package join

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/protocol"
)

const second = protocol.Second

// behind is an operator that has published up to 5 s, while a busy network has reached 11 s. It has been offered nothing.
func behind() Facts {
	return Facts{Now: time.Minute, Clock: 11*second + second/2, Tick: 20 * time.Millisecond, Sealed: 250, Pledged: 260,
		Published: protocol.Result{Height: 250, Time: 5 * second}, Head: protocol.Result{Height: 540, Time: 11 * second, Size: 1_000_000}}
}

// offered gives it the checkpoint at 10 s.
func offered() Facts {
	f := behind()
	f.Offer = Offer{Height: 500, Time: 10 * second, Vouched: true, Progress: f.Now}
	return f
}

func searching() *Machine {
	m := &Machine{Config: Config{RetainFor: 3 * time.Second}}
	m.Step(behind())
	return m
}

func TestASearchBeginsOnlyWhenOrderingIsTheSlowerWay(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(*Facts)
		searches bool
	}{
		"it is near the head":            {func(*Facts) {}, false},
		"its window has a hole":          {func(f *Facts) { f.Hollow = true }, true},
		"the blocks are gone":            {func(f *Facts) { f.Behind = true }, true},
		"its memory is full":             {func(f *Facts) { f.Overfull = true }, true},
		"it is 4 s behind":               {func(f *Facts) { f.Head.Height += 200 }, false},
		"it is 4 s behind, and starved":  {func(f *Facts) { f.Head.Height, f.Starved = f.Head.Height+200, true }, true},
		"it is 7 s behind":               {func(f *Facts) { f.Head.Height += 350 }, true},
		"a quiet network is 3 s ahead":   {func(f *Facts) { f.Head.Time, f.Head.Size = 3*second, 3*busyCalls }, false},
		"a busy network is 3 s ahead":    {func(f *Facts) { f.Head.Time, f.Head.Size = 3*second, 4*busyCalls }, true},
		"a block has waited for a stage": {func(f *Facts) { f.Waited = lateAfter }, false},
		"for too long":                   {func(f *Facts) { f.Waited = lateAfter + 1 }, true},
		"a block has waited for peers":   {func(f *Facts) { f.Waited, f.Stuck = stuckAfter+1, stuckAfter+1 }, true},
	} {
		m, f := &Machine{Config: Config{RetainFor: 3 * time.Second}}, Facts{Tick: 20 * time.Millisecond}
		c.change(&f)
		if m.Step(f); (m.Phase() == Searching) != c.searches || (m.Reason() != "") != c.searches {
			t.Errorf("%s: it is %v, because %q", name, m.Phase(), m.Reason())
		}
	}
}

func TestEachOfferLeadsToOnePhaseFromAnyOfASearch(t *testing.T) {
	whole := func(f *Facts) { f.Offer.Whole, f.Offer.Proved = true, true }
	for name, c := range map[string]struct {
		change func(*Facts)
		want   Phase
	}{
		"there is none":                {func(f *Facts) { f.Offer = Offer{} }, Searching},
		"it is vouched":                {func(*Facts) {}, Fetching},
		"only liars may hold it":       {func(f *Facts) { f.Offer.Vouched = false }, Searching},
		"it is on the own disk":        {func(f *Facts) { f.Offer.Vouched, f.Offer.Own = false, true }, Fetching},
		"no more of it comes":          {func(f *Facts) { f.Offer.Progress -= stuckAfter }, Searching},
		"the ledger has sealed it":     {func(f *Facts) { f.Sealed = 500 }, Searching},
		"the log may lead to it":       {func(f *Facts) { whole(f); f.Pledged, f.Working = 500, true }, Searching},
		"the log does not after all":   {func(f *Facts) { whole(f); f.Pledged = 500 }, Restoring},
		"it has been published":        {func(f *Facts) { whole(f); f.Offer.Height = f.Published.Height }, Searching},
		"it is whole":                  {whole, Restoring},
		"it is whole, and not vouched": {func(f *Facts) { whole(f); f.Offer.Vouched = false }, Restoring},
		"pledged blocks are under way": {func(f *Facts) { whole(f); f.Working = true }, Settling},
		"their proofs are":             {func(f *Facts) { f.Offer.Whole = true }, Settling},
		"their proofs do not come":     {func(f *Facts) { f.Offer.Whole, f.Offer.Progress = true, 0 }, Searching},
	} {
		for _, from := range []Phase{Searching, Fetching, Settling} {
			m, f := searching(), offered()
			m.phase = from
			c.change(&f)
			if m.Step(f); m.Phase() != c.want || (m.NeedlessUntil() > 0) != c.want.Waits() {
				t.Errorf("%s: it goes from %v to %v, and needs nothing until %v", name, from, m.Phase(), m.NeedlessUntil().Duration())
			}
		}
	}
}

func TestASearchEndsOnceOrderingHasCaughtUp(t *testing.T) {
	m, f := searching(), offered()
	f.Head = f.Published
	if m.Step(f); m.Phase() == Following {
		t.Error("it gave up though it has published nothing")
	}
	m = searching()
	f.Published.Height++
	if m.Step(f); m.Phase() != Following {
		t.Errorf("it is %v", m.Phase())
	}
}

func TestATrickleHoldsUpOrderingOnlyWhileTheNetworkGoesOn(t *testing.T) {
	for halted, want := range map[bool]Phase{false: Fetching, true: Searching} {
		m, f := searching(), offered()
		for end := f.Now + haltPatience; f.Now <= end; f.Now += 100 * time.Millisecond {
			if f.Offer.Progress = f.Now; !halted {
				f.Head.Time++
			}
			m.Step(f)
		}
		if m.Phase() != want {
			t.Errorf("halted: %t; it is %v", halted, m.Phase())
		}
	}
}

func TestOnlyTheHostEndsRestoring(t *testing.T) {
	restoring := func() *Machine {
		m, f := searching(), offered()
		f.Offer.Whole, f.Offer.Proved = true, true
		m.Step(f)
		if m.Step(behind()); m.Phase() != Restoring {
			t.Fatalf("it is %v", m.Phase())
		}
		return m
	}
	m := restoring()
	if m.Failed(); m.Phase() != Searching || m.NeedlessUntil() != 0 {
		t.Errorf("after a failure it is %v", m.Phase())
	}
	for own, want := range map[bool]Phase{false: Following, true: Searching} {
		m = restoring()
		m.Landed(time.Minute, own)
		if m.Step(behind()); m.Phase() != want {
			t.Errorf("own: %t; behind a busy network after the landing, it is %v", own, m.Phase())
		}
	}
}

func TestAJoinerAwaitsTheNextCheckpointOnlyWhileTheNetworkGoesOn(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Facts)
		awaits bool
	}{
		"it is old":                    {func(*Facts) {}, true},
		"it was final before it began": {func(f *Facts) { f.Offer.Time = 10900 * protocol.Millisecond }, true},
		"it is fresh":                  {func(f *Facts) { f.Offer.Time = 11 * second }, false},
		"it is its own":                {func(f *Facts) { f.Offer.Own = true }, false},
		"nothing becomes final":        {func(f *Facts) { f.Now += headPause }, false},
	} {
		m, f := searching(), offered()
		c.change(&f)
		if m.Step(f); m.AwaitsNext() != c.awaits || (m.NeedlessUntil() > f.Offer.Time) != c.awaits {
			t.Errorf("%s: it waits: %t, and needs nothing until %v", name, m.AwaitsNext(), m.NeedlessUntil().Duration())
		}
	}
}

// One that landed 4 s behind a burst found its peers letting go of the way to the head.
func TestAJoinerOutwaitsOneCheckpointThatHasNoCertificate(t *testing.T) {
	for clock, want := range map[protocol.Stamp]bool{11500: true, 13400: true, 14100: true, 15900: true, 16100: false} {
		m, f := searching(), offered()
		f.Clock = clock * protocol.Millisecond
		f.Head.Time = f.Clock - 600*protocol.Millisecond
		if m.Step(f); m.AwaitsNext() != want {
			t.Errorf("at %v, it waits: %t", f.Clock.Duration(), !want)
		}
	}
}

func TestNoFactsBreakTheRules(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	coin := func() bool { return random.IntN(2) == 0 }
	m, f, seen := searching(), behind(), map[Phase]bool{}
	for range 100_000 {
		f.Now += time.Duration(random.IntN(200)) * time.Millisecond
		if random.IntN(30) == 0 {
			f.Head.Time++
		}
		f.Working, f.Behind, f.Published.Height, f.Sealed, f.Pledged = coin(), coin(), random.Uint64N(4), random.Uint64N(8), random.Uint64N(8)
		f.Offer = Offer{Height: random.Uint64N(10), Vouched: coin(), Whole: random.IntN(20) == 0, Proved: coin(), Progress: f.Now - time.Duration(random.IntN(3))*time.Second}
		m.Step(f)
		switch seen[m.Phase()] = true; {
		case m.Phase().Waits() && (f.Offer.Height <= f.Published.Height || !f.Offer.Whole && !f.Offer.Vouched):
			t.Fatalf("it is %v with no checkpoint in sight: %+v", m.Phase(), f)
		case m.Phase() == Restoring && (f.Working || !f.Offer.Whole || !f.Offer.Proved):
			t.Fatalf("it restores too soon: %+v", f)
		case m.Phase() == Restoring:
			m.Landed(f.Now, coin())
		}
	}
	if !seen[Fetching] || !seen[Settling] || !seen[Restoring] {
		t.Errorf("it was only %v", seen)
	}
}
