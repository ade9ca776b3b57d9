package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// lapse is a bench whose clock has passed the expiry of one transaction, and not that of two more.
type lapse struct {
	*bench
	old, second, third pool.Item
}

func newLapse(t *testing.T) lapse {
	b := newBench(t).ready()
	body, err := protocol.SignTx(b.Genesis.Network(), protocol.KeyFromSeed([32]byte{99}), 1, protocol.Millisecond, nil)
	must(t, err)
	b.now.Clock = 10 * protocol.Millisecond
	return lapse{b, pool.TxItem(b.Genesis.Network(), body), signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)}
}

func (l lapse) wantListed(when string, items ...pool.Item) {
	l.t.Helper()
	l.pass(relayRetry)
	if got := l.listed(); !slices.EqualFunc(got, items, func(ref protocol.Ref, item pool.Item) bool { return ref == item.Ref }) {
		l.t.Errorf("%s, the lane lists %v", when, got)
	}
}

func (l lapse) passExpiry() { l.execution.chain.result.Time = l.old.ID.Expiry() + 1 }

// f of the 2f listers may be liars, and the rest out of the cut.
func TestBeforeTheCrossoverAnExpiredCallIsRelayedOnlyOnceItCannotDie(t *testing.T) {
	for _, fate := range []string{"pending", "listed by 2f+1", "dead"} {
		l := newLapse(t)
		for lister := 1; lister <= 2*l.Genesis.F(); lister++ {
			l.hear(lister, pool.Bodies, pool.Draft(l.old), pool.Draft(l.second))
		}
		l.wantListed("at first", l.second)
		want := []pool.Item{l.old}
		switch fate {
		case "pending":
			l.execution.pin(new(pool.Pins), []*pool.Tx{l.pool.Known(l.old.Ref)})
		case "listed by 2f+1":
			l.hear(2*l.Genesis.F()+1, pool.Bodies, pool.Draft(l.old), pool.Draft(l.second))
		case "dead":
			l.passExpiry()
			want = nil
		}
		l.wantListed("once it is "+fate, want...)
	}
}

// The stranger's expired call comes before the bystander's, in its frame too, and beside a forgery in its name.
func TestAnExpiredCallDelaysNoOtherAccount(t *testing.T) {
	l := newLapse(t)
	body, err := protocol.SignTx(l.Genesis.Network(), protocol.KeyFromSeed([32]byte{98}), 1, protocol.Millisecond, nil)
	must(t, err)
	stranger, forged := pool.TxItem(l.Genesis.Network(), body), slices.Clone(protocol.Tx(l.old.Body))
	forged[len(forged)-32]++
	l.hear(1, pool.Bodies, pool.Draft(stranger, l.second), pool.Draft(l.third))
	l.hear(2, pool.Bodies, pool.Draft(pool.TxItem(l.Genesis.Network(), forged)))
	l.hear(1, pool.Bodies, pool.Draft(l.frame))
	l.wantListed("at first", l.second, l.third, l.frame)
	l.execution.pin(new(pool.Pins), []*pool.Tx{l.pool.Known(stranger.Ref)})
	l.wantListed("once it is pending", stranger)
}

func TestADeadCallIsNotListedWithTheRestOfItsFrame(t *testing.T) {
	for _, ignored := range []bool{false, true} {
		l := newLapse(t)
		l.hear(1, pool.Bodies, pool.Draft(l.old, l.second, l.third), pool.Draft(l.frame))
		l.passExpiry()
		l.pool.Known(l.old.Ref).Done = ignored
		l.wantListed("once it is dead", l.second, l.third, l.frame)
	}
}

// The lane has gone past the time of reading, so the first call would get a stamp after its expiry.
func TestWhatCannotBeStampedByItsExpiryIsRefused(t *testing.T) {
	for _, crossover := range []ledger.Crossover{0, 1} {
		for ahead, want := range map[protocol.Stamp]int{-1: 0, 0: 1} {
			l, client := newLapse(t), new(poster)
			l.execution.chain.crossover = crossover
			l.listing.own.writer.Seal(l.old.ID.Expiry()+ahead, make([]uint64, l.Genesis.N()))
			items := []pool.Item{l.old, l.second}
			l.read(Frame{Items: items, Client: client})
			if l.wantListed("past the expiry", items[want:]...); len(client.refusals) != want {
				t.Errorf("with the lane %d past its expiry, the refusals are %v", ahead, client.refusals)
			}
		}
	}
}

func TestFromTheCrossoverAnExpiredCallIsRelayedAtOnceUntilTheHorizonPassesIt(t *testing.T) {
	for past, dead := range map[protocol.Stamp]int{0: 0, 1: 1} {
		l := newLapse(t)
		l.passExpiry()
		l.execution.chain.crossover, l.execution.chain.horizon = ledger.Crossover(l.old.ID.Expiry()), l.old.ID.Expiry()+past
		l.hear(1, pool.Bodies, pool.Draft(l.old), pool.Draft(l.second))
		l.wantListed("on one lane's word", []pool.Item{l.old, l.second}[dead:]...)
	}
}

func TestWhatLingersBelowTheCrossoverIsRelayedThoughTheHorizonHasPassedIt(t *testing.T) {
	l := newLapse(t)
	l.hear(1, pool.Bodies, pool.Draft(l.old))
	l.passExpiry()
	l.execution.chain.crossover, l.execution.chain.horizon = ledger.Crossover(l.old.ID.Expiry()+1), l.old.ID.Expiry()+1
	l.execution.pin(new(pool.Pins), []*pool.Tx{l.pool.Known(l.old.Ref)})
	l.wantListed("once it is pending", l.old)
}
