package executor

import (
	"errors"
	"math/rand/v2"
	"testing"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

func spendFor(n *nonces, key protocol.PublicKey, nonce uint64) error {
	return n.spend(&Call{Key: key, Owner: key, signer: n.signers.Find(&key)}, nonce)
}

func TestSpentNoncesAreBoundedAndNeverFreed(t *testing.T) {
	now, maker := today, protocol.PublicKey{9}
	n := newNonces(new(flat.Store), firstKeys, &now)
	random, taken := rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	for i := range uint64(20 * nonceWindow) {
		// The first nonce is new and within the window. The second may be anything.
		fresh, stray := 2*(i^15), 2*random.Uint64N(i+1)+1
		for _, nonce := range []uint64{fresh, stray, fresh} {
			err := spendFor(&n, maker, nonce)
			if err == nil && taken[nonce] || err != nil && nonce == fresh && !taken[nonce] {
				t.Fatalf("nonce %d, taken %v: %v", nonce, taken[nonce], err)
			}
			taken[nonce] = taken[nonce] || err == nil
		}
	}
	for i := range firstKeys {
		if err := spendFor(&n, keyOf(i), 1); (err == nil) != (i < firstKeys-1) {
			t.Fatalf("account %d: %v", i, err)
		}
	}
	if kept := n.signers.Value(1).Count; n.signers.Len() != firstKeys || kept != nonceWindow || spendFor(&n, maker, 1<<20) != nil {
		t.Errorf("%d accounts, of which the maker has %d nonces", n.signers.Len(), kept)
	}
}

func TestALaterKeyKeepsFewNoncesAndSpendsNoneTwice(t *testing.T) {
	now := today
	n := newNonces(new(flat.Store), 2*firstKeys, &now)
	for i := range firstKeys {
		must(0, spendFor(&n, keyOf(i), 1))
	}
	old := nonceAt(now - 2*freshTime)
	if spendFor(&n, keyOf(0), old) != nil || !errors.Is(spendFor(&n, keyOf(firstKeys), old), ErrStaleNonce) {
		t.Error("only a first key may use an old default nonce")
	}
	for seed := range 20 {
		key, random, taken := keyOf(firstKeys+seed), rand.New(rand.NewPCG(uint64(seed), 1)), []uint64{}
		for i := range 1500 {
			now += protocol.Stamp(random.Int64N(int64(protocol.Second) << (i / 300) / 4)) // from bursts to a call in seconds
			nonce := nonceAt(now) + uint64(i)
			if i < 10*seed {
				nonce = uint64(i)
			}
			must(0, spendFor(&n, key, nonce))
			taken = append(taken, nonce)
			for _, again := range []uint64{taken[random.IntN(len(taken))], taken[max(i-random.IntN(nonceWindow), 0)]} {
				if spendFor(&n, key, again) == nil {
					t.Fatalf("seed %d: nonce %d was spent twice", seed, again)
				}
			}
		}
		for range nonceWindow {
			now += freshTime
			must(0, spendFor(&n, key, nonceAt(now)))
		}
	}
	if n.many.Len()+n.some.Len() > 0 {
		t.Errorf("keys that make a call a minute take %d large places and %d small ones", n.many.Len(), n.some.Len())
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
