package door_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/doortest"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// drain reads until the node has handled all that was sent, or has closed the stream.
func (s *session) drain() {
	s.write([]byte{0})
	for {
		frame, err := s.read(s.Context())
		if _, last := frame.(*protocol.Error); last || err != nil {
			return
		}
	}
}

// What is not admitted is not charged to the account that it names.
func TestGoodTransactionsBuyNoForgeries(t *testing.T) {
	network := doortest.Start(t, nil)
	good, victim := network.Sign(1, 0), network.Sign(0, 0)
	for round := range 8 {
		s, forged := connect(t, network), slices.Clone(victim)
		s.send(&protocol.Submit{Txs: slices.Repeat([]protocol.Tx{good}, 512)})
		binary.BigEndian.PutUint64(forged[42:], uint64(round+1))
		s.send(&protocol.Submit{Txs: []protocol.Tx{forged}})
		s.drain()
	}
	if got := len(network.Pending()); got != 8*512 {
		t.Errorf("%d were admitted, of which %d are well signed", got, 8*512)
	}
}

// signAgain returns count further signatures on a transaction of the account with the zero seed.
func signAgain(t *testing.T, network *sequencer, tx protocol.Tx, count int) (txs []protocol.Tx) {
	name, id, message := network.Genesis.Network(), network.ID(tx), make([]byte, 16)
	copy(message, "tidewater1:tx")
	message = slices.Concat(message, name[:], id[:])
	key, random := ed25519.NewKeyFromSeed(make([]byte, 32)), rand.NewChaCha8([32]byte{})
	for range count {
		signature, err := key.Sign(random, message, &ed25519.Options{AddedRandomness: true})
		if err != nil {
			t.Fatal(err)
		}
		txs = append(txs, slices.Concat(tx[:len(tx)-len(signature)], signature))
	}
	return txs
}

func TestFurtherSignaturesOnOneIDCountAgainstTheAccount(t *testing.T) {
	r := newRig(t, nil)
	w, admitted, began := r.dial(1), 0, r.now
	txs := signAgain(t, r.sequencer, r.Sign(0, 0), 2*admit.AccountLimit)
	for frames := range slices.Chunk(txs, 2000) { // each batch takes time, in which the account earns more
		w.submit(frames[:1000]...)
		w.submit(frames[1000:]...)
		r.run()
		admitted += len(slices.DeleteFunc(r.admitted(), func(admitted bool) bool { return !admitted }))
	}
	if admitted < admit.AccountLimit/2 || admitted > admit.AccountLimit*3/2 {
		t.Errorf("%d of %d were admitted in %v", admitted, len(txs), r.now-began)
	}
}

func TestARetryIsNotVerifiedAgainUnlessItsSignatureDiffers(t *testing.T) {
	r := newRig(t, nil)
	w, tx := r.dial(1), r.Sign(1, 8)
	w.submit(tx)
	r.run()
	w.submit(tx)
	if r.door.Verifies(r.next()) {
		t.Error("the same bytes were verified again")
	}
	w.submit(flipped(tx, -10))
	if !r.door.Spoilt(r.next()) {
		t.Error("a forgery of a good ID passed")
	}
}

func TestAStreamPaysForTheLargePayloadsThatItsAccountMayNotSend(t *testing.T) {
	r := newRig(t, nil)
	w, sent := r.dial(1), 0
	for ; !w.paused; sent += 100 {
		if sent > 7000 {
			t.Fatal("28 MB are read in an instant, though the account's limit is 5 MB a second")
		}
		var frame []protocol.Tx
		for i := range 100 {
			frame = append(frame, r.Sign(251*uint64(sent+i), 4096))
		}
		w.submit(frame...)
		r.run()
		r.take()
	}
	if r.wait(time.Second); w.paused || sent < 5000 {
		t.Errorf("it was paused after %d, and still is: %v", sent, w.paused)
	}
}

func TestAStreamPaysForItsPings(t *testing.T) {
	w := newRig(t, nil).dial(1)
	first := min(300_000, 100_000*tune.Cores()) // more would put a small door in debt
	for _, pings := range []int{first, 600_000 - first} {
		if w.paused {
			t.Fatal("it is paused too soon")
		}
		w.Wasted(pings)
	}
	if !w.paused {
		t.Error("it is still read")
	}
}

func TestConnectingAgainDoesNotClearAnAddressesDebt(t *testing.T) {
	r := newRig(t, nil)
	for range 1 + tune.Cores() {
		r.dial(1).Wasted(200_000)
	}
	again, neighbour, elsewhere := r.dial(1), r.dial(1), r.dial(2)
	neighbour.probe()
	if !again.Wasted(1000) || neighbour.paused || elsewhere.Wasted(1000) {
		t.Errorf("paused: the flood %t, a trader at its address %t, another address %t", again.paused, neighbour.paused, elsewhere.paused)
	}
}
