package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// covering pays for the units that it names, and notes all that it is asked to.
type covering struct {
	refs, asked []protocol.Ref
	excuses     bool
	excused     int
}

func (c *covering) Vouch(_ int, _ protocol.Unit, ref protocol.Ref) bool {
	c.asked = append(c.asked, ref)
	return c.Vouched(ref)
}

func (c *covering) Excuses(int, protocol.Unit) bool {
	c.excused++
	return c.excuses
}

func (*covering) Share(protocol.Unit) {}

func (c *covering) Vouched(ref protocol.Ref) bool {
	return slices.Contains(c.refs, ref) && slices.Contains(c.asked, ref)
}

func TestWhatNoPassCoversIsRelayedOnlyOnceFPlusOneListIt(t *testing.T) {
	b := newBench(t).ready()
	spam, mixed, held, forged := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3), signedItem(t, b.Genesis, 4), b.forgeries(0, 1)[0]
	passes := &covering{refs: []protocol.Ref{held.Ref, forged.Ref}}
	b.Passes = passes
	b.hear(1, pool.Bodies, pool.Draft(spam), pool.Draft(mixed, held, forged))
	if b.listing.own.writer.Unsealed() != 1 {
		t.Error("the covered call waits behind the spam, or that is relayed")
	}
	b.pass(2 * relayTries * relayRetry)
	if slices.Contains(passes.asked, forged.Ref) {
		t.Error("a forgery was charged to its account's pass")
	}
	for lister := 2; lister <= b.Genesis.F()+1; lister++ {
		if b.counts.Relayed != 1 {
			t.Fatalf("%d are relayed on the word of %d lanes", b.counts.Relayed, lister-1)
		}
		b.hear(lister, pool.Bodies, pool.Draft(spam))
	}
	if got := b.listed(); !slices.Contains(got, spam.Ref) || slices.Contains(got, mixed.Ref) {
		t.Errorf("at last it lists %v", got)
	}
}

func TestASweepTakesWhatNoPassCoversOnlyIfFPlusOneListItsID(t *testing.T) {
	b := newBench(t).ready()
	lonely, held, resigned := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3), signedItem(t, b.Genesis, 4)
	b.Passes = &covering{refs: []protocol.Ref{held.Ref}}
	pending := func(item pool.Item, stamp protocol.Stamp, lanes ...int) swept {
		s := b.pendingIn(b.pool.Adopt(pool.Draft(item)).Txs[0], stamp, lanes...)
		s.lonely = true // as when each lane lists another signature
		return s
	}
	b.sweepUp(pending(lonely, 1, 1), pending(held, 2, 1), pending(resigned, 3, 1, 2, 3))
	if b.pass(2 * relayRetry); !slices.Equal(b.listed(), []protocol.Ref{held.Ref, resigned.Ref}) {
		t.Error("it lists the wrong ones")
	}
}

func TestLittleIsFetchedOnTheWordOfALaneThatListsSpam(t *testing.T) {
	b := newBench(t).ready()
	b.Passes = &covering{refs: []protocol.Ref{b.frame.Ref}}
	b.hear(1, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, 2)))
	fetched := func(lister int) (calls int) {
		run := madeUp(lister)
		for run.Listers.Add(lister); calls < 10_000 && b.listing.affordable(run); {
			calls += run.Calls()
		}
		return calls
	}
	if spammer, other := fetched(1), fetched(2); spammer > spamFetches.Burst+pool.MaxRun || other < 10_000 {
		t.Errorf("%d calls are fetched for it, and %d for another", spammer, other)
	}
	if b.hear(1, pool.Bodies, pool.Draft(b.frame)); !slices.Equal(b.listed(), []protocol.Ref{b.frame.Ref}) {
		t.Error("what it forwards for a holder is not relayed")
	}
}

func TestALaneIsNotBlamedForWhatAnHonestOneCouldList(t *testing.T) {
	b := newBench(t).ready()
	b.Passes = &covering{excuses: true}
	b.hear(1, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, 2)))
	run := madeUp(1)
	run.Listers.Add(1)
	for calls := 0; calls < 10*spamFetches.Burst; calls += run.Calls() {
		if !b.listing.affordable(run) {
			t.Fatalf("only %d calls are fetched for it", calls)
		}
	}
	if len(b.listed()) > 0 {
		t.Error("what nothing covers is relayed")
	}
}

func TestARunIsChargedOnceToWhatAnHonestLaneCouldList(t *testing.T) {
	b, passes := newBench(t).ready(), &covering{excuses: true}
	b.Passes = passes
	b.hear(1, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, 2)))
	b.pass(relayTries * relayRetry)
	if len(passes.asked) < 2 || passes.excused != 1 {
		t.Errorf("it was tried %d times, and charged %d times", len(passes.asked), passes.excused)
	}
}
