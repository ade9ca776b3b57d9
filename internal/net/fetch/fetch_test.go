package fetch

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/standing"
	"tidewater/internal/set"
)

const ms = time.Millisecond

// world is operator 0 of 21, whose peer i is 10i ms away.
type world struct {
	*Fetcher[int]
	now time.Duration
}

func newWorld() *world {
	return &world{Fetcher: New[int](Config{Operators: 21, Grade: standing.New(21).Grade, RoundTrip: func(peer int) time.Duration { return time.Duration(peer) * 10 * ms }})}
}

// next moves time on to the next requests, and returns their peers, one for each name.
func (w *world) next() (peers []int) {
	for limit := w.now + 2*Patience; peers == nil && w.now < limit; w.now += ms {
		for peer, names := range w.Tick(w.now, 0, func(int) bool { return true }) {
			for range names {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}

func (w *world) expect(t *testing.T, by time.Duration, peers ...int) {
	t.Helper()
	if got := w.next(); !slices.Equal(got, peers) || w.now > by {
		t.Fatalf("asked %v at %v, and not %v by %v", got, w.now, peers, by)
	}
}

func TestTheTwoNearestHoldersAreAskedAndThenFPlusOne(t *testing.T) {
	w := newWorld()
	w.Want(0, 1, 1, 9, set.Of(2, 3, 4, 5, 6, 7, 8, 9, 20))
	w.expect(t, ms, 2, 3)
	w.expect(t, 50*ms, 4, 5, 6, 7, 8, 9)
	if !w.Asked(1, 8) || w.Asked(1, 20) || w.AskedBefore(1, 10*ms) != set.Of(2, 3) {
		t.Fatal("the requests are not remembered")
	}
	if w.Answered(w.now, 1, 20, true); w.Len() != 1 {
		t.Fatal("an answer that nobody asked for counted")
	}
	if w.Answered(w.now, 1, 8, false); w.Asked(1, 8) || w.Len() != 1 {
		t.Fatal("a useless answer ended the want, or may be repeated")
	}
	if w.Answered(w.now, 1, 7, true); w.Len() != 0 || w.next() != nil {
		t.Fatal("a want outlived its answer")
	}
}

func TestAHolderThatWouldAnswerSoonerIsAskedAtOnce(t *testing.T) {
	w := newWorld()
	w.Want(0, 1, 1, 20, set.Of(18, 19))
	w.expect(t, ms, 18, 19)
	w.Want(w.now, 1, 1, 20, set.Of(20))
	w.Want(w.now, 1, 1, 1, set.Of(1))
	w.expect(t, 2*ms, 1)
}

func TestANearLiarLosesItsPlaceAndRegainsIt(t *testing.T) {
	w := newWorld()
	w.Want(0, 1, 1, 1, set.Of(1))
	for w.now < 400*ms {
		w.next()
	}
	w.Answered(w.now, 1, 1, true)
	w.Want(w.now, 2, 1, 1, set.Of(1, 10, 11))
	w.expect(t, w.now+ms, 10, 11)
	w.Answered(w.now, 2, 10, true)
	w.next()
	w.next()
	w.Want(w.now, 3, 1, 1, set.Of(1, 10, 11))
	w.expect(t, w.now+ms, 1, 10)
}

func TestAWantWithNoKnownHolderTriesEveryPeerAndEnds(t *testing.T) {
	w := newWorld()
	w.Want(0, 1, 1, 0, set.Set{})
	var asked set.Set
	for peers := w.next(); peers != nil; peers = w.next() {
		asked = asked.Or(set.Of(peers...))
	}
	if asked.Len() != 20 || asked.Has(0) || w.Len() != 0 || w.Delay(5) != 50*ms {
		t.Fatalf("asked %d peers; %d wants are left; a peer that claimed nothing is expected in %v", asked.Len(), w.Len(), w.Delay(5))
	}
}

func TestAFloodIsBoundedAndLeavesOthersTheirHedges(t *testing.T) {
	w, liars := newWorld(), set.Of(1, 2, 3, 4, 5)
	for name := range MaxWants + 1 {
		if w.Want(0, name, 1, 1, liars) != (name < MaxWants) {
			t.Fatalf("want %d was wrongly taken or refused", name)
		}
	}
	w.next()
	if requests := len(w.next()); requests > MaxWants+5*(hedging.Burst+1) {
		t.Fatalf("%d wants were hedged with %d requests", MaxWants, requests)
	}
	w.late = make([]time.Duration, 21)
	w.Want(w.now, -1, 1, 20, liars.Or(set.Of(20)))
	for end := w.now + 60*ms; w.now < end && !w.Asked(-1, 20); {
		w.next()
	}
	if !w.Asked(-1, 20) {
		t.Fatal("the one honest holder was not asked in the second round")
	}
}

func TestWhatCameByItselfIsNotAskedFor(t *testing.T) {
	w := newWorld()
	w.Want(0, 1, 1, 3, set.Of(3))
	if asks := w.Tick(0, 0, func(int) bool { return false }); len(slices.Concat(asks...)) != 0 || w.Len() != 0 {
		t.Fatalf("asked for %v", asks)
	}
}

func TestAPeerInBadStandingIsAskedLastHoweverNearItIs(t *testing.T) {
	w, table := newWorld(), standing.New(21)
	w.Grade = table.Grade
	table.Charge(1, standing.Lied)
	if peers := w.Nearest(); peers[0] != 2 || peers[19] != 1 {
		t.Errorf("the peers are asked in the order %v", peers)
	}
}

// Answers come in the order of the requests, and an operator that is catching up relays them as they come.
func TestWantsThatAreDueTogetherAreAskedForInTheirOrder(t *testing.T) {
	w := newWorld()
	var names []int
	for name := range 12 {
		w.Want(0, name, 1, 2, set.Of(2))
		names = append(names, name)
	}
	if asked := w.Tick(0, 0, func(int) bool { return true })[2]; !slices.Equal(asked, names) {
		t.Errorf("asked for %v", asked)
	}
}

func (w *world) Asked(name, peer int) bool {
	return slices.ContainsFunc(w.wants[name].requests, func(q request) bool { return q.peer == peer && !q.answered })
}

func TestLateAnswersDoNotMakeAWantOutwaitItsHoldersMemory(t *testing.T) {
	w := newWorld()
	for name := range 64 {
		w.Want(0, name, 1, 1, set.Of(1))
	}
	w.next()
	for name := range 64 {
		w.Answered(10*time.Second, name, 1, true)
	}
	if delay := w.Delay(1); delay > Remembered {
		t.Errorf("it would wait %v for an answer", delay)
	}
}

// A liar makes itself seem near or slow, and names a run at any time before an honest holder does.
func TestASilentHolderDoesNotDelayAnother(t *testing.T) {
	const honest = 5
	for _, c := range []struct {
		liar  int
		late  time.Duration
		spent bool // it has used up the budgets
	}{{1, 0, false}, {9, Remembered, false}, {1, 0, true}, {9, Remembered, true}} {
		for at := time.Duration(0); at < 1500*ms; at += 10 * ms {
			w, limit := newWorld(), at
			if w.late[c.liar] = c.late; c.spent {
				w.pairs.Take(pairing, 0, 2*pairing.Burst)
				w.pairs.Take(pairing, 0, 1)
				limit = overdueAt(at, w.RoundTrip(honest)) + ms
			}
			w.Want(0, 1, 1, c.liar, set.Of(c.liar))
			for ; !w.Asked(1, honest); w.now += ms {
				if c.spent {
					w.hedges[honest].Fine(hedging, w.now, hedging.Burst)
				}
				if w.now == at {
					w.Want(w.now, 1, 1, honest, set.Of(honest))
				}
				if w.Tick(w.now, 0, func(int) bool { return true }); w.now > limit {
					t.Fatalf("%+v: a holder that is known from %v on is not asked at %v", c, at, limit)
				}
			}
		}
	}
}

// A liar lists a body and withholds it, so that every peer is asked in vain. Then it hands the body to one of them.
func TestAPeerIsNotTakenForSlowOrTriedBecauseItWasAskedTooEarly(t *testing.T) {
	const honest = 5
	for _, saysSo := range []bool{false, true} {
		w := newWorld()
		for w.now < 1500*ms {
			w.Want(w.now, 1, 1, 0, set.Set{})
			w.next()
		}
		if saysSo {
			w.Want(w.now, 1, 1, honest, set.Of(honest))
			w.expect(t, w.now+ms, honest)
		}
		if !w.Answered(w.now+40*ms, 1, honest, true) || w.Delay(honest) != w.RoundTrip(honest) {
			t.Errorf("a prompt peer is expected to take %v", w.Delay(honest))
		}
	}
}

func TestAWantIsNotHedgedWhileItsAnswerMayBeUnread(t *testing.T) {
	w, unread := newWorld(), 700*ms
	w.Want(0, 1, 1, 9, set.Of(2, 3, 4))
	var askedAt []time.Duration
	for ; w.now < unread+100*ms; w.now += ms {
		if asks := w.Tick(w.now, unread, func(int) bool { return true }); len(slices.Concat(asks...)) > 0 {
			askedAt = append(askedAt, w.now)
		}
	}
	if len(askedAt) != 2 || askedAt[0] != 0 || askedAt[1] < unread {
		t.Errorf("it asked at %v", askedAt)
	}
}
