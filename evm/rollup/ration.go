package rollup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"

	"tidewater/protocol"
)

const (
	// unpaidPerHalving is how many unpaid checks in a block halve the odds of the next.
	unpaidPerHalving = 16
	// maxCredit bounds the checks that an account can save up.
	maxCredit = 1024
	never     = math.MaxUint64
)

// ErrUnchecked is why a transaction is skipped that may well be valid. Another copy gets another draw.
var ErrUnchecked = errors.New("its signature was not checked, as its block had much junk and its carrier has no credit")

// These hold the RationFrom in use, and the cursor that it was last used at. An earlier release moves only its own cursor.
var rationKey, rationedKey = []byte("tidewater-ration"), []byte("tidewater-rationed")

func creditKey(account protocol.PublicKey) []byte {
	return append([]byte("tidewater-credit"), account[:]...)
}

// ration decides whose signatures one block checks. The package's comment has the rules.
type ration struct {
	chain  *Chain
	unpaid int
	// changed has the credit that this block has changed. Only paid transactions bring an account here.
	changed map[protocol.PublicKey]uint64
}

func (r *ration) credit(account protocol.PublicKey) uint64 {
	if credit, found := r.changed[account]; found {
		return credit
	}
	return r.chain.number(creditKey(account), 0)
}

func (r *ration) admits(it *item) bool {
	halvings := r.unpaid / unpaidPerHalving
	return halvings == 0 || luck(it.entry) >= halvings || r.credit(it.account) > 0
}

// luck is at least n for one entry in 2^n. It depends on nothing that a sender can choose.
func luck(entry protocol.Entry) int {
	seed := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, entry.Position), uint64(entry.Time))
	return bits.LeadingZeros64(binary.BigEndian.Uint64(crypto.Keccak256(seed)))
}

// charge accounts for an item that was checked, and the gas that it paid for, which is zero if it was invalid.
func (r *ration) charge(it *item, gas uint64) {
	if it.entry.Position < r.chain.rationFrom {
		return
	}
	switch credit := r.credit(it.account); {
	case gas > 0:
		r.changed[it.account] = min(credit+gas/params.EcrecoverGas, maxCredit)
	case credit > 0:
		r.changed[it.account] = credit - 1
	default:
		r.unpaid++
	}
}

// checkRation refuses a folder that has executed any position by other rules than the Config's.
func (c *Chain) checkRation(from uint64) error {
	used := c.number(rationKey, never)
	if last := c.number(rationedKey, 0); last < c.Cursor() && used < c.Cursor() {
		if used < last {
			return fmt.Errorf("an earlier release went on from position %d, and ignored its rationFrom: %w", last, errDamaged)
		}
		used = never
	}
	if max(used, from) == max(c.rationFrom, from) || c.Cursor() <= max(min(used, c.rationFrom), from) {
		return nil
	}
	if used < c.Cursor() {
		return fmt.Errorf("its blocks were made with a rationFrom of %d, so the rollup file must keep that", used)
	}
	return fmt.Errorf("it has reached position %d with no ration, so the rollup file's rationFrom may not be earlier", c.Cursor())
}

func writeCredit(batch ethdb.Batch, credit map[protocol.PublicKey]uint64) error {
	for account, checks := range credit {
		if err := putNumber(batch, creditKey(account), checks); err != nil {
			return err
		}
	}
	return nil
}
