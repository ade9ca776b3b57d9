package consensus

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/protocol"
)

const ms = time.Millisecond

// network runs machines on fake hosts in simulated time. One seed gives one history.
type network struct {
	t       testing.TB
	random  *rand.Rand
	genesis *protocol.Genesis
	keys    []*protocol.PrivateKey
	tick    time.Duration
	nodes   []*node // one for each operator, then any twins
	judge   *judge

	now    time.Duration
	events events
	serial int

	delay func(from, to int) time.Duration
	// jitter is the most that is added one way. Links keep their order unless lossy.
	jitter time.Duration
	// loss is the share of messages lost, and also the share repeated.
	loss float64
	// drop, if set, loses chosen messages.
	drop func(from, to *node, m Message) bool
	// unchecked skips Verify, for runs with a quorum that the genesis does not allow.
	unchecked bool
	arrivals  map[[2]*node]time.Duration
}

type event struct {
	at     time.Duration
	serial int
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func testGenesis(t testing.TB, n int, tick time.Duration, leaders []int) (*protocol.Genesis, []*protocol.PrivateKey) {
	draft := protocol.Genesis{Name: "test", Leaders: leaders, Params: protocol.Params{Tick: protocol.SpanOf(tick)}}
	var keys []*protocol.PrivateKey
	for i := range n {
		keys = append(keys, protocol.KeyFromSeed([32]byte{1, byte(i)}))
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint(i), Key: keys[i].Public()})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	return g, keys
}

// newNetwork returns n stopped nodes that are 20 ms apart.
func newNetwork(t testing.TB, seed uint64, n int, tick time.Duration, leaders ...int) *network {
	w := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), tick: tick, arrivals: map[[2]*node]time.Duration{}}
	w.genesis, w.keys = testGenesis(t, n, tick, leaders)
	w.delay = func(int, int) time.Duration { return 20 * ms }
	w.judge = newJudge(w)
	for operator := range n {
		w.addNode(operator)
	}
	return w
}

func (w *network) addNode(operator int) *node {
	added := &node{network: w, operator: operator, syncTime: 2 * ms, executeTime: ms}
	w.nodes = append(w.nodes, added)
	return added
}

func (w *network) startAll() *network {
	for _, node := range w.nodes {
		node.start()
	}
	return w
}

func (w *network) after(delay time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + delay, w.serial, run})
}

func (w *network) run(span time.Duration) {
	end := w.now + span
	for len(w.events) > 0 && w.events[0].at <= end {
		next := heap.Pop(&w.events).(event)
		w.now = next.at
		next.run()
	}
	w.now = end
}

func (w *network) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

// carry runs arrive at every node of an operator that the sender can reach.
func (w *network) carry(from *node, operator int, m Message, arrive func(*node)) {
	for _, to := range w.nodes {
		if to.operator != operator || to.side != from.side || to.machine == nil || m != nil && w.drop != nil && w.drop(from, to, m) {
			continue
		}
		copies := 1
		if w.loss > 0 && w.random.Float64() < 2*w.loss {
			copies = 2 * w.random.IntN(2)
		}
		for range copies {
			at := w.now + w.delay(from.operator, operator) + w.upTo(w.jitter)
			if link := [2]*node{from, to}; w.loss == 0 {
				at = max(at, w.arrivals[link])
				w.arrivals[link] = at
			}
			to.after(at-w.now, func() { arrive(to) })
		}
	}
}

func (w *network) send(from *node, to int, m Message) {
	w.carry(from, to, m, func(to *node) {
		if to.machine.Needs(m) {
			to.machine.Step(w.now, from.operator, m)
		}
	})
}

// partition puts the given nodes on a side of their own. With none, it heals.
func (w *network) partition(apart ...*node) {
	before := map[*node]int{}
	for _, node := range w.nodes {
		before[node], node.side = node.side, 0
	}
	for _, node := range apart {
		node.side = 1
	}
	for _, a := range w.nodes {
		for _, b := range w.nodes {
			if a.machine != nil && before[a] != before[b] && a.side == b.side {
				a.after(0, func() { a.machine.Connected(b.operator) })
			}
		}
	}
}

// live returns the honest nodes that are running.
func (w *network) live() (nodes []*node) {
	for _, node := range w.nodes {
		if node.machine != nil && !w.judge.liars[node.operator] {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// leader returns the node that leads the first live node's view.
func (w *network) leader() *node { return w.nodes[w.live()[0].machine.Status().Leader] }

// current reports whether every live node votes, and is final to within age.
func (w *network) current(age time.Duration) bool {
	for _, node := range w.live() {
		if !node.machine.Status().Voting || node.age() > age {
			return false
		}
	}
	return true
}

// settle demands that the network becomes current within limit.
func (w *network) settle(limit time.Duration) {
	w.t.Helper()
	for end := w.now + limit; !w.current(time.Second + 5*w.tick); w.run(10 * ms) {
		if w.now > end {
			for _, node := range w.live() {
				w.t.Logf("operator %d: age %v, %+v, timed out to %d, amnesia %d",
					node.operator, node.age(), node.machine.Status(), node.machine.promises.timedOut, node.machine.promises.amnesia)
			}
			w.t.Fatalf("not current after %v, at %v", limit, w.now)
		}
	}
}

func (w *network) wantViewChanges(most uint64) {
	w.t.Helper()
	for _, node := range w.live() {
		if got := node.machine.Status().ViewChanges; got > most {
			w.t.Fatalf("operator %d changed view %d times, want at most %d", node.operator, got, most)
		}
	}
}
