package executor

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

func spendFor(x *Executor, key protocol.PublicKey, nonce uint64) error {
	return x.spend(&Call{Key: key, Owner: key, signer: x.nonces.signers.Find(&key)}, nonce)
}

// withKeys returns an executor with room for some keys, of which some are taken.
func withKeys(room, taken int) *Executor {
	x := New(Config{Keys: room})
	x.state.Time = today
	for i := range taken {
		must(0, spendFor(x, keyOf(i), 1))
	}
	return x
}

func TestSpentNoncesAreBoundedAndNeverFreed(t *testing.T) {
	x, maker := withKeys(firstKeys, 0), protocol.PublicKey{9}
	n := &x.nonces
	random, taken := rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	for i := range uint64(20 * nonceWindow) {
		// The first nonce is new and within the window. The second may be anything.
		fresh, stray := 2*(i^15), 2*random.Uint64N(i+1)+1
		for _, nonce := range []uint64{fresh, stray, fresh} {
			err := spendFor(x, maker, nonce)
			if err == nil && taken[nonce] || err != nil && nonce == fresh && !taken[nonce] {
				t.Fatalf("nonce %d, taken %v: %v", nonce, taken[nonce], err)
			}
			taken[nonce] = taken[nonce] || err == nil
		}
	}
	for i := range firstKeys {
		if err := spendFor(x, keyOf(i), 1); (err == nil) != (i < firstKeys-1) {
			t.Fatalf("account %d: %v", i, err)
		}
	}
	if kept := n.signers.Value(1).Count; n.signers.Len() != firstKeys || kept != nonceWindow || spendFor(x, maker, 1<<20) != nil {
		t.Errorf("%d accounts, of which the maker has %d nonces", n.signers.Len(), kept)
	}
}

func TestALaterKeySpendsNoNonceTwice(t *testing.T) {
	x := withKeys(2*firstKeys, firstKeys)
	for seed := range 20 {
		key, random, taken := keyOf(firstKeys+seed), rand.New(rand.NewPCG(uint64(seed), 1)), []uint64{}
		for i := range 1500 {
			x.state.Time += protocol.Stamp(random.Int64N(int64(protocol.Second) << (i / 300) / 4)) // from bursts to a call in seconds
			nonce := nonceAt(x.state.Time) + uint64(i)
			if i < 10*seed {
				nonce = uint64(i)
			}
			must(0, spendFor(x, key, nonce))
			taken = append(taken, nonce)
			for _, again := range []uint64{taken[random.IntN(len(taken))], taken[max(i-random.IntN(nonceWindow), 0)]} {
				if spendFor(x, key, again) == nil {
					t.Fatalf("seed %d: nonce %d was spent twice", seed, again)
				}
			}
		}
	}
}

func TestAGuestKeepsFewNonces(t *testing.T) {
	x := withKeys(firstKeys, firstKeys)
	for range 2 * nonceWindow {
		x.state.Time += freshTime
		must(0, spendFor(x, desk, nonceAt(x.state.Time)))
	}
	if kept := x.nonces.signers.Value(x.nonces.signers.Find(&desk)).Count; kept > fewNonces {
		t.Errorf("a guest that makes a call a minute keeps %d nonces", kept)
	}
}

func TestALaterKeysOldNoncesAreTakenInTheirOrder(t *testing.T) {
	x := withKeys(2*firstKeys, firstKeys)
	for nonce := range uint64(2 * nonceWindow) {
		if err := spendFor(x, desk, nonceAt(today-60*freshTime)+nonce); err != nil {
			t.Fatalf("nonce %d: %v", nonce, err)
		}
	}
}

func TestNoMixOfNoncesIsSpentTwiceOrLosesARisingOne(t *testing.T) {
	x := withKeys(2*firstKeys, firstKeys-10)
	for seed := range 60 {
		random, taken := rand.New(rand.NewPCG(uint64(seed), 2)), map[uint64]bool{}
		var all []uint64
		counter, key, counts := uint64(0), keyOf(firstKeys+seed), 0
		for i := range 1200 {
			if i%200 == 0 {
				counts = []int{0, 0, 5, 10}[random.IntN(4)]
			}
			x.state.Time += protocol.Stamp(random.Int64N(freshTime.Duration().Milliseconds()>>(seed%12))) * protocol.Millisecond
			rising := nonceAt(x.state.Time) + uint64(i)
			if random.IntN(10) < counts {
				counter++
				rising = counter
			}
			if err := spendFor(x, key, rising); err != nil {
				t.Fatalf("seed %d: call %d: %v", seed, i, err)
			}
			all, taken[rising] = append(all, rising), true
			again := all[max(i-random.IntN(1+i)>>random.IntN(8), 0)]
			if isDefault(again) && random.IntN(8) == 0 {
				again ^= 1 << 21 // an old one that may be unspent
			}
			if spendFor(x, key, again) == nil {
				if taken[again] {
					t.Fatalf("seed %d: nonce %d was spent twice", seed, again)
				}
				all[len(all)-1], taken[again] = again, true
			}
		}
	}
}

func TestEarlyCancelsAreBoundedAndLapse(t *testing.T) {
	now := today
	e := newEarlyCancels(new(flat.Store), &now)
	for nonce := range uint64(2 * maxEarly) {
		e.add(Name{Owner: desk, Nonce: nonce})
	}
	if e.names.Len() != maxEarly {
		t.Errorf("it keeps %d early cancels", e.names.Len())
	}
	for i := range maxAllEarly {
		e.add(Name{Owner: keyOf(i)})
	}
	renewed := Name{Owner: desk, Nonce: maxEarly}
	for _, want := range []int{maxAllEarly, 1, 0} {
		if e.forget(); e.names.Len() != want || e.stops(renewed) != (want > 0) || (e.owners.Len() == 0) != (want == 0) {
			t.Errorf("it keeps %d early cancels of %d owners, not %d", e.names.Len(), e.owners.Len(), want)
		}
		if now += freshTime / 2; want > 1 {
			e.add(renewed)
		}
		now += freshTime/2 + 1
	}
}

func TestOrdersHaveLimits(t *testing.T) {
	x := New(Config{Dir: t.TempDir(), Venue: testVenue})
	orders := NewOrders(x, OrdersConfig[struct{}]{Limit: 1001})
	add := func(owner protocol.PublicKey, key int) error {
		_, err := orders.Import(Name{owner, keyOf(key), 1}, 0, struct{}{})
		return err
	}
	for key := range 1000 {
		must(0, add(desk, key))
	}
	if twin, last, full := add(desk, 1000), add(keyOf(1), 1), add(keyOf(2), 2); !errors.Is(twin, ErrNonceInUse) || last != nil || !errors.Is(full, ErrFull) {
		t.Errorf("got %v, %v and %v", twin, last, full)
	}
	for order := range orders.Resting() {
		orders.Close(order)
		orders.Close(order)
	}
	if orders.Len() > 0 || orders.accounts.Len() > 0 {
		t.Errorf("%d orders and %d accounts are left", orders.Len(), orders.accounts.Len())
	}
}

// An outage has kept some calls out. Their replacements come after the key's new calls, and keep their nonces.
func TestALaterKeysOldNonceIsTakenThoughFreshOnesOvertakeIt(t *testing.T) {
	x := withKeys(2*firstKeys, firstKeys)
	sizes := []uint64{0, 1, 2, fewNonces, someNonces + 1, 2 * nonceWindow}
	for i, before := range sizes {
		for j, passing := range []uint64{1, fewNonces, someNonces + 1, nonceWindow - 10} {
			key, old := keyOf(firstKeys+10*i+j), nonceAt(x.state.Time)
			for nonce := range before {
				must(0, spendFor(x, key, old+nonce))
			}
			x.state.Time += 2 * freshTime
			for nonce := range passing {
				must(0, spendFor(x, key, nonceAt(x.state.Time)+nonce))
			}
			if err := spendFor(x, key, old+before); err != nil {
				t.Errorf("after %d calls, one that %d have passed gives %v", before, passing, err)
			}
			for nonce := range before + 1 {
				if spendFor(x, key, old+nonce) == nil {
					t.Fatalf("after %d calls and %d more, nonce %d was spent twice", before, passing, nonce)
				}
			}
		}
	}
}

func TestANonceThatTheOldRulesForgotStaysSpent(t *testing.T) {
	x := withKeys(2*firstKeys, firstKeys)
	x.oldRules = &oldRules{Until: 1}
	for i := range uint64(2 * fewNonces) {
		if i == fewNonces {
			x.state.Time += 2 * freshTime
		}
		must(0, spendFor(x, desk, nonceAt(x.state.Time)+i))
	}
	if x.state.Next, x.cause.position = 1, 1; spendFor(x, desk, nonceAt(today)+2) == nil || !x.NewRules() || spendFor(x, desk, nonceAt(today)+2) == nil {
		t.Error("it was spent twice")
	}
}

func TestANonceThatTheOldRulesForgotForARefusedCounterStaysSpent(t *testing.T) {
	x := withKeys(2*firstKeys, firstKeys)
	x.oldRules = &oldRules{Until: 1}
	for i := range uint64(nonceWindow) {
		must(0, spendFor(x, desk, nonceAt(today)+i))
	}
	if x.state.Time += 2 * freshTime; spendFor(x, desk, 1) == nil {
		t.Fatal("the old rules take a counter below a full window")
	}
	if x.state.Next, x.cause.position = 1, 1; spendFor(x, desk, nonceAt(today)+2) == nil || !x.NewRules() || spendFor(x, desk, nonceAt(today)+3) == nil {
		t.Error("it was spent twice")
	}
}

// A key that the old rules have had gains this for the nonces that were not stale under them.
func TestALaterKeysOldNonceIsTakenThoughOldOnesOvertakeIt(t *testing.T) {
	for _, old := range []*oldRules{nil, {Until: 1}} {
		x := withKeys(2*firstKeys, firstKeys)
		x.oldRules = old
		for seed := range 40 {
			must(0, spendFor(x, keyOf(firstKeys+seed), nonceAt(today)))
		}
		x.state.Next, x.cause.position = 1, 1
		x.NewRules()
		for seed := range 40 {
			key, random := keyOf(firstKeys+seed), rand.New(rand.NewPCG(uint64(seed), 3))
			var spent, late []uint64
			for i := range uint64(3 * nonceWindow) {
				x.state.Time += protocol.Stamp(random.Int64N(int64(4*freshTime) >> (seed % 8)))
				if late = append(late, nonceAt(x.state.Time)+i); random.IntN(10) > 0 {
					spent, late = append(spent, late[len(late)-1]), late[:len(late)-1]
					must(0, spendFor(x, key, spent[len(spent)-1]))
				}
				for len(late) > 0 && (random.IntN(20) == 0 || len(spent) >= nonceWindow-1 && spent[len(spent)-nonceWindow+1] > late[0]) {
					if err := spendFor(x, key, late[0]); err != nil {
						t.Fatalf("seed %d, call %d: %v", seed, i, err)
					}
					spent, late = append(spent, late[0]), late[1:]
					slices.Sort(spent)
				}
				if len(spent) > 0 && spendFor(x, key, spent[random.IntN(len(spent))]) == nil {
					t.Fatalf("seed %d, call %d: a nonce was spent twice", seed, i)
				}
			}
		}
	}
}
