package rollup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"

	"tidewater/protocol"
)

// slotLength is the span of entries' times that share a block.
const slotLength = 100 * protocol.Millisecond

// checksAhead is how far ahead of the executor other cores check the signatures that it is likely to need.
const checksAhead = 64

// executor cuts the feed into blocks. The entries alone decide where a block
// ends. A certificate only lets the executor end it sooner.
type executor struct {
	chain  *Chain
	report func(progress) error
	// rations reports whether the network's rules at a position call for the ration.
	rations func(position uint64) (bool, error)
	progress
	ration ration

	slotEnd protocol.Stamp // zero if nothing has come since the last cut
	next    uint64
	draft   *draft // nil until the slot has a transaction
}

func newExecutor(chain *Chain, rations func(uint64) (bool, error), report func(progress) error) executor {
	e := executor{chain: chain, rations: rations, report: report, progress: progress{head: chain.CurrentHeader(), cursor: chain.Cursor()},
		ration: ration{rationing: chain.rationing, chain: chain}}
	e.ration.nextBlock()
	return e
}

// draft is the block that is being filled.
type draft struct {
	header   *types.Header
	state    *state.StateDB
	evm      *vm.EVM
	gas      *core.GasPool
	txs      types.Transactions
	receipts types.Receipts
	executed map[common.Hash]bool
	ration   *ration
}

func (e *executor) apply(items []item) error {
	ahead := 0
	for i := range items {
		it := &items[i]
		if err := e.settle(it.entry.Time); err != nil {
			return err
		}
		e.slotEnd, e.next = (it.entry.Time/slotLength+1)*slotLength, it.entry.Position+1
		e.time = max(e.time, it.entry.Time)
		termStart := max(it.termStart, e.chain.from)
		e.ration.reach(it.entry.Position, termStart)
		if it.tx == nil {
			continue
		}
		if e.draft == nil {
			if err := e.begin(it.entry.Time); err != nil {
				return err
			}
		}
		for ahead = max(ahead, i+1); ahead < min(i+checksAhead, len(items)); ahead++ {
			if next := &items[ahead]; next.tx != nil && e.draft.screen(next) == nil {
				go next.check() //nolint:errcheck // execute gets the same error
			}
		}
		if err := e.take(it, termStart); err != nil {
			return err
		}
		if e.draft.gas.Used() > GasLimit-params.MaxTxGas { // the next one might not fit
			if err := e.cut(); err != nil {
				return err
			}
		}
	}
	return nil
}

// settle ends the open slot if time is past it. The caller guarantees that no
// later entry has an earlier time.
func (e *executor) settle(time protocol.Stamp) error {
	if e.slotEnd == 0 || time < e.slotEnd {
		return nil
	}
	return e.cut()
}

// caughtUp is told of a certificate that covers exactly the entries so far.
func (e *executor) caughtUp(result *protocol.Result) error {
	if err := e.settle(result.Time); err != nil {
		return err
	}
	e.time = max(e.time, result.Time)
	return e.report(progress{head: e.head, cursor: e.cursor, time: e.time}) // the open slot's outcomes wait for its cut
}

func (e *executor) begin(time protocol.Stamp) error {
	parent := e.head
	db, err := e.chain.state(parent)
	if err != nil {
		return err
	}
	header := types.CopyHeader(parent)
	header.ParentHash, header.Number, header.Time = parent.Hash(), new(big.Int).Add(parent.Number, common.Big1), uint64(time.Time().Unix())
	evm := vm.NewEVM(core.NewEVMBlockContext(header, e.chain.Ancestors(), nil), db, e.chain.Config(), vm.Config{})
	e.draft = &draft{header: header, state: db, evm: evm, gas: core.NewGasPool(GasLimit),
		executed: map[common.Hash]bool{}, ration: &e.ration}
	return nil
}

var errRepeat = fmt.Errorf("%w: it is in this block already", core.ErrNonceTooLow)

// screen says why an item is skipped with no check of its signature, if it is.
func (d *draft) screen(it *item) error {
	switch {
	case d.executed[it.tx.Hash()]:
		return errRepeat
	case !d.ration.admits(it):
		return ErrUnchecked
	}
	return nil
}

// take adds an item's transaction to the draft or skips it, and notes the outcome.
func (e *executor) take(it *item, termStart uint64) error {
	skipped := e.draft.screen(it)
	if errors.Is(skipped, ErrUnchecked) && e.ration.From == never {
		rations, err := e.rations(it.entry.Position)
		if err != nil {
			return err
		}
		if err := e.ration.decide(rations, termStart); err != nil {
			return err
		}
		return e.take(it, termStart)
	}
	if skipped == nil {
		var gas uint64
		gas, skipped = e.draft.execute(it, e.chain.Signer)
		e.ration.charge(it, gas)
	}
	e.outcomes = append(e.outcomes, Outcome{it.tx.Hash(), it.entry.Position, it.account, skipped})
	return nil
}

// execute returns the gas that a transaction paid for, or says why it is invalid and leaves no trace. One that reverts is valid.
func (d *draft) execute(it *item, signer types.Signer) (uint64, error) {
	if err := it.check(); err != nil {
		return 0, err
	}
	tx := it.tx
	message, err := core.TransactionToMessage(tx, signer, d.header.BaseFee)
	if err != nil {
		return 0, err
	}
	before, gas := d.state.Snapshot(), d.gas.Snapshot()
	d.state.SetTxContext(tx.Hash(), len(d.txs), uint32(len(d.txs)+1))
	receipt, _, err := core.ApplyTransactionWithEVM(context.Background(), message, d.gas, d.state, d.header.Number, common.Hash{}, d.header.Time, tx, d.evm)
	if err != nil {
		d.state.RevertToSnapshot(before)
		d.gas.Set(gas)
		return 0, err
	}
	d.txs, d.receipts, d.executed[tx.Hash()] = append(d.txs, tx), append(d.receipts, receipt), true
	return receipt.GasUsed, nil
}

// cut writes the cursor, with a block if anything was executed, and reports that. A recount only compares the block.
func (e *executor) cut() error {
	block, receipts, err := e.seal()
	if err != nil {
		return err
	}
	if e.cursor = e.next; e.ration.recounting {
		err = e.chain.match(e.head, e.head.Number.Uint64())
	} else if err = e.chain.write(e.next, &e.ration, block, receipts); err == nil {
		err = e.report(e.progress)
	}
	e.slotEnd, e.outcomes, e.draft = 0, nil, nil
	e.ration.nextBlock()
	return err
}

// seal makes the draft the head, if anything was executed.
func (e *executor) seal() (_ *types.Block, _ types.Receipts, err error) {
	d := e.draft
	if d == nil {
		return nil, nil, nil
	}
	defer d.evm.Release()
	if err := e.chain.store.check(d.state.Error()); err != nil || len(d.receipts) == 0 { // a failed read must not pass for an empty account
		return nil, nil, err
	}
	if e.ration.recounting {
		d.header.Root = d.state.IntermediateRoot(d.evm.GetRules())
	} else if d.header.Root, err = d.state.Commit(d.evm.GetRules(), d.header.Number.Uint64()); err != nil {
		return nil, nil, e.chain.store.check(err)
	}
	d.header.GasUsed, d.header.Extra = d.gas.Used(), binary.BigEndian.AppendUint64(nil, e.next)
	block := types.NewBlock(d.header, &types.Body{Transactions: d.txs, Withdrawals: types.Withdrawals{}}, d.receipts, trie.NewStackTrie(nil))
	e.head = block.Header()
	return block, d.receipts, nil
}
