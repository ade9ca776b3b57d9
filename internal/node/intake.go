package node

import (
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/clock"
	"tidewater/internal/gateway"
	"tidewater/internal/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// maxIntake bounds the transactions that wait for the replica. The door has long
// been refusing by then, and frames that it refused whole are not kept.
const maxIntake = 1 << 18

// intake keeps client frames in the order in which they were read, while their
// connections' goroutines parse and hash them side by side.
type intake struct {
	clock *clock.Clock

	mutex   sync.Mutex
	tickets []*ticket
	waiting atomic.Int64 // transactions in them
}

type ticket struct {
	intake   *intake
	stamp    protocol.Stamp
	arrivals []replica.Arrival
	room     [1]replica.Arrival
	client   gateway.Submission // without its transactions, which are only lent
	done     atomic.Bool
}

func (in *intake) receive() *ticket {
	t := &ticket{intake: in}
	in.mutex.Lock()
	t.stamp = in.clock.Now()
	in.tickets = append(in.tickets, t)
	in.mutex.Unlock()
	return t
}

func (t *ticket) Stamp() protocol.Stamp { return t.stamp }

func (t *ticket) Done(s gateway.Submission) {
	defer t.done.Store(true)
	in := t.intake
	if len(s.Txs) == 0 || in.waiting.Load() > maxIntake && !slices.ContainsFunc(s.Txs, func(tx gateway.Item) bool { return tx.Admit }) {
		return
	}
	in.waiting.Add(int64(len(s.Txs)))
	t.arrivals, t.client = t.room[:0], s
	t.client.Txs = nil
	for part := range slices.Chunk(s.Txs, pool.MaxRun) {
		a := replica.Arrival{Stamp: t.stamp, Source: sourceOf(s.Source), Forward: s.Forward, Client: &t.client}
		a.Run = pool.Draft(len(part), func(i int) pool.Item {
			return pool.Item{Body: part[i].Body, ID: part[i].ID, Ref: part[i].Ref}
		})
		for i := range part {
			mark(&a.Refused, i, len(part), !part[i].Admit)
			mark(&a.Verified, i, len(part), part[i].Verified)
		}
		t.arrivals = append(t.arrivals, a)
	}
}

// mark sets a flag in a list that stays nil while none is set.
func mark(flags *[]bool, i, count int, set bool) {
	if !set {
		return
	}
	if *flags == nil {
		*flags = make([]bool, count)
	}
	(*flags)[i] = true
}

func sourceOf(s *gateway.Source) *pool.Source {
	return s.Attachment(func() any {
		return &pool.Source{Drop: func() { s.Drop("a transaction is badly signed") }}
	}).(*pool.Source)
}

// take appends the frames that are ready, in order, and returns the time up to
// which no other can have arrived.
func (in *intake) take(arrivals []replica.Arrival) ([]replica.Arrival, protocol.Stamp) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	horizon, taken := in.clock.Now(), 0
	for _, t := range in.tickets {
		if !t.done.Load() {
			horizon = min(horizon, t.stamp)
			break
		}
		for _, a := range t.arrivals {
			a.Stamp = min(a.Stamp, horizon) // the clock may have been set back at start-up
			arrivals = append(arrivals, a)
			in.waiting.Add(-int64(a.Run.Key.Count()))
		}
		taken++
	}
	in.tickets = slices.Delete(in.tickets, 0, taken)
	return arrivals, horizon - 1
}
