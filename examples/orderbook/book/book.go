// Package book is an exchange of many markets on package executor. It matches by price, and then by arrival.
// It has no money. docs/venue.md lists its payloads and events.
package book

import (
	"cmp"
	"errors"
	"time"

	"tidewater/executor"
	"tidewater/protocol"
)

// version rises with every change of the book's rules. Versions up to 4 had no executor.
const version = 5

// maxOrders has room for all that may rest, and for the takers that may wait.
const maxOrders = 1 << 23

var errNoOrder = errors.New("not an order")

// terms is the book's part of an open order.
type terms struct {
	Quantity, Price uint64 // the quantity is what is left
	// Arrival rises with the moment at which it came to rest.
	Arrival       uint64
	Before, After executor.OrderID // in its queue
	Market        Market
	Sells         bool
	Queue         uint8
}

type order = executor.Order[terms]

// Book is one copy of the exchange. Call its executor's Run, and then Close.
type Book struct {
	*executor.Executor
	orders *executor.Orders[terms]
	// These follow from the orders, and so are not saved.
	sides   [markets][2]side
	resting int

	delay    time.Duration // of takers, or zero for the executor's default
	requests [8]parsed     // by position
	scratch  []byte
}

// Open opens a book with a config that has the folder, the network, the origins and the outputs. The
// book sets the rest. earlier is needed only for a folder of release 0.6.0 or before.
func Open(config executor.Config, earlier Earlier) (*Book, error) {
	b := new(Book)
	if err := b.open(config, func() error { return b.adopt(config, earlier) }); err != nil {
		return nil, err
	}
	if err := retire(config.Dir); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func (b *Book) open(config executor.Config, begin func() error) error {
	config.Venue.Name, config.Version, config.Begin = cmp.Or(config.Venue.Name, "orderbook"), version, begin
	config.Granted, config.Refused, config.Line, config.Decode = b.tellGrant, b.reject, appendLine, decode
	b.Executor = executor.New(config)
	b.orders = executor.NewOrders(b.Executor, executor.OrdersConfig[terms]{
		Limit: maxOrders, Delay: b.delay, Release: b.take, Revisited: b.revisit, Cancelled: b.cancel, Missed: b.tellMiss,
		Tripped: b.tellTrip, Ahead: b.readAhead, Near: b.fetchAround,
	})
	if err := b.Open(b.execute); err != nil {
		return err
	}
	b.rebuildSides()
	return nil
}

// execute runs one call. The network orders any bytes, so a payload that makes no sense is an event, never an error.
func (b *Book) execute(call *executor.Call) {
	var err error
	switch r := b.requestOf(call); {
	case r.verb == place:
		err = b.place(call, r.terms)
	case r.verb == cancelOne:
		b.orders.Cancel(call, r.number)
	case r.verb == cancelOf && call.Granted():
		b.orders.CancelOf(call, r.number, r.key)
	case r.verb == cancelAll:
		b.tell(nameOf(call), &event{kind: cancellingAll})
		b.orders.CancelAll(call)
	case r.verb == cancelAllAfter:
		wait := time.Duration(min(r.number, 1<<32)) * time.Millisecond
		if err = b.orders.CancelAllAfter(call, wait); err == nil {
			b.tell(nameOf(call), &event{kind: switchSet, quantity: r.number})
		}
	default:
		err = errNoOrder
	}
	if err != nil {
		b.reject(call, err)
	}
}

func nameOf(call *executor.Call) *executor.Name {
	return &executor.Name{Owner: call.Owner, Key: call.Key, Nonce: call.Nonce}
}

// place executes an order at once, unless it takes liquidity.
func (b *Book) place(call *executor.Call, t terms) error {
	o, err := b.orders.Place(call, t)
	switch {
	case err != nil:
		return err
	case !b.crosses(&t):
		b.rest(o, direct)
	default:
		placed := *o // a failed Hold closes it
		if err := b.orders.Hold(o); err != nil {
			b.tellOrder(&placed, &event{kind: dropped, reason: err.Error()})
		}
	}
	return nil
}

func (b *Book) cancel(o *order) {
	b.tellOrder(o, &event{kind: cancelled})
	b.unrest(o)
}

func (b *Book) drop(o *order, why error) {
	b.tellOrder(o, &event{kind: dropped, reason: why.Error()})
	b.orders.Close(o)
}

func (b *Book) tellTrip(owner protocol.PublicKey) {
	b.tell(&executor.Name{Owner: owner}, &event{kind: switchTripped})
}
