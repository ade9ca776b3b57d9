package executor

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"tidewater/executor/internal/flat"
	"tidewater/grant"
	"tidewater/protocol"
)

const defaultOrders = 1 << 22

// Why Place refuses a call, besides the errors of Spend and ErrFull.
var (
	ErrCancelled  = errors.New("it was cancelled in advance")
	ErrNonceInUse = errors.New("too many of the owner's keys have an open order with that nonce")
)

// Name names an order. Where its Key is zero, it stands for any key of the owner.
type Name struct {
	Owner, Key protocol.PublicKey
	Nonce      uint64
}

// means reports whether two names of one owner and nonce may mean one order.
func (n *Name) means(other *Name) bool {
	return flat.Same(&n.Key, &other.Key) || n.Key == protocol.PublicKey{} || other.Key == protocol.PublicKey{}
}

// OrderID stands for an open order in a venue's own links and tables. It is never zero, and is reused once the order is closed.
type OrderID uint32

// Order is an open order. The venue may change only Data, which consists of integers, bools, arrays and structs.
// A pointer to an Order is good until it is closed, or until the venue's function returns.
type Order[T any] struct {
	Name
	// Position is that of the call that placed it.
	Position uint64
	Data     T

	id           flat.Ref
	account      flat.Ref
	newer, older flat.Ref // among the owner's orders
	twin         flat.Ref // the owner's next order with this nonce
	isTwin       bool
	held         bool
	doomed       bool // a cancel of it waits
	swept        bool // it is doomed, and so are all the older orders of its owner
}

// ID returns the order's.
func (o *Order[T]) ID() OrderID { return OrderID(o.id) }

// Withdrawn reports whether a cancel of a held taker has come. What Release leaves of it is then cancelled at once.
func (o *Order[T]) Withdrawn() bool { return o.doomed }

// account exists while its owner has an open order or a deadline.
type account struct {
	// Deadline is when all its orders are cancelled, or zero. The call at SetAt chose it.
	Deadline protocol.Stamp
	SetAt    uint64
	Newest   flat.Ref
}

// OrdersConfig has a venue's part in the life of its orders. Its functions may Emit, and are optional.
type OrdersConfig[T any] struct {
	// Limit bounds the open orders, and the switches of keys past Config.Keys. The default is 4,194,304.
	Limit int
	// Delay is how long Hold holds a taker, on the settled time. The default is 200 ms.
	Delay time.Duration
	// Release executes a taker whose delay has ended. What it does not close stays open, or is cancelled at once if it is Withdrawn.
	Release func(*Order[T])
	// Revisited gets an order that was given to Revisit, once every order from before that has had its delay.
	Revisited func(*Order[T])
	// Cancelled takes an order off the venue's book. The executor then closes it, and it must close no other. It is never a held taker.
	Cancelled func(*Order[T])
	// Missed tells of a cancel that found no order. If inAdvance, the order is refused when it comes.
	Missed func(name Name, inAdvance bool)
	// Tripped tells that an owner's deadline has passed, just before its orders are cancelled.
	Tripped func(owner protocol.PublicKey)

	// These two only save time, in a venue that outgrows the processor's cache. They may Prefetch, and must change no table.
	// Ahead sees most calls a little early, without its Owner, and returns the nonce of the order that it places or cancels.
	// Near sees an order that may soon be cancelled or released.
	Ahead func(*Call) (nonce uint64)
	Near  func(*Order[T])
}

// Orders keeps a venue's open orders, each with data of type T, and applies the rules on
// nonces, cancels and delayed takers to them. The venue does the matching.
type Orders[T any] struct {
	x        *Executor
	config   OrdersConfig[T]
	open     *flat.Pool[Order[T]]
	byNonce  *flat.Index // the oldest order of each account and nonce
	accounts *flat.Map[protocol.PublicKey, account]
	waiting  *flat.Queue[waiter]
	early    earlyCancels
	switches switches
	// firstCancels has the place in waiting of each doomed taker's first cancel, plus popped. It is by Ref, and neither is saved.
	firstCancels []uint32
	popped       uint32
}

// NewOrders declares the executor's one table of orders. Call it before Open, which reports any mistake.
func NewOrders[T any](x *Executor, config OrdersConfig[T]) *Orders[T] {
	config.Limit, config.Delay = cmp.Or(config.Limit, defaultOrders), cmp.Or(config.Delay, defaultDelay)
	store := x.declare()
	o := &Orders[T]{
		x: x, config: config,
		open:     flat.NewPool[Order[T]](store, "executor/orders", config.Limit),
		accounts: flat.NewMap[protocol.PublicKey, account](store, "executor/accounts", 2*config.Limit+x.config.Keys),
		waiting:  flat.NewQueue[waiter](store, "executor/takers", 2*maxWaiting),
		early:    newEarlyCancels(store, &x.state.Time),
	}
	o.switches.accounts = o.accounts
	o.byNonce = flat.NewIndex(store, config.Limit, func() {
		o.switches.load()
		o.findFirstCancels()
		for ref := range o.open.Refs() {
			if order := o.open.Peek(ref); !order.isTwin {
				o.byNonce.Add(nonceHash(&order.Owner, order.Nonce), ref)
			}
		}
	})
	if config.Delay < 0 {
		store.Err = errors.New("the takers' delay is negative")
	}
	x.orders, x.state.Rules.Delay, x.state.Rules.Orders = o, config.Delay, config.Limit
	return o
}

func nonceHash(owner *protocol.PublicKey, nonce uint64) uint32 { return flat.HashWith(owner, nonce) }

// withNonce returns an owner's oldest order with a nonce, or zero.
func (o *Orders[T]) withNonce(name *Name) flat.Ref {
	for ref := range o.byNonce.Candidates(nonceHash(&name.Owner, name.Nonce)) {
		if order := o.open.Peek(ref); order.Nonce == name.Nonce && flat.Same(&order.Owner, &name.Owner) {
			return ref
		}
	}
	return 0
}

func (o *Orders[T]) hasAccount(owner *protocol.PublicKey) bool { return o.accounts.Find(owner) != 0 }

func (o *Orders[T]) checkLimit() error {
	if room := o.config.Limit + o.x.config.Keys; o.switches.Len() > room {
		return fmt.Errorf("it has %d switches, so Limit and Keys cannot add up to %d", o.switches.Len(), room)
	}
	return nil
}

// Place spends a call's nonce and opens its order, or says why the venue must ignore the call.
// The venue then puts the order on its book, holds it, or closes it.
func (o *Orders[T]) Place(call *Call, data T) (*Order[T], error) {
	if err := o.x.Spend(call); err != nil {
		return nil, err
	}
	name := Name{call.Owner, call.Key, call.Nonce}
	if call.Granted() && o.early.stops(name) {
		return nil, ErrCancelled
	}
	return o.add(&name, call.Entry.Position, data)
}

// accountOf returns an owner's account, which it may add. There is room for one for each order, and for each switch that may be set.
func (o *Orders[T]) accountOf(owner *protocol.PublicKey) flat.Ref {
	if ref := o.accounts.Find(owner); ref != 0 {
		return ref
	}
	return o.accounts.Add(owner)
}

func (o *Orders[T]) dropIfIdle(ref flat.Ref) {
	if a := &o.accounts.Peek(ref).Value; a.Newest == 0 && a.Deadline == 0 {
		o.accounts.Remove(ref)
	}
}

func (o *Orders[T]) add(name *Name, position uint64, data T) (*Order[T], error) {
	if o.open.Full() || o.accounts.Full() && !o.hasAccount(&name.Owner) {
		return nil, ErrFull
	}
	last := o.withNonce(name)
	for twins := 1; last != 0 && o.open.Peek(last).twin != 0; last = o.open.Peek(last).twin {
		if twins++; twins == grant.KeysOfOwner {
			return nil, ErrNonceInUse
		}
	}
	ref, order := o.open.Add()
	order.Name, order.Position, order.Data, order.id, order.account = *name, position, data, ref, o.accountOf(&name.Owner)
	if order.isTwin = last != 0; order.isTwin {
		o.open.At(last).twin = ref
	} else {
		o.byNonce.Add(nonceHash(&name.Owner, name.Nonce), ref)
	}
	o.list(order)
	return order, nil
}

// list makes an order its owner's newest.
func (o *Orders[T]) list(order *Order[T]) {
	a := o.accounts.Value(order.account)
	if order.newer, order.older = 0, a.Newest; a.Newest != 0 {
		o.open.At(a.Newest).newer = order.id
	}
	a.Newest = order.id
}

func (o *Orders[T]) unlist(order *Order[T]) {
	if order.older != 0 {
		o.open.At(order.older).newer = order.newer
	}
	if order.newer != 0 {
		o.open.At(order.newer).older = order.older
	} else {
		o.accounts.Value(order.account).Newest = order.older
	}
}

// Close forgets an order that is filled or dropped, and zeroes it. Its nonce stays spent. Closing it again does nothing.
func (o *Orders[T]) Close(order *Order[T]) {
	if order.id == 0 {
		return
	}
	if order.isTwin {
		before := o.open.At(o.withNonce(&order.Name))
		for before.twin != order.id {
			before = o.open.At(before.twin)
		}
		before.twin = order.twin
	} else {
		hash := nonceHash(&order.Owner, order.Nonce)
		if o.byNonce.Remove(hash, order.id); order.twin != 0 {
			o.open.At(order.twin).isTwin = false
			o.byNonce.Add(hash, order.twin)
		}
	}
	o.unlist(order)
	o.dropIfIdle(order.account)
	o.open.Remove(order.id)
}

// Get returns the open order with an ID, or nil for zero.
func (o *Orders[T]) Get(id OrderID) *Order[T] {
	if id == 0 {
		return nil
	}
	return o.open.At(flat.Ref(id))
}

// Len returns the number of open orders, held takers included.
func (o *Orders[T]) Len() int { return o.open.Len() }

// Resting yields the open orders that are not held, in an order that is the same on every copy. The loop may close orders.
// It takes time for every order, so a large venue uses it only after Open, to rebuild an index of its own.
func (o *Orders[T]) Resting() iter.Seq[*Order[T]] {
	return func(yield func(*Order[T]) bool) {
		for ref := range o.open.Refs() {
			if order := o.open.At(ref); order.id != 0 && !order.held && !yield(order) {
				return
			}
		}
	}
}
