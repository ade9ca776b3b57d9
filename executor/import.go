package executor

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"tidewater/grant"
	"tidewater/protocol"
)

const ownNoncesTable = "executor/own-nonces"

// Past is the state of a venue that executed the feed by itself. One that only wants to start late sets just Next.
type Past struct {
	// Next is the first position to execute, and Time that of the entry before it.
	Next uint64
	Time protocol.Stamp
	// Nonces has up to 128 of each account's highest spent nonces. The nonces of an
	// owner of granted keys count as spent for all the keys that it has granted so far.
	Nonces map[protocol.PublicKey][]uint64
	// Logged is how much of the folder's events.log to keep.
	Logged int64
	// Grants has the records that the folder's grants.db may lack. Shelved is the sum of the CRC-32s of all
	// names and records, once it has them. If it is nil, there is no such file yet.
	Grants  grant.Table
	Shelved *uint32
}

// Import starts a new folder from a past. Only Config.Begin may call it, and only once.
// The state's hashes then differ from those of a replay, so start other copies from this folder.
func (x *Executor) Import(past Past) error {
	if x.execute == nil || x.publisher != nil || x.saver.imported || x.state.Next > 0 {
		return errors.New("only Begin may call Import, and only once")
	}
	if len(past.Nonces) > x.config.Keys {
		return ErrTooManyKeys
	}
	k := &x.saver.kept
	k.Logged, k.Records, x.saver.imported = past.Logged, past.Grants.Records(), true
	for name, record := range k.Records {
		k.Shelved += checksum([]byte(name), record)
	}
	if past.Shelved != nil {
		k.Shelved = *past.Shelved
	}
	x.state.Next, x.state.Time, x.state.Shared = past.Next, past.Time, k.Shelved != 0
	for _, account := range slices.SortedFunc(maps.Keys(past.Nonces), func(a, b protocol.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		key := x.nonces.signers.Add(&account)
		for _, nonce := range past.Nonces[account] {
			_ = x.nonces.add(key, nonce, func() bool { return false }) // a refused nonce is as good as spent
		}
	}
	x.state.OldKeys, x.state.OldTime = x.nonces.signers.Highest(), past.Time
	return nil
}

// checkShared refuses what an owner's keys spent together, in an imported past. Such
// a window no longer moves. If one key pushed it into the future, only its own nonces count.
func (x *Executor) checkShared(call *Call, nonce uint64) error {
	if !x.state.Shared || !call.Granted() || x.ownNonces.Find(&call.Key) != 0 {
		return nil
	}
	owner := x.nonces.signers.Find(&call.Owner)
	err := x.nonces.check(owner, nonce)
	if errors.Is(err, ErrNonceTooLow) && timeOf(x.nonces.window(x.nonces.signers.Value(owner))[0]) > x.state.Time {
		return nil
	}
	return err
}

// exemptFromShared notes the first grant of a key, if its owner has shared nonces.
func (x *Executor) exemptFromShared(m *grant.Message) {
	if x.state.Shared && x.nonces.signers.Find(&m.Owner) != 0 && !x.ownNonces.Full() && x.NewRules() {
		x.ownNonces.Add(&m.Key)
	}
}

// Import opens an order of a past, which the call at a position placed. Only Config.Begin may call it.
func (o *Orders[T]) Import(name Name, position uint64, data T) (*Order[T], error) {
	return o.add(&name, position, data)
}

// ImportTaker is Import for a held taker. Give takers and their cancels in the order in which they wait.
func (o *Orders[T]) ImportTaker(name Name, entry protocol.Entry, data T) error {
	order, err := o.add(&name, entry.Position, data)
	if err != nil {
		return err
	}
	o.x.cause = cause{entry.Position, entry.Time}
	return o.Hold(order)
}

// ImportCancel adds a cancel that waits behind a taker.
func (o *Orders[T]) ImportCancel(name Name, entry protocol.Entry) error {
	if o.waiting.Len() >= maxWaiting {
		return ErrTooManyTakers
	}
	if ref := o.withNonce(&name); ref != 0 && o.open.Peek(ref).held && o.open.Peek(ref).Name == name {
		o.x.cause = cause{entry.Position, entry.Time}
		o.doom(o.open.At(ref))
	} else {
		o.waiting.Push(waiter{Time: entry.Time, Position: entry.Position, Name: name})
	}
	return nil
}
