package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/evm/rollup"
)

type queueKey struct {
	from  common.Address
	nonce uint64
}

// frailQueue loses all that is not synced in a crash.
type frailQueue struct {
	mu              sync.Mutex
	written, synced map[queueKey]*types.Transaction
	syncs           int
	failure         error
}

func newFrailQueue() *frailQueue { return &frailQueue{written: map[queueKey]*types.Transaction{}} }

func (q *frailQueue) change(change func()) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.failure == nil {
		change()
	}
	return q.failure
}

func (q *frailQueue) Put(from common.Address, tx *types.Transaction) error {
	return q.change(func() { q.written[queueKey{from, tx.Nonce()}] = tx })
}

func (q *frailQueue) Delete(from common.Address, nonce uint64) error {
	return q.change(func() { delete(q.written, queueKey{from, nonce}) })
}

func (q *frailQueue) Sync() error {
	return q.change(func() { q.synced, q.syncs = maps.Clone(q.written), q.syncs+1 })
}

func (q *frailQueue) Each(visit func(common.Address, *types.Transaction)) error {
	for _, key := range slices.SortedFunc(maps.Keys(q.written), func(a, b queueKey) int { return cmp.Compare(a.nonce, b.nonce) }) {
		visit(key.from, q.written[key])
	}
	return nil
}

// crash cuts the power, and starts the gateway again.
func (r *rig) crash() {
	r.kill(nil)
	synctest.Wait()
	synced := r.disk.synced
	r.disk = newFrailQueue()
	maps.Copy(r.disk.written, synced)
	r.disk.synced = synced
	r.start(r.chain)
}

// wantSent waits for two rounds of resending.
func (r *rig) wantSent(nonces ...uint64) {
	r.t.Helper()
	time.Sleep(2 * resendEvery)
	synctest.Wait()
	var got []uint64
	for len(r.sent) > 0 {
		got = append(got, (<-r.sent).tx.Nonce())
	}
	if !slices.Equal(got, nonces) {
		r.t.Fatalf("it sent nonces %v, and not %v", got, nonces)
	}
}

func TestWhatHasAHashIsSentOnceAndInOrderAfterEachCrash(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		must(r.submit(t.Context(), r.transfer(alice, 0))) // whose caller has hung up
		<-r.sent
		r.hashGiven(1)
		last := r.hashGiven(2)
		must(r.submit(t.Context(), r.transfer(alice, 3)))
		<-r.sent
		for range 2 {
			r.fallBehind()
			r.crash()
			time.Sleep(2 * longestGap)
			r.wantSent()
			r.now.Store(0)
			r.wantNonce(alice, 3)
			r.wantStatus(last.tx, "pending")
			r.wantSent(0, 1, 2)
		}
		must(0, <-r.call(last.tx))
		r.wantSent()
		for nonce := range uint64(3) {
			r.Saved(1, []rollup.Outcome{{Hash: r.transfer(alice, nonce).Hash()}})
		}
		if len(r.disk.written) > 0 || r.callers.bytes > 0 {
			t.Fatalf("%d executed transactions are in the queue, and %d bytes are held", len(r.disk.written), r.callers.bytes)
		}
	})
}

func TestAHashKeepsALowerNonceThatCameAfterOthersWereKept(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		first := r.hashGiven(0)
		r.hashGiven(1)
		r.Saved(1, []rollup.Outcome{{Hash: first.tx.Hash(), Account: first.account, Skipped: core.ErrInsufficientFunds}})
		must(r.submit(t.Context(), first.tx)) // whose caller has hung up
		<-r.sent
		r.hashGiven(2)
		r.crash()
		r.wantSent(0, 1, 2)
	})
}

func TestWhatWasCalledSkippedIsNotSentAfterACrash(t *testing.T) {
	for _, bySend := range []bool{false, true} {
		withFakeTime(t, func(_ *testing.T, r *rig) {
			s := r.hashGiven(0)
			skip := func() {
				r.Saved(1, []rollup.Outcome{{Hash: s.tx.Hash(), Account: s.account, Skipped: core.ErrInsufficientFunds}})
			}
			if bySend {
				time.AfterFunc(time.Second, skip)
				r.wantError(<-r.call(s.tx), "skipped")
			} else {
				skip()
				r.wantStatus(s.tx, "skipped")
			}
			r.crash()
			r.wantSent()
		})
	}
}

func TestAFullDiskGivesItsCauseAndNoHash(t *testing.T) {
	withFakeTime(t, func(_ *testing.T, r *rig) {
		r.disk.failure = syscall.ENOSPC
		r.wantError(<-r.call(r.transfer(alice, 0)), "unknown: it has no outcome yet, and the gateway cannot keep it: no space left")
		time.AfterFunc(time.Second, func() { r.kill(syscall.ENOSPC) })
		r.wantError(<-r.call(r.transfer(bob, 0)), "unknown: it has no outcome yet, and the gateway is stopping: no space left")
	})
}

func TestWhatIsExecutedInTimeCostsNoSync(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		answer := r.call(r.transfer(alice, 0))
		r.Saved(1, []rollup.Outcome{{Hash: (<-r.sent).tx.Hash()}})
		if err := <-answer; err != nil || r.disk.syncs > 0 {
			t.Fatalf("it took %d syncs: %v", r.disk.syncs, err)
		}
	})
}

func TestASendThatWantsAReceiptGetsTheHashOfWhatIsKept(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		tx := r.transfer(alice, 0)
		answer := r.post(rpcCall(fmt.Sprintf(`eth_sendRawTransactionSync "0x%x",1000`, must(tx.MarshalBinary())))).Body.String()
		if !strings.Contains(answer, `"code":4`) || !strings.Contains(answer, tx.Hash().Hex()) || len(r.disk.synced) != 1 {
			t.Fatalf("with %d kept, it gives %s", len(r.disk.synced), answer)
		}
	})
}
