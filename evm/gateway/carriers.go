package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/time/rate"

	"tidewater/client"
	"tidewater/evm/rollup"
	"tidewater/protocol"
)

const (
	// Amid junk, each copy under a key with no credit has one draw: see rollup.ErrUnchecked.
	moreCopies, maxCopiesBytes = 8, protocol.MaxBundleSize * 7 / 8
	// ampleCredit is what the sponsor earns before it lets users earn their own.
	ampleCredit = rollup.MaxCredit * 3 / 4
	// sponsorRate is a quarter of an account's limit, in calls of up to sponsorUnit bytes. So operators never refuse the sponsor for its rate.
	sponsorRate, sponsorUnit = 5000, 256
)

// carriers chooses the Tidewater accounts that carry a transaction. Each user has a key of its own. While that
// has no credit, the sponsor carries a copy too: a key of the whole gateway, which earns its credit from such copies.
type carriers struct {
	secret     string
	maxPayload int
	credit     func(protocol.PublicKey) uint64
	covers     func(calls, bytes int) bool // or nil
	sponsor    *protocol.PrivateKey
	allowance  *rate.Limiter // the sponsor's

	mu       sync.Mutex
	lastDraw time.Time // when the sponsor last sent many copies
	// fitting is the most copies that a bundle may have. A pass or the free part may cover fewer than the format does.
	fitting int
}

func newCarriers(secret string, maxPayload int, credit func(protocol.PublicKey) uint64, covers func(calls, bytes int) bool) *carriers {
	return &carriers{
		secret: secret, maxPayload: maxPayload, credit: credit, covers: covers,
		sponsor:   protocol.KeyFromSeed(crypto.Keccak256Hash([]byte(secret), []byte("sponsor"))),
		allowance: rate.NewLimiter(sponsorRate, sponsorRate), fitting: protocol.MaxBundleCalls,
	}
}

// keyOf returns the key of a submission's user, whose lock the caller holds.
func (c *carriers) keyOf(s *submission) *protocol.PrivateKey {
	if s.user.key == nil {
		s.user.key = protocol.KeyFromSeed(crypto.Keccak256Hash([]byte(c.secret), s.from[:]))
	}
	return s.user.key
}

// include reports whether an account is one that carries s. The caller holds the user's lock.
func (c *carriers) include(s *submission, account protocol.PublicKey) bool {
	return account == c.sponsor.Public() || account == c.keyOf(s).Public()
}

// calls returns one Send for s, which fits in one bundle. The caller holds the user's lock.
//
// Only a sender's next nonce is sponsored. An emptied balance or a used nonce thus costs the
// sponsor one check, and whoever causes that has paid for a transaction.
func (c *carriers) calls(s *submission, isNext bool) (calls []client.Call, copies int, err error) {
	raw, err := s.tx.MarshalBinary()
	if err != nil {
		return nil, 0, err
	}
	payloads, err := rollup.Payloads(raw, c.maxPayload)
	if err != nil {
		return nil, 0, err
	}
	own, sponsored := 1, 0
	if isNext && c.credit(c.keyOf(s).Public()) == 0 {
		most := max(1, min(c.mostCopies(), maxCopiesBytes/len(raw), (protocol.MaxBundleCalls-1)/len(payloads))) // one is the payer's
		for most > 2 && c.covers != nil && !c.covers(bundleOf(slices.Repeat(payloads, most))) {
			most /= 2
		}
		own, sponsored = c.share(s, len(raw)/sponsorUnit+len(payloads)+1, most)
	}
	for i, payload := range slices.Repeat(payloads, own+sponsored) {
		key := c.keyOf(s)
		if i >= own*len(payloads) {
			key = c.sponsor
		}
		calls = append(calls, client.Call{Key: key, Payload: payload})
	}
	return calls, own + sponsored, nil
}

// leastBundle returns the size of a bundle that has one copy of a transaction, and the payer's call.
func (c *carriers) leastBundle(tx *types.Transaction) (calls, bytes int) {
	raw, _ := tx.MarshalBinary() // both have succeeded for the copy that was sent
	payloads, _ := rollup.Payloads(raw, c.maxPayload)
	return bundleOf(payloads)
}

func bundleOf(payloads [][]byte) (calls, bytes int) {
	const accountBytes = len(protocol.PublicKey{}) + len(protocol.Signature{})
	calls, bytes = len(payloads)+1, protocol.BundleHeaderSize+2*accountBytes+protocol.CallOverhead
	for _, payload := range payloads {
		bytes += protocol.CallOverhead + len(payload)
	}
	return calls, bytes
}

// share returns how many copies of s its user's key carries, and how many follow under the
// sponsor's. The first that is checked earns the credit, and the rest are free repeats.
func (c *carriers) share(s *submission, weight, most int) (own, sponsored int) {
	u := s.user
	why := u.lost[s.tx.Nonce()]
	again := why != nil && why.unchecked
	if u.copies = max(1, u.copies); again { // later nonces need the user's own credit
		u.copies = min(moreCopies*u.copies, protocol.MaxBundleCalls)
	}
	credit := c.credit(c.sponsor.Public())
	switch {
	case credit == 0 && c.mayDraw() && c.allowance.AllowN(time.Now(), most*weight):
		return 0, most
	case !c.allowance.AllowN(time.Now(), weight):
		return min(u.copies, most), 0
	case credit < ampleCredit && !again:
		return 0, 1
	}
	return min(u.copies, most-1), 1
}

func (c *carriers) mostCopies() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.fitting
}

// noteBundle is told whether a bundle of so many copies was ordered. It reports whether the copies may have kept it out.
func (c *carriers) noteBundle(copies int, ordered bool) (tooMany bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if tooMany = !ordered && copies > 1; tooMany {
		c.fitting = max(1, copies/4)
	} else if ordered && copies >= c.fitting {
		c.fitting = min(2*c.fitting, protocol.MaxBundleCalls)
	}
	return tooMany
}

// mayDraw reports whether no other transaction is on its way to earn the sponsor's first credit. It does
// not ask whether there is junk, since a flood can begin in the block of its victim.
func (c *carriers) mayDraw() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.lastDraw) < resendEvery {
		return false
	}
	c.lastDraw = time.Now()
	return true
}
