// Package gateway serves a rollup to Ethereum wallets, and carries their transactions to the operators.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tidewater/client"
	"tidewater/evm/rollup"
	"tidewater/protocol"
)

const (
	maxOpenOfUser, maxOpenBytesOfUser = 1024, 512 << 10
	maxFailures                       = 65536 // remembered, at about 400 bytes each

	// gapWait is how long a transaction waits for lower nonces, which a wallet may have sent on other connections.
	gapWait = 2 * time.Second
)

// Stream is what a gateway needs of a client.Stream.
type Stream interface {
	Send(done func([]client.Outcome), calls ...client.Call) (*client.Ticket, error)
}

// Config is what a gateway is made of.
type Config struct {
	Chain *rollup.Chain
	// Queue is the chain's own, but in tests.
	Queue Queue
	// Secret makes the Tidewater keys that carry transactions, which own nothing but their credit. Give the same at each start.
	Secret string
	// Clock and MaxPayload are the network's.
	Clock      func() protocol.Stamp
	MaxPayload int
	NewStream  func() (Stream, error)
	// Payer, unless nil, has a pass. It adds an empty call to each bundle, and so covers the rest.
	Payer *protocol.PrivateKey
	// Covers, unless nil, reports whether that pass or the free part could ever carry a bundle of so many calls and bytes.
	Covers func(calls, bytes int) bool
	// Checked, unless nil, reports whether the operators have vouched for Clock. Otherwise the gateway is behind.
	Checked func() bool
}

// Gateway gives each user a Stream and a Tidewater account. So a user's transactions keep their order,
// and one that is lost, or over an account's limit, holds up nobody else's. It is a rollup.Observer.
type Gateway struct {
	view
	running   context.Context
	queue     Queue
	newStream func() (Stream, error)
	carriers  *carriers
	payer     *protocol.PrivateKey
	covers    func(calls, bytes int) bool
	failures  *lru.Cache[common.Hash, *failure]
	// checking limits how many transactions are checked at once. Without it,
	// checks could fill Go's run queue and delay bundles until they expired.
	checking *semaphore.Weighted
	// simulating does the same for eth_call and eth_estimateGas. It is separate,
	// so that sends never wait behind those calls.
	simulating *semaphore.Weighted
	callers    callers
	// While probing, each copy that no pass covers needs one of the probes.
	probing atomic.Bool
	probes  *rate.Limiter

	mu    sync.Mutex // taken after a user's
	users map[common.Address]*user
	open  map[common.Hash]*submission
}

// user is an Ethereum account with open submissions.
type user struct {
	open, openBytes uint64 // under the gateway's lock

	mu        sync.Mutex
	key       *protocol.PrivateKey // nil until it is needed
	copies    int                  // under that key, when its next nonce was last sent
	stream    Stream
	sent      map[uint64]*submission        // by nonce, until the outcome
	waiting   map[*submission]chan struct{} // for lower nonces; each is closed when its turn may have come
	lost      map[uint64]*failure           // the nonces of sent that must be sent again, and why
	resending bool                          // keepResending is running
}

// submission is a transaction that has no outcome yet.
type submission struct {
	tx   *types.Transaction
	from common.Address
	cost *big.Int // the most that it can take from the sender
	user *user
	held *claim
	done chan struct{}
	err  error // set before done closes

	// These are under the user's lock.
	adopted bool      // it is sent again if it is lost
	queued  bool      // also after a restart
	gapFrom time.Time // since when a lower nonce is missing, or zero
	// recalled, unless nil, tells a replacement that its copy is lost. No other is sent meanwhile.
	recalled context.CancelFunc
}

// failure is why a transaction was not executed.
type failure struct {
	Status    string  `json:"status"`
	Reason    string  `json:"reason"`
	Position  *uint64 `json:"position,omitempty"`
	unchecked bool
	ours      bool // this gateway's own copy failed. Another copy's failure proves nothing, since anybody can send one out of turn.
	// unqueued, if not nil, returns once no restart would send the transaction again. Call it before a wallet is told.
	unqueued func() error
}

func (f *failure) Error() string { return f.Status + ": " + f.Reason }

// durable returns f, or else the error that keeps it from being final.
func (f *failure) durable() (*failure, error) {
	if f.unqueued != nil {
		if err := f.unqueued(); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// New returns a gateway that has taken up what is in its queue. Once ctx has ended, it sends nothing again, and tells waiting wallets the cause.
func New(ctx context.Context, config Config) (*Gateway, error) {
	g := &Gateway{
		view: newView(config.Chain, config.Clock, config.Checked), running: ctx, queue: config.Queue, newStream: config.NewStream, payer: config.Payer, covers: config.Covers,
		carriers:   newCarriers(config.Secret, config.MaxPayload, config.Chain.Credit, config.Covers),
		failures:   lru.NewCache[common.Hash, *failure](maxFailures),
		checking:   semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)*3/4))),
		simulating: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
		callers:    callers{bySource: map[netip.Addr]*caller{}},
		probes:     rate.NewLimiter(rate.Every(probeEvery), 1),
		users:      map[common.Address]*user{}, open: map[common.Hash]*submission{},
	}
	return g, g.queue.Each(g.takeUp)
}

func roomOf(tx *types.Transaction) int { return baseBytes + copiesKept*int(tx.Size()) }

// submit checks a transaction, and sends it after the sender's lower nonces. If
// the transaction is already pending, submit returns the existing submission.
func (g *Gateway) submit(ctx context.Context, tx *types.Transaction) (*submission, error) {
	if s := g.find(tx.Hash()); s != nil { // before any check, whose "not sent" would be false
		return s, nil
	}
	held, err := g.callers.claim(ctx, roomOf(tx))
	if err != nil {
		return nil, fmt.Errorf("not sent: %w", err)
	}
	var from common.Address
	var s *submission
	var fresh bool
	err = held.inTurn(ctx, func() (err error) {
		if g.checking.Acquire(ctx, 1) != nil {
			return errBusy
		}
		defer g.checking.Release(1)
		if from, err = types.Sender(g.chain.Signer, tx); err != nil {
			return fmt.Errorf("%w: %w", txpool.ErrInvalidSender, err)
		}
		return g.check(tx, from)
	})
	if errors.Is(err, errBusy) {
		err = fmt.Errorf("not sent: %w", err)
	} else if err == nil {
		s, fresh, err = g.admit(tx, from, held)
	}
	if !fresh {
		held.release()
		return s, err
	}
	if err := g.sendInTurn(s); err != nil {
		g.end(s, &failure{Status: "not sent", Reason: err.Error()})
	}
	return s, nil
}

// check refuses what the latest state would skip, so that those who cannot pay take no room and no position.
func (g *Gateway) check(tx *types.Transaction, from common.Address) error {
	head, err := g.latest()
	if err != nil {
		return fmt.Errorf("not sent: %w", err)
	}
	if !tx.Protected() && !g.chain.TakesKeyless() {
		return fmt.Errorf("%w, until the chain reaches its rollup file's keylessFrom", rollup.ErrUnprotected)
	}
	if tx.GasFeeCapIntCmp(head.BaseFee) < 0 {
		return fmt.Errorf("%w: maxFeePerGas %v, baseFee %v", core.ErrFeeCapTooLow, tx.GasFeeCap(), head.BaseFee)
	}
	if err := validate(tx, head, g.chain); err != nil {
		return err
	}
	return g.chain.WithState(head, func(db *state.StateDB) error {
		if next := db.GetNonce(from); tx.Nonce() < next {
			return fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooLow, next, tx.Nonce())
		}
		if balance := db.GetBalance(from).ToBig(); balance.Cmp(tx.Cost()) < 0 {
			return fmt.Errorf("%w: balance %v, tx cost %v, overshot %v", core.ErrInsufficientFunds, balance, tx.Cost(), new(big.Int).Sub(tx.Cost(), balance))
		}
		if code := db.GetCode(from); len(code) > 0 {
			if _, delegated := types.ParseDelegation(code); !delegated {
				return core.ErrSenderNoEOA
			}
		}
		return nil
	})
}

func (g *Gateway) admit(tx *types.Transaction, from common.Address, held *claim) (s *submission, fresh bool, err error) {
	replaces := g.wouldReplace(from, tx)
	g.mu.Lock()
	defer g.mu.Unlock()
	if s := g.open[tx.Hash()]; s != nil {
		return s, false, nil
	}
	if u := g.users[from]; u != nil && !replaces && (u.open >= maxOpenOfUser || u.openBytes+tx.Size() > maxOpenBytesOfUser) {
		return nil, false, fmt.Errorf("not sent: an account may have %d transactions pending, in %d bytes", maxOpenOfUser, maxOpenBytesOfUser)
	}
	return g.add(tx, from, held), true, nil
}

// add opens a submission. The caller holds the gateway's lock.
func (g *Gateway) add(tx *types.Transaction, from common.Address, held *claim) *submission {
	u := g.users[from]
	if u == nil {
		u = &user{sent: map[uint64]*submission{}, waiting: map[*submission]chan struct{}{}, lost: map[uint64]*failure{}}
		g.users[from] = u
	}
	s := &submission{tx: tx, from: from, cost: tx.Cost(), user: u, held: held, done: make(chan struct{})}
	g.open[tx.Hash()] = s
	u.openBytes, u.open = u.openBytes+tx.Size(), u.open+1
	return s
}

func (g *Gateway) sendInTurn(s *submission) error {
	ctx, cancel := context.WithTimeout(context.Background(), gapWait) // not the caller's, as others may have joined it
	defer cancel()
	u, nonce := s.user, s.tx.Nonce()
	u.mu.Lock()
	defer u.mu.Unlock()
	if old := u.sent[nonce]; old != nil && g.recall(old, s) {
		return g.replace(old, s)
	}
	if err := g.resend(u, s.from); err != nil {
		return err
	}
	for {
		next, err := g.nextNonce(s.from, u.sent)
		switch {
		case err != nil || s.ended():
			return err
		case nonce == next:
			if err := g.checkBesideSent(s); err != nil {
				return err
			}
			return g.send(s)
		case u.sent[nonce] != nil: // wallets take "nonce too low" to mean that the other has been executed
			return fmt.Errorf("%w: nonce %d is pending, and cannot be replaced at any price", txpool.ErrReplaceUnderpriced, nonce)
		case nonce < next:
			return fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooLow, next, nonce)
		case ctx.Err() != nil:
			return fmt.Errorf("%w: next nonce %d, tx nonce %d", core.ErrNonceTooHigh, next, nonce)
		}
		turn := make(chan struct{})
		u.waiting[s] = turn
		u.mu.Unlock()
		select {
		case <-turn:
		case <-ctx.Done():
		}
		u.mu.Lock()
		delete(u.waiting, s)
	}
}

// checkBesideSent refuses what the sender could not pay for after its other transactions. That would be
// skipped, and strand the nonces behind it. The caller holds the user's lock.
func (g *Gateway) checkBesideSent(s *submission) error {
	if len(s.user.sent) == 0 {
		return nil
	}
	return g.chain.WithState(g.chain.CurrentHeader(), func(db *state.StateDB) error {
		balance, queued := db.GetBalance(s.from).ToBig(), s.user.costFrom(db.GetNonce(s.from))
		if replaced := s.user.sent[s.tx.Nonce()]; replaced != nil {
			queued.Sub(queued, replaced.cost)
		}
		if over := new(big.Int).Add(queued, s.cost); over.Sub(over, balance).Sign() > 0 {
			return fmt.Errorf("%w: balance %v, queued cost %v, tx cost %v, overshot %v", core.ErrInsufficientFunds, balance, queued, s.cost, over)
		}
		return nil
	})
}

// costFrom returns the most that the user's sent transactions can take, from a nonce on. The caller holds the user's lock.
func (u *user) costFrom(first uint64) *big.Int {
	sum := new(big.Int)
	for nonce, s := range u.sent {
		if nonce >= first {
			sum.Add(sum, s.cost)
		}
	}
	return sum
}

// send puts a transaction on the user's Stream. The caller holds the user's
// lock, so that transactions enter the Stream in the order of their nonces.
func (g *Gateway) send(s *submission) error {
	u := s.user
	if u.stream == nil {
		stream, err := g.newStream()
		if err != nil {
			return err
		}
		u.stream = stream
	}
	unused, err := g.nextNonce(s.from, nil)
	if err != nil {
		return err
	}
	calls, copies, err := g.carriers.calls(s, s.tx.Nonce() == unused)
	if err != nil {
		return err
	}
	if g.payer != nil {
		calls = append(calls, client.Call{Key: g.payer})
	}
	if _, err := u.stream.Send(func(outcomes []client.Outcome) {
		err := outcomes[0].Err // they share a bundle, and so its fate
		if tooMany := g.carriers.noteBundle(copies, err == nil); err != nil {
			go func() {
				if tooMany { // which is no failure of the wallet's
					u.adoptAll()
				}
				g.lose(s, unordered(err))
			}()
		}
	}, calls...); err != nil {
		g.carriers.noteBundle(copies, false)
		return err
	}
	u.sent[s.tx.Nonce()] = s
	delete(u.lost, s.tx.Nonce())
	u.wake(s.tx.Nonce())
	return nil
}

// wake is called when the nonce left has been sent. It wakes only the
// submissions whose turn has come, because each takes the user's lock, which
// the executor needs too.
func (u *user) wake(left uint64) {
	next := left + 1
	for u.sent[next] != nil {
		next++
	}
	for s, turn := range u.waiting {
		if s.tx.Nonce() <= next {
			close(turn)
			delete(u.waiting, s)
		}
	}
}

func unordered(err error) *failure {
	status := "unknown"
	if errors.Is(err, client.ErrNever) {
		status = "never"
	} else if errors.Is(err, client.ErrNotSent) {
		status = "not sent"
	}
	return &failure{Status: status, Reason: err.Error() + "; it is safe to send the same transaction again"}
}

// nextNonce returns the first nonce that is neither used nor on its way. The
// caller holds the lock of the user that owns sent.
func (g *Gateway) nextNonce(from common.Address, sent map[uint64]*submission) (next uint64, err error) {
	err = g.chain.WithState(g.chain.CurrentHeader(), func(db *state.StateDB) error {
		next = db.GetNonce(from)
		return nil
	})
	for sent[next] != nil {
		next++
	}
	return next, err
}

func (g *Gateway) userAt(address common.Address) *user {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.users[address]
}

func (g *Gateway) pendingNonce(from common.Address) (uint64, error) {
	u := g.userAt(from)
	if u == nil {
		return g.nextNonce(from, nil)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return g.nextNonce(from, u.sent)
}

// end gives a submission its outcome, unless it has one, and frees its nonce.
func (g *Gateway) end(s *submission, why *failure) {
	s.user.mu.Lock()
	defer s.user.mu.Unlock()
	g.endLocked(s, why)
}

func (g *Gateway) endLocked(s *submission, why *failure) {
	u, hash := s.user, s.tx.Hash()
	if s.ended() {
		return
	}
	if s.queued {
		_ = g.queue.Delete(s.from, s.tx.Nonce()) // a failure stays, and Sync reports it
		if why == nil && !g.covered(s.tx) {
			g.probing.Store(false)
		}
	}
	if why != nil {
		if s.queued {
			why.unqueued = sync.OnceValue(g.queue.Sync)
		}
		why.Reason = strings.TrimPrefix(why.Reason, why.Status+": ") // a Stream's errors may say it too
		why.ours, s.err = true, why
		g.failures.Add(hash, why)
	}
	if u.sent[s.tx.Nonce()] == s {
		delete(u.sent, s.tx.Nonce())
		delete(u.lost, s.tx.Nonce())
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.open, hash)
	s.held.release()
	u.openBytes, u.open = u.openBytes-s.tx.Size(), u.open-1
	if u.open == 0 {
		delete(g.users, s.from)
	}
	close(s.done)
}

func (s *submission) ended() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// carried reports whether a copy of s under that account may be this gateway's own.
func (g *Gateway) carried(s *submission, account protocol.PublicKey) bool {
	s.user.mu.Lock()
	defer s.user.mu.Unlock()
	return s.user.sent[s.tx.Nonce()] == s && g.carriers.include(s, account)
}

func (g *Gateway) find(hash common.Hash) *submission {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.open[hash]
}

// Pending returns how many transactions have no outcome yet.
func (g *Gateway) Pending() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.open)
}

// Known returns a pending transaction, or nil.
func (g *Gateway) Known(hash common.Hash) *types.Transaction {
	if s := g.find(hash); s != nil {
		return s.tx
	}
	return nil
}

// Saved ends the submissions that were executed, or whose own copy was skipped.
func (g *Gateway) Saved(_ uint64, outcomes []rollup.Outcome) {
	g.announce()
	for _, outcome := range outcomes {
		var why *failure
		if outcome.Skipped != nil {
			why = &failure{Status: "skipped", Reason: outcome.Skipped.Error(), Position: new(outcome.Position), unchecked: errors.Is(outcome.Skipped, rollup.ErrUnchecked)}
		}
		s := g.find(outcome.Hash)
		switch decides := s != nil && (why == nil || g.carried(s, outcome.Account)); {
		case decides && why != nil && why.unchecked:
			s.user.adoptAll()
			g.lose(s, why)
		case decides && errors.Is(outcome.Skipped, core.ErrNonceTooHigh): // a lower nonce was lost
			s.adoptWithPrevious()
			g.lose(s, why)
		case decides:
			g.end(s, why)
		case why != nil:
			if known, ok := g.failures.Peek(outcome.Hash); !ok || !known.ours {
				g.failures.Add(outcome.Hash, why)
			}
		}
	}
}
