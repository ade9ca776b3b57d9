package gateway

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/client"
	"tidewater/evm/rollup"
	"tidewater/protocol"
)

// withFakeTime runs a test in which waits take no time.
func withFakeTime(t *testing.T, test func(*testing.T, *rig)) {
	outer := newRig(t)
	synctest.Test(t, func(t *testing.T) {
		test(t, (&rig{t: t, sent: make(chan sent, maxBatch), disk: newFrailQueue()}).start(outer.chain))
	})
}

// hashGiven sends one of alice's transactions, which has no outcome by the time that she gets its hash.
func (r *rig) hashGiven(nonce uint64) sent {
	must(0, <-r.call(r.transfer(alice, nonce)))
	return <-r.sent
}

func TestWhatIsLostAfterItsHashWasGivenIsSentAgainInOrder(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		first, second := r.hashGiven(0), r.hashGiven(1)
		for round, then := range []func(){
			func() { time.Sleep(2 * resendEvery) },
			func() { must(r.submit(t.Context(), r.transfer(alice, 2))) },
		} {
			r.Saved(1, []rollup.Outcome{{Hash: second.tx.Hash(), Account: second.account, Skipped: core.ErrNonceTooHigh}})
			first.done([]client.Outcome{{Err: client.ErrNever}})
			synctest.Wait()
			r.wantNonce(alice, 2)
			if then(); len(r.sent) != 2+round {
				t.Fatalf("in round %d, %d were sent", round, len(r.sent))
			}
			for nonce := range uint64(2 + round) {
				if got := (<-r.sent).tx.Nonce(); got != nonce {
					t.Fatalf("nonce %d left in place of %d", got, nonce)
				}
			}
		}
		if time.Sleep(longestGap); len(r.sent) > 0 {
			t.Fatal("what is on its way was sent again")
		}
	})
}

func (r *rig) wantStatus(tx *types.Transaction, want string) {
	r.t.Helper()
	if got := r.ask(fmt.Sprintf("tidewater_getTransactionStatus %q", tx.Hash())); !strings.Contains(got, want) {
		r.t.Fatalf("the status of nonce %d is %s, and not %s", tx.Nonce(), got, want)
	}
}

func TestResendingOutlastsAnOutageButNotAGap(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		first, second := r.hashGiven(0), r.hashGiven(1)
		r.refuseFor(3*longestGap, first, second)
		if len(r.sent) != 2 {
			t.Fatalf("after the outage, %d of 2 were sent", len(r.sent))
		}
		r.Saved(1, []rollup.Outcome{{Hash: first.tx.Hash(), Account: first.account, Skipped: core.ErrInsufficientFunds},
			{Hash: second.tx.Hash(), Account: second.account, Skipped: core.ErrNonceTooHigh}})
		for _, want := range []string{"pending", "nonce too high"} {
			time.Sleep(longestGap * 2 / 3)
			r.wantStatus(second.tx, want)
		}
		r.wantNonce(alice, 0)
	})
}

// refuseFor loses some copies, and takes no others for a time.
func (r *rig) refuseFor(outage time.Duration, lost ...sent) {
	u := r.userAt(address(alice))
	r.refusal = errors.New("not sent: busy")
	for _, s := range lost {
		s.done([]client.Outcome{{Err: client.ErrNever}})
	}
	time.Sleep(outage)
	u.mu.Lock()
	r.refusal = nil
	u.mu.Unlock()
	time.Sleep(2 * resendEvery)
}

func TestWhatWasNotCheckedIsSentAgainInMoreCopies(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		r.carriers.credit = func(protocol.PublicKey) uint64 { return 0 }
		r.carriers.allowance.SetBurst(0)
		answers := []<-chan error{r.call(r.transfer(alice, 0)), r.call(r.transfer(alice, 1))}
		for _, copies := range []int{1, 8, 64} {
			first, second := <-r.sent, <-r.sent
			if first.calls != copies || second.calls != 1 {
				t.Fatalf("%d and %d copies were sent, and not %d and 1", first.calls, second.calls, copies)
			}
			outcomes := []rollup.Outcome{{Hash: first.tx.Hash(), Account: first.account, Skipped: rollup.ErrUnchecked},
				{Hash: second.tx.Hash(), Account: second.account, Skipped: core.ErrNonceTooHigh}}
			if copies == 64 {
				outcomes = append(outcomes[:1], rollup.Outcome{Hash: first.tx.Hash()}, rollup.Outcome{Hash: second.tx.Hash()})
			}
			r.Saved(1, outcomes)
		}
		if time.Sleep(2 * resendEvery); errors.Join(<-answers[0], <-answers[1]) != nil || len(r.sent) > 0 {
			t.Fatal("what was executed failed, or was sent again")
		}
	})
}

func TestTheFirstCopiesAreNoMoreThanAPassCovers(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		const burst = 100
		r.carriers.credit = func(protocol.PublicKey) uint64 { return 0 }
		r.carriers.covers = func(calls, _ int) bool { return calls <= burst }
		if s := r.hashGiven(0); s.calls > burst || s.calls < burst/2 {
			t.Errorf("it sent %d calls", s.calls)
		}
	})
}

func TestCopiesShrinkUntilAPassCoversThem(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		const burst = 100
		r.carriers.credit = func(protocol.PublicKey) uint64 { return 0 }
		answer, refused := r.call(r.transfer(alice, 0)), 0
		for {
			select {
			case err := <-answer:
				t.Fatalf("after %d refusals, the wallet got %v", refused, err)
			case s := <-r.sent:
				if s.calls > burst {
					refused++
					s.done([]client.Outcome{{Err: fmt.Errorf("over_pass: %w", client.ErrNever)}})
					continue
				}
				r.Saved(2, []rollup.Outcome{{Hash: s.tx.Hash()}})
				if err := <-answer; err != nil || refused != 2 || s.calls < burst/4 {
					t.Fatalf("after %d refusals and %d copies, the wallet got %v", refused, s.calls, err)
				}
				return
			}
		}
	})
}

func TestWhatFollowsAnUncheckedTransactionIsSentAgainInOneCopy(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		r.carriers.credit = func(protocol.PublicKey) uint64 { return 0 }
		skip := func(s sent, why error) {
			r.Saved(1, []rollup.Outcome{{Hash: s.tx.Hash(), Account: s.account, Skipped: why}})
		}
		send := func(nonce uint64) { must(r.submit(t.Context(), r.transfer(alice, nonce))) }
		send(0)
		skip(<-r.sent, rollup.ErrUnchecked)
		for nonce := range uint64(3) { // which were not yet on their way at that outcome
			send(nonce + 1)
		}
		for _, why := range []error{nil, core.ErrNonceTooHigh, core.ErrNonceTooHigh, rollup.ErrUnchecked} {
			if s := <-r.sent; why != nil {
				skip(s, why)
			}
		}
		if time.Sleep(2 * resendEvery); len(r.sent) != 3 {
			t.Fatalf("%d of 3 were sent again", len(r.sent))
		}
		for range 3 {
			if s := <-r.sent; s.calls != 1 {
				t.Errorf("nonce %d went in %d copies", s.tx.Nonce(), s.calls)
			}
		}
	})
}
