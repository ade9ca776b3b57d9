package door_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// shedder is a rig whose level a test sets.
type shedder struct {
	*rig
	level admit.Level
	nonce uint64
}

var (
	calm = admit.Level{Usual: 1, Share: math.Inf(1)}
	// These keep usual rates, and admit a fifth or a half of what else light connections send.
	flooded = admit.Level{Usual: 1, Share: advice.LightRate / 5.0}
	halved  = admit.Level{Usual: 1, Share: advice.LightRate / 2}
)

func newShedder(t testing.TB, level admit.Level) *shedder {
	s := &shedder{level: level}
	s.rig = newRig(t, func(_ *door.Config, c *desk.Config) {
		c.Admission = admit.Config{Seed: 1, Level: func() admit.Level { return s.level }}
	})
	s.pass(time.Second)
	return s
}

// pass lets time go by, with the desk's ticks and the door's.
func (s *shedder) pass(span time.Duration) {
	for range span / admit.Interval {
		s.wait(admit.Interval)
		s.take()
	}
}

func keyOf(account uint64) *protocol.PrivateKey {
	seed := [32]byte{31: 1}
	binary.BigEndian.PutUint64(seed[:], account)
	return protocol.KeyFromSeed(seed)
}

// sign makes a bundle of one account, or of a fresh key if that is zero.
func (s *shedder) sign(account uint64, calls int, after protocol.Bundle) protocol.Bundle {
	s.nonce++
	if account == 0 {
		account = 1<<32 + s.nonce
	}
	unsigned := slices.Repeat([]protocol.UnsignedCall{{Key: keyOf(account), Nonce: s.nonce}}, calls)
	b, err := protocol.SignBundle(s.Genesis.Network(), advice.Expiry(s.clock()+2*protocol.Second, false), idOf(after), unsigned)
	if err != nil {
		s.Fatal(err)
	}
	return b
}

func (s *shedder) chain(account uint64, count, calls int, after protocol.Bundle) (bundles []protocol.Bundle) {
	for range count {
		after = s.sign(account, calls, after)
		bundles = append(bundles, after)
	}
	return bundles
}

// maker returns a stream on which account 1 has earned a usual rate of ten bundles of ten calls in each Interval, and its last bundle.
func (s *shedder) maker() (*wire, protocol.Bundle) {
	w, last := s.dial(1), s.sign(1, 10, nil)
	for range 3 * time.Second / admit.Interval {
		bundles := s.chain(1, 10, 10, last)
		w.send(bundles...)
		s.expectTaken(bundles...)
		var units []protocol.Unit
		for _, b := range bundles {
			units, last = append(units, protocol.Unit(b)), b
		}
		s.SealUnits(units...)
		s.pass(admit.Interval)
	}
	return w, last
}

func TestAChainAtItsUsualRateNeverWaitsInAFlood(t *testing.T) {
	s := newShedder(t, calm)
	w, last := s.maker()
	s.level = flooded
	for range 40 {
		bundles := s.chain(1, 10, 10, last)
		last = bundles[len(bundles)-1]
		w.send(bundles...)
		s.expectTaken(bundles...)
		s.pass(admit.Interval)
	}
}

// The others admit all.
func TestTrapOneRefusalDoesNotLeaveAChainToBeFetchedForEver(t *testing.T) {
	s := newShedder(t, calm)
	w, last := s.maker()
	bundles := []protocol.Bundle{s.sign(1, 1, last)}
	s.behind = "for a moment"
	w.send(bundles[0])
	s.behind, s.level = "", flooded
	for number := 1; number < 100; number++ {
		bundles = append(bundles, s.sign(1, 1, bundles[number-1]))
		w.send(bundles[number])
		s.pass(admit.Interval)
	}
	admitted, held := s.taken()
	for number, b := range bundles {
		if !slices.Contains(admitted, idOf(b)) && !slices.Contains(held, idOf(b)) {
			t.Fatalf("bundle %d never reached the replica, which must fetch it", number)
		}
	}
}

func TestAnEarlyCopyCostsItsOwnerNothing(t *testing.T) {
	s := newShedder(t, calm)
	w, last := s.maker()
	s.level = flooded
	for range 20 {
		bundles := s.chain(1, 10, 10, last)
		last = bundles[len(bundles)-1]
		early := slices.Clone(bundles)
		slices.Reverse(early)
		s.dial(2).send(early...)
		s.taken()
		w.send(bundles...)
		s.expectTaken(bundles...)
		s.pass(admit.Interval)
	}
}

func TestABundlesCallsCountAgainstItsAccountsLimit(t *testing.T) {
	for _, linked := range []bool{false, true} {
		s := newShedder(t, calm)
		w, after, began := s.dial(1), protocol.Bundle(nil), s.now
		for range 3 * admit.AccountLimit / 1000 {
			b := s.sign(1, 1000, after)
			if w.send(b); linked {
				after = b
			}
			s.take()
		}
		most := int(1.25*admit.AccountLimit*(1+(s.now-began).Seconds())) + 1000
		s.pass(time.Second)
		admitted, _ := s.taken()
		if calls := 1000 * len(admitted); calls < admit.AccountLimit-1000 || calls > most || w.refused(protocol.CodeRateLimited) == 0 {
			t.Errorf("linked %v: %d calls are admitted at once, and %d bundles refused", linked, calls, w.refused(protocol.CodeRateLimited))
		}
	}
}

func TestABundlePastItsAllowanceIsRefusedOnceAndLeavesNothing(t *testing.T) {
	backend, reads := new(counting), 0
	r := newRig(t, func(outer *door.Config, c *desk.Config) {
		halving(outer, c)
		backend.Backend, c.Backend, c.Go = c.Backend, backend, func(func()) { reads++ }
	})
	r.wait(5 * time.Second)
	const lost = 10
	w := r.spent(1)
	backend.asked = 0
	for nonce := range uint64(lost) {
		w.send(altered(r.bundle(1+251*nonce, 50, nil), -1)) // no check would pass it
	}
	r.wait(time.Second)
	if w.refused(protocol.CodeBusy) != lost || backend.asked > 0 || reads > 0 || len(r.drafted) > 0 || w.closed {
		t.Errorf("%d IDs were looked for, the archive was read %d times, and the client heard %v", backend.asked, reads, w.heard)
	}
	tx := r.call(0)
	r.dial(1).submit(tx)
	r.expectAdmitted(tx)
}

// BenchmarkBundleRefusal is BenchmarkRefusal for bundles of eight accounts at most.
func BenchmarkBundleRefusal(b *testing.B) {
	for _, size := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			nonce := uint64(0)
			var keys []*protocol.PrivateKey
			for account := range 250 {
				keys = append(keys, keyOf(uint64(account)))
			}
			timeRefusals(b, size, func(r *rig, _ int) (frames [][]byte) {
				for range 2048 / size {
					calls := make([]protocol.UnsignedCall, size)
					nonce++
					for i := range calls {
						calls[i] = protocol.UnsignedCall{Key: keys[(int(nonce)+i%8)%len(keys)], Nonce: nonce, Payload: make([]byte, 72)}
					}
					bundle, _ := protocol.SignBundle(r.Genesis.Network(), advice.Expiry(r.clock()+10*protocol.Second, false), protocol.ID{}, calls)
					frames = append(frames, (&protocol.SubmitBundle{Receipts: true, Bundle: bundle}).AppendFrame(nil))
				}
				return frames
			})
		})
	}
}

func TestAnExpiredBundleIsNotCheckedInAnOverload(t *testing.T) {
	s := newShedder(t, flooded)
	w, stale := s.dial(1), s.sign(1, 1, s.sign(1, 1, nil))
	s.pass(2100 * time.Millisecond)
	if w.send(altered(stale, -1)); w.refused(protocol.CodeBusy) != 1 || w.closed {
		t.Errorf("the client heard %v", w.heard)
	}
}
