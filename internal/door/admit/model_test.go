package admit

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	step = 10 * time.Millisecond
	// capacity is the model's, unless a test changes it.
	capacity = 12_000
	// heldLag is the longest that the feed may trail once an overload has settled. Real machines need that much queue to stay busy.
	heldLag = 1500 * time.Millisecond
	// apart is how many steps later each operator sees a frame, or the feed, than the one before.
	apart = 3
	// grantDelay is how long a grant takes to show in the offer.
	grantDelay = 200 * time.Millisecond
)

// network is a queue of fixed capacity behind five operators. It orders whatever any of them admits.
type network struct {
	*testing.T
	random    *rand.Rand
	operators []*operator
	// makers and retail are the usual senders, and senders has those and any others.
	makers, retail *sender
	senders        []*sender

	capacity float64       // weight a second
	delay    time.Duration // the lag of an empty queue
	lead     time.Duration // how far the watermark runs ahead of the feed
	room     int
	memory   int           // Strain.BytesPerSecond
	farther  time.Duration // how much longer than grantDelay a grant takes
	doorWait time.Duration
	wasted   float64 // the share of what is admitted that is refused later, as by a stream's queue
	doorsUse float64 // the share of a call's cost that is paid as it is admitted, and so ahead of the queue
	busy     float64 // the share of its processors that each operator says a full load takes, or zero
	lumpy    bool    // makes the feed show nothing of a backlog until all of it is done

	now      time.Duration
	arriving []*batch // the latest last
	queue    []*batch
	finished []*batch
	owed     float64       // by the doors
	stalled  time.Duration // when there last was no capacity
	lumpEnd  time.Duration
	shown    []int     // how many batches were finished, as the feed showed it at each step
	streams  []*stream // those that last, by their numbers
	told     []telling // on their way to the clients
	outcome  outcome
}

type operator struct {
	*Controller
	poll   *Poll
	window backlog.Window
	sheds  bool
	read   int           // batches of the feed
	slow   time.Duration // its own lag, on top of the others'
	lie    *Wish         // what it tells the others, if it lies
}

func (o *operator) list(it *deskapi.Item) { o.window.List(float64(advice.Weigh(it.Body.Tx())), 1) }

// stream is one client's connections to all operators.
type stream struct {
	ends  [5]Connection
	doors [5]struct {
		allowance float32
		meter     *Meter
	}
	heard   [5]float64 // or zero
	paid    time.Duration
	rate    float64
	backlog time.Duration
}

// telling is one operator's whole list of grants.
type telling struct {
	at     time.Duration
	from   int
	grants []deskapi.Grant
}

// takes stands for one operator's door.
func (s *stream) takes(now time.Duration, operator int, items []deskapi.Item) bool {
	door := &s.doors[operator]
	if door.allowance == 0 {
		door.meter = nil
		return true
	}
	door.meter = cmp.Or(door.meter, NewMeter(now))
	door.meter.SetBacklog(s.backlog)
	return door.meter.Take(now, door.allowance, float32(len(items))*advice.Weigh(items[0].Body.Tx()), func() float64 { return Lot(&items[0].ID) })
}

// affords keeps to the second lowest allowance, as a client does.
func (s *stream) affords(now time.Duration, weight float32) bool {
	rates := s.heard
	for i := range rates {
		rates[i] = cmp.Or(rates[i], unlimited)
	}
	if slices.Sort(rates[:]); rates[1] > s.rate && s.paid > now {
		s.paid = now + time.Duration(float64(s.paid-now)*s.rate/rates[1])
	}
	if s.rate = rates[1]; s.paid > now+protocol.Heartbeat {
		return false
	}
	s.paid = max(s.paid, now) + time.Duration(float64(weight)/rates[1]*float64(time.Second))
	return true
}

// batch is what all senders sent in one step.
type batch struct {
	at      time.Duration
	items   []deskapi.Item
	ends    []int
	streams []*stream
	senders []*sender
	codes   [5][]protocol.Code
	txs     []protocol.Unit // admitted
	left    float64
}

// sender is one kind of client.
type sender struct {
	rate    float64 // transactions a second
	frame   int     // the mean length of its frames
	size    int     // of its transactions
	heeds   bool
	account func() uint64
	merges  bool // its frames mix accounts

	// It has so many connections, or a new one for each frame if that is zero.
	connections uint64
	streams     map[uint64]*stream
	bodies      map[uint64]protocol.Tx
	due         float64
	// These are counted since the start of the last run.
	wanted, heldBack, admitted int
}

func (n *network) streamOf(s *sender, account uint64) *stream {
	if s.connections == 0 {
		return new(stream)
	}
	if account %= s.connections; s.streams[account] == nil {
		st := new(stream)
		for i := range st.ends {
			st.ends[i] = Connection{Door: n, Stream: deskapi.Stream(len(n.streams))}
		}
		s.streams[account], n.streams = st, append(n.streams, st)
	}
	return s.streams[account]
}

func (s *sender) share() float64 { return float64(s.admitted) / float64(max(s.wanted, 1)) }

type outcome struct {
	wanted, heldBack, refused, disputed int
	holes                               int     // the part of refused that is on lasting connections
	used                                float64 // of the capacity
	worstLag, worstWait                 time.Duration
	worstBacklog                        int
}

func (o outcome) lost() int { return o.heldBack + o.refused }

func newNetwork(t *testing.T, reserved ...map[protocol.PublicKey]float32) *network {
	t.Parallel()
	return seededNetwork(t, 4, reserved...)
}

func seededNetwork(t *testing.T, seed uint64, reserved ...map[protocol.PublicKey]float32) *network {
	n := &network{T: t, random: rand.New(rand.NewPCG(3, seed)), capacity: capacity, delay: 450 * time.Millisecond, shown: []int{0}}
	n.restart(append(reserved, nil)[0])
	heavy, light := rand.NewZipf(n.random, 1.1, 1, 63), rand.NewZipf(n.random, 1.05, 8, 2_000_000)
	n.makers = n.add(&sender{frame: 4, connections: 32, account: heavy.Uint64})
	n.retail = n.add(&sender{account: func() uint64 { return 1000 + light.Uint64() }})
	return n
}

// restart gives all operators new controllers.
func (n *network) restart(reserved map[protocol.PublicKey]float32) {
	n.operators, n.streams, n.told = make([]*operator, 5), nil, nil
	for _, s := range n.senders {
		clear(s.streams)
	}
	for i := range n.operators {
		o := &operator{poll: NewPoll(5, i), read: len(n.finished)}
		o.Controller = New(Config{Seed: n.random.Uint64(), Reserved: reserved, Agree: func(wish Wish) Wish {
			if o.lie != nil {
				wish = *o.lie
			}
			level, message := o.poll.Agree(n.now, protocol.SpanOf(n.now), wish)
			for _, peer := range n.operators {
				if message != nil && peer != o {
					if err := peer.poll.Hear(n.now, i, message); err != nil {
						n.Fatal(err)
					}
				}
			}
			return level
		}})
		n.operators[i] = o
	}
}

func (n *network) add(s *sender) *sender {
	s.frame, s.size, s.bodies = max(s.frame, 1), max(s.size, 180), map[uint64]protocol.Tx{}
	s.streams, n.senders = map[uint64]*stream{}, append(n.senders, s)
	return s
}

// freshKeys adds a sender that never uses an account twice.
func (n *network) freshKeys(rate float64) *sender {
	return n.add(&sender{rate: rate, frame: 16, connections: 100, merges: true, account: func() uint64 { return n.random.Uint64() | 1<<63 }})
}

// oneAccount adds a sender with one account.
func (n *network) oneAccount(rate float64) *sender {
	account := uint64(len(n.senders)) << 32
	return n.add(&sender{rate: rate, connections: 1, account: func() uint64 { return account }})
}

func body(account uint64, size int) protocol.Tx {
	tx := make(protocol.Tx, size)
	binary.BigEndian.PutUint64(tx[10:], account)
	return tx
}

func item(random *rand.Rand, now time.Duration, tx protocol.Tx) (it deskapi.Item) {
	binary.BigEndian.PutUint64(it.ID[:], uint64((now+30*time.Second).Milliseconds())<<16)
	binary.BigEndian.PutUint64(it.ID[24:], random.Uint64())
	it.Body, it.Ref = protocol.Unit(tx), protocol.Ref(it.ID)
	return it
}

// run plays the usual senders at a multiple of the model's capacity, and any others at their own rates.
func (n *network) run(length time.Duration, load float64) outcome {
	n.makers.rate, n.retail.rate, n.outcome = 0.86*load*capacity, 0.14*load*capacity, outcome{}
	for _, s := range n.senders {
		s.wanted, s.heldBack, s.admitted = 0, 0, 0
	}
	for end := n.now + length; n.now < end; {
		n.now += step
		n.send()
		n.judge()
		n.order(float64(step) / float64(length))
		n.observe()
	}
	return n.outcome
}

// catchUp runs until the feed is within MaxLag.
func (n *network) catchUp(load float64) {
	for lag := 2 * MaxLag; lag > MaxLag; {
		lag = n.run(Interval, load).worstLag
	}
}

// pause takes the capacity away for a while.
func (n *network) pause(length time.Duration, load float64) outcome {
	defer func(before float64) { n.capacity = before }(n.capacity)
	n.capacity = 0
	return n.run(length, load)
}

// send offers a step's frames. 15% of the flow comes in pulses, four a second.
func (n *network) send() {
	for len(n.told) > 0 && n.told[0].at+grantDelay+n.farther <= n.now {
		for _, s := range n.streams {
			s.heard[n.told[0].from] = 0
		}
		for _, grant := range n.told[0].grants {
			n.streams[grant.Stream].heard[n.told[0].from] = float64(grant.Rate)
		}
		n.told = n.told[1:]
	}
	pulse := 0.85
	if n.now/step%25 < 2 {
		pulse += 0.15 * 25 / 2
	}
	b := &batch{at: n.now}
	for _, s := range n.senders {
		for s.due += pulse * s.rate * step.Seconds(); s.due > 0; {
			length, account := 1+n.random.IntN(2*s.frame-1), s.account()
			from := n.streamOf(s, account)
			s.due -= float64(length) * n.random.ExpFloat64()
			for range length {
				if s.merges {
					account = s.account()
				}
				tx := s.bodies[account]
				if tx == nil {
					if tx = body(account, s.size); len(s.bodies) < 1000 {
						s.bodies[account] = tx
					}
				}
				if it := item(n.random, n.now, tx); !s.heeds || from.affords(n.now, advice.Weigh(tx)) {
					b.items, b.senders = append(b.items, it), append(b.senders, s)
				} else {
					s.wanted, s.heldBack, n.outcome.wanted, n.outcome.heldBack = s.wanted+1, s.heldBack+1, n.outcome.wanted+1, n.outcome.heldBack+1
				}
			}
			b.ends, b.streams = append(b.ends, len(b.items)), append(b.streams, from)
		}
	}
	n.arriving = append(n.arriving, b)
}

// judge has each operator judge the batch that reaches it now, and queues the one that all have seen.
func (n *network) judge() {
	for i, o := range n.operators {
		if at := len(n.arriving) - 1 - apart*i; at >= 0 {
			b := n.arriving[at]
			b.codes[i] = make([]protocol.Code, len(b.items))
			o.Judge(n.now, b.items, b.meter(n.now, n.doorWait, i), b.codes[i])
			for k, code := range b.codes[i] {
				if code == 0 {
					o.list(&b.items[k])
				}
			}
		}
	}
	if len(n.arriving) <= apart*4 {
		return
	}
	b := n.arriving[0]
	n.arriving, n.queue = n.arriving[1:], append(n.queue, b)
	for k, it := range b.items {
		b.senders[k].wanted++
		n.outcome.wanted++
		if !slices.ContainsFunc(b.codes[:], func(codes []protocol.Code) bool { return codes[k] == 0 }) {
			if n.outcome.refused++; b.senders[k].connections > 0 {
				n.outcome.holes++
			}
			continue
		}
		b.senders[k].admitted++
		if n.wasted > 0 && n.random.Float64() < n.wasted {
			continue
		}
		b.txs, b.left = append(b.txs, it.Body), b.left+float64(advice.Weigh(it.Body.Tx()))
		disputed := 0
		for i, o := range n.operators {
			if b.codes[i][k] != 0 {
				o.list(&it)
				disputed = 1
			}
		}
		n.outcome.disputed += disputed
	}
	b.items, b.senders, b.streams, b.codes = nil, nil, nil, [5][]protocol.Code{}
}

// meter refuses what is past an allowance at one operator.
func (b *batch) meter(now, wait time.Duration, operator int) []Frame {
	frames, start := make([]Frame, 0, len(b.ends)), 0
	for i, end := range b.ends {
		s := b.streams[i]
		if end > start && !s.takes(now, operator, b.items[start:end]) {
			for k := start; k < end; k++ {
				b.codes[operator][k] = protocol.CodeBusy
			}
		}
		frames, start = append(frames, Frame{From: &s.ends[operator], End: end, Age: wait}), end
	}
	return frames
}

func (n *network) order(part float64) {
	budget := n.capacity * step.Seconds()
	if n.doorsUse > 0 && len(n.queue) > 0 {
		n.owed += n.doorsUse * n.queue[len(n.queue)-1].left
		paid := min(n.owed, budget)
		n.owed, budget = n.owed-paid, (budget-paid)/(1-n.doorsUse)
	}
	for len(n.queue) > 0 && budget > 0 {
		b := n.queue[0]
		taken := min(budget, b.left)
		budget, n.outcome.used = budget-taken, n.outcome.used+part*taken/(n.capacity*step.Seconds())
		if b.left -= taken; b.left == 0 {
			if n.queue, n.finished = n.queue[1:], append(n.finished, b); len(b.txs) > 0 && b.at > n.stalled {
				n.outcome.worstWait = max(n.outcome.worstWait, n.now-b.at+n.delay)
			}
		}
	}
	if n.capacity == 0 {
		n.stalled = n.now
	}
	if n.lumpy && len(n.queue) > 0 && n.queue[0].at <= n.lumpEnd {
		n.shown = append(n.shown, n.shown[len(n.shown)-1])
	} else {
		n.shown, n.lumpEnd = append(n.shown, len(n.finished)), n.now-4*apart*step
	}
}

func (n *network) observe() {
	for i, o := range n.operators {
		if (n.now+time.Duration(i)*step)%Interval != 0 {
			continue
		}
		shown := n.shown[max(0, len(n.shown)-1-int((n.delay+o.slow)/step)+(8-i)*apart)]
		for ; o.read < shown; o.read++ {
			o.Ordered(protocol.SpanOf(n.finished[o.read].at), n.finished[o.read].txs)
		}
		load := Load{Lag: n.now, Strain: Strain{Room: n.room, BytesPerSecond: n.memory, Quorum: o.poll.Quorum(n.now),
			Busy: n.busy * min((n.makers.rate+n.retail.rate)/capacity, 1)}}
		if shown > 0 {
			load.Lag -= n.finished[shown-1].at + n.lead
		}
		o.window.Mark(protocol.SpanOf(n.now))
		o.window.Pass(protocol.SpanOf(n.now-load.Lag), protocol.SpanOf(n.now))
		load.Window = o.window.State()
		o.Observe(n.now, load)
		n.grant(i)
		if o.slow > 0 {
			continue
		}
		backlog := 0
		for _, b := range slices.Concat(n.finished[shown:], n.queue) {
			backlog += len(b.txs)
		}
		n.outcome.worstLag, n.outcome.worstBacklog = max(n.outcome.worstLag, load.Lag), max(n.outcome.worstBacklog, backlog)
		if w := &o.Controller.window; i == 0 && n.now%(5*Interval) == 0 && os.Getenv("TRACE") != "" {
			fmt.Printf("%v lag %v path %.2f slack %.2f pace %.0f budget %.0f level %.2f W %.0f\n", n.now, load.Lag, w.path.delay, w.slack, w.pace.rate, o.budget, o.level, load.Window.Waiting)
		}
	}
}

// grant renews an operator's grants when its desk would.
func (n *network) grant(operator int) {
	o := n.operators[operator]
	began := o.level.Sheds() && !o.sheds
	if o.sheds = o.level.Sheds(); !began && (n.now/Interval+time.Duration(operator))%(protocol.Heartbeat/Interval) != 0 {
		return
	}
	grants := o.Grants(n)
	for _, s := range n.streams {
		s.doors[operator].allowance = 0
	}
	for _, grant := range grants {
		n.streams[grant.Stream].doors[operator].allowance = grant.Rate
	}
	n.told = append(n.told, telling{n.now, operator, grants})
}

// require reports an outcome, and fails the test unless it is good.
func (n *network) require(good bool, what string, o outcome) {
	n.Helper()
	if n.Logf("%s: %+v", what, o); !good {
		n.Error("not so: " + what)
	}
}

// each runs a test on a new network for each case.
func each[T any](t *testing.T, cases []T, test func(*network, T)) {
	t.Parallel()
	for _, c := range cases {
		t.Run(fmt.Sprint(c), func(t *testing.T) { test(newNetwork(t), c) })
	}
}
