package rollup

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/bits"

	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"

	"tidewater/protocol"
)

const (
	// unpaidPerHalving is how many unpaid checks in a block halve the odds of the next.
	unpaidPerHalving = 16
	// MaxCredit bounds the checks that an account can save up.
	MaxCredit = 1024
	never     = math.MaxUint64
)

// ErrUnchecked is why a transaction is skipped that may well be valid. Another copy gets another draw.
var ErrUnchecked = errors.New("its signature was not checked, as its block had much junk and its carrier has no credit")

var rationKey = []byte("tidewater-rationing")

func creditKey(account protocol.PublicKey) []byte {
	return append([]byte("tidewater-credit"), account[:]...)
}

// rationing is what a folder keeps of its ration, beside the credit.
type rationing struct {
	// From is the file's RationOnlyFrom if Named. Otherwise it is never, until it becomes Latest or
	// the start of the first term in which the ration was needed.
	From  uint64
	Named bool
	// Latest is the file's RationFrom, or never.
	Latest uint64
	// CreditFrom is the position from which credit is counted. Each stored credit has its own, and lapses when this one changes.
	CreditFrom uint64
	// Cursor is the one that this was written with. An earlier release moves only its own.
	Cursor uint64
}

type storedCredit struct{ From, Checks uint64 }

// ration decides whose signatures are checked. The package's comment has the rules.
type ration struct {
	rationing
	chain *Chain
	// recounting keeps all credit in changed, and reads none from the chain.
	recounting bool

	// These are of the open block. Only paid transactions bring an account into changed.
	unpaid        int
	changed, read map[protocol.PublicKey]uint64
}

// countFrom drops all credit.
func (r *ration) countFrom(position uint64) {
	r.CreditFrom, r.changed = position, map[protocol.PublicKey]uint64{}
	r.nextBlock()
}

// reach is told each position and the start of its term, before that position is executed.
func (r *ration) reach(position, termStart uint64) {
	if position == r.Latest && r.From == never {
		r.From = position
		r.chain.logRation(r.From)
	}
	if position != termStart && position != r.Latest {
		return
	}
	if r.Named {
		position = max(position, r.From)
	}
	r.countFrom(position)
}

func (r *ration) nextBlock() {
	if r.unpaid, r.read = 0, map[protocol.PublicKey]uint64{}; !r.recounting {
		r.changed = map[protocol.PublicKey]uint64{}
	}
}

func (r *ration) credit(account protocol.PublicKey) uint64 {
	if credit, found := r.changed[account]; found || r.recounting {
		return credit
	}
	credit, found := r.read[account]
	if !found {
		credit = r.chain.creditSince(r.CreditFrom, account)
		r.read[account] = credit
	}
	return credit
}

func (c *Chain) creditSince(from uint64, account protocol.PublicKey) uint64 {
	if stored := getValue(c, creditKey(account), storedCredit{}); stored.From == from {
		return stored.Checks
	}
	return 0
}

// Credit returns how many checks an account had after the last block.
func (c *Chain) Credit(account protocol.PublicKey) uint64 {
	return c.creditSince(getValue(c, rationKey, rationing{}).CreditFrom, account)
}

// decide is called where the ration would first skip something. It begins the ration, or sets it aside for this term.
func (r *ration) decide(rations bool, termStart uint64) error {
	switch {
	case !rations:
		r.countFrom(never)
	case r.CreditFrom != termStart:
		return uncountedError{termStart}
	default:
		r.From = termStart
		r.chain.logRation(r.From)
	}
	return nil
}

func (c *Chain) logRation(from uint64) {
	if from != never {
		slog.Info("junk is rationed", "rationOnlyFrom", from, "rationOnlyCheck", c.rationCheck(from))
	}
}

// rationCheck goes with each rationOnlyFrom that an executor gives out. Nothing in the feed shows which value is right,
// so a folder takes only one that an executor of this chain has named.
func (c *Chain) rationCheck(from uint64) string {
	return hex.EncodeToString(crypto.Keccak256(rationKey, rawdb.ReadCanonicalHash(c.db, 0).Bytes(), binary.BigEndian.AppendUint64(nil, from))[:8])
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
	if it.entry.Position < r.CreditFrom {
		return
	}
	switch credit := r.credit(it.account); {
	case gas > 0:
		r.changed[it.account] = min(credit+gas/params.EcrecoverGas, MaxCredit)
	case credit > 0:
		r.changed[it.account] = credit - 1
	default:
		r.unpaid++
	}
}

// loadRationing refuses a folder that has executed any position by other rules than the Config's.
func (c *Chain) loadRationing(config Config) (rationing, error) {
	cursor, latest, only := c.Cursor(), config.position(config.RationFrom), config.position(config.RationOnlyFrom)
	used := getValue(c, rationKey, rationing{From: never, Latest: never, CreditFrom: cursor})
	switch {
	case used.Cursor < cursor && (used.From < used.Cursor || used.Latest < cursor):
		return used, fmt.Errorf("an earlier release went on from position %d, and ignored the ration: %w", used.Cursor, errDamaged)
	case latest != used.Latest && used.Latest < cursor:
		return used, fmt.Errorf("its blocks were made with a rationFrom of %d, so the rollup file must keep that", used.Latest)
	case latest != used.Latest && latest < cursor:
		return used, fmt.Errorf("it has reached position %d, so the rollup file's rationFrom may not be earlier", cursor)
	}
	if used.Latest = latest; used.From < used.Cursor {
		if only != used.From && (only != never || used.Named) {
			return used, fmt.Errorf("its junk was rationed from position %d, so the rollup file's rationOnlyFrom must be that", used.From)
		}
		return used, nil
	}
	if used.Cursor < cursor || used.Named {
		used.CreditFrom = cursor
	}
	if only < cursor && only != used.CreditFrom {
		return used, fmt.Errorf("it has reached position %d with no ration, so the rollup file's rationOnlyFrom may not be earlier", cursor)
	}
	if only != never && only != used.From && config.RationOnlyCheck != c.rationCheck(only) {
		return used, fmt.Errorf("the rollup file's rationOnlyCheck is missing, or is not that of a rationOnlyFrom of %d; copy both from the log or error of an executor of this chain, since a wrong position changes blocks", only)
	}
	if used.From, used.Named = only, only != never; used.Named {
		used.CreditFrom = only
	}
	return used, nil
}

func (r *ration) write(batch ethdb.Batch, cursor uint64) error {
	for account, checks := range r.changed {
		if err := putValue(batch, creditKey(account), storedCredit{r.CreditFrom, checks}); err != nil {
			return err
		}
	}
	r.Cursor = cursor
	return putValue(batch, rationKey, r.rationing)
}
