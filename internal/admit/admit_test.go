package admit

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

const step = 10 * time.Millisecond

// network is a queue of fixed capacity behind several operators. It orders
// whatever any of them admits.
type network struct {
	random     *rand.Rand
	accounts   *rand.Zipf
	operators  []*Controller
	makerShare float64
	capacity   float64       // transactions a second
	delay      time.Duration // the lag of an empty queue
	// hidden puts the queue where no operator can measure it.
	hidden  bool
	floor   time.Duration // the queueing that operators measure whatever the load
	busy    float64
	stalled time.Duration // when there last was no capacity
	// oneSender puts all accounts in one frame.
	oneSender bool
	// lumpy makes the feed show nothing of a backlog until all of it is done.
	lumpy   bool
	lumpEnd time.Duration
	done    progress
	now     time.Duration
	queue   []slice
	history []progress
	polled  bool // see poll
	listed  uint64
	// heeding is the share of accounts that follow the advice, which reaches them after adviceDelay.
	heeding  float64
	advice   []float64
	throttle Throttle
	room     int
}

type slice struct {
	at   time.Duration
	left float64
}

type progress struct {
	size      float64
	watermark time.Duration
}

type tally struct {
	offered, admitted, disputed, lightRefused, light int
	heldBack                                         int
	worstBacklog                                     float64
	ordered                                          float64
	worstLag                                         time.Duration
}

func newNetwork(capacity float64) *network {
	random := rand.New(rand.NewPCG(3, 4))
	return &network{
		random: random, accounts: rand.NewZipf(random, 1.1, 8, 2_000_000),
		operators: []*Controller{New(nil), New(nil), New(nil)},
		capacity:  capacity, delay: 450 * time.Millisecond, history: []progress{{}},
	}
}

func request(random *rand.Rand, account uint64) (r Request) {
	binary.BigEndian.PutUint64(r.Account[:], account)
	binary.BigEndian.PutUint64(r.ID[24:], random.Uint64())
	return r
}

func (n *network) account() uint64 {
	if n.random.Float64() < n.makerShare {
		return n.accounts.Uint64() % 200
	}
	return n.accounts.Uint64()
}

func (n *network) run(length time.Duration, rate float64) (t tally) {
	for end := n.now + length; n.now < end; n.now += step {
		n.queue = append(n.queue, slice{n.now, float64(n.offer(int(rate*step.Seconds()), &t))})
		t.ordered += n.order()
		t.worstBacklog = max(t.worstBacklog, n.backlog())
		for i, operator := range n.operators {
			if (n.now+time.Duration(i)*step)%Interval != 0 {
				continue
			}
			// Each operator hears of the feed a little later than the one before.
			seen := n.history[max(0, len(n.history)-1-int(n.delay/step)-3*i)]
			operator.Observe(n.now, Load{Size: uint64(seen.size), Lag: n.now - seen.watermark, Strain: n.strain()})
			t.worstLag = max(t.worstLag, n.now-seen.watermark)
		}
	}
	return t
}

// poll makes the operators agree on a level, and count what the others admit, as nodes do.
func (n *network) poll() {
	poll := NewPoll(5)
	for i := range n.operators {
		n.operators[i] = New(func(wish float32) float32 {
			poll.Wish(n.now, i, wish)
			return poll.Level(n.now)
		})
	}
	n.polled = true
}

func (n *network) list(count int) {
	if n.polled {
		n.listed += uint64(count)
	}
}

// catchUp runs until the feed is within MaxLag.
func (n *network) catchUp(rate float64) {
	for lag := 2 * MaxLag; lag > MaxLag; {
		lag = n.run(Interval, rate).worstLag
	}
}

// strain is that of the operators. With no capacity they lack a leader, and are idle.
func (n *network) strain() Strain {
	if n.hidden || n.capacity == 0 {
		return Strain{Listed: n.listed}
	}
	last := len(n.history) - 1
	return Strain{Queueing: n.floor + n.now - max(n.history[last].watermark, n.stalled), Busy: n.busy, Room: n.room, Listed: n.listed}
}

func (n *network) offer(count int, t *tally) (admitted int) {
	requests := make([]Request, count)
	for i := range requests {
		requests[i] = request(n.random, n.account())
	}
	requests = n.holdBack(requests, t)
	votes := make([]int, len(requests))
	frames := [][]Request{requests}
	if !n.oneSender {
		frames = bySender(requests)
	}
	for _, operator := range n.operators {
		for _, frame := range frames {
			operator.Decide(n.now, frame)
		}
		for i := range requests {
			if requests[i].Refusal == 0 {
				votes[i]++
			}
		}
	}
	for i, yes := range votes {
		admitted += min(yes, 1)
		if yes > 0 && yes < len(n.operators) {
			t.disputed++
		}
		if binary.BigEndian.Uint64(requests[i].Account[:]) > 50_000 {
			t.light++
			t.lightRefused += 1 - min(yes, 1)
		}
	}
	t.offered += count
	t.admitted += admitted
	n.list(admitted)
	return admitted
}

const senders = 200 + 2*16

// senderOf gives each of the busiest accounts a connection of its own, and has the
// rest share some, the light ones apart.
func senderOf(r Request) uint64 {
	account := binary.BigEndian.Uint64(r.Account[:])
	if account < 200 {
		return account
	}
	return 200 + 16*min(account/50_001, 1) + account%16
}

// bySender puts requests in the order of their senders, and returns each one's stretch.
func bySender(requests []Request) (frames [][]Request) {
	var ends [senders]int
	for _, r := range requests {
		ends[senderOf(r)]++
	}
	mixed, start := slices.Clone(requests), 0
	for sender, count := range ends {
		if ends[sender], start = start, start+count; count > 0 {
			frames = append(frames, requests[start-count:start])
		}
	}
	for _, r := range mixed {
		requests[ends[senderOf(r)]] = r
		ends[senderOf(r)]++
	}
	return frames
}

func (n *network) order() (ordered float64) {
	state := &n.done
	for budget := n.capacity * step.Seconds(); len(n.queue) > 0 && budget > 0; {
		taken := min(budget, n.queue[0].left)
		budget, ordered = budget-taken, ordered+taken
		if n.queue[0].left -= taken; n.queue[0].left == 0 {
			state.watermark, n.queue = n.queue[0].at, n.queue[1:]
		}
	}
	state.size += ordered
	if n.capacity == 0 {
		n.stalled = n.now
	} else if !n.lumpy {
		n.busy = ordered / step.Seconds() / n.capacity
	}
	if n.lumpy && state.watermark < n.lumpEnd {
		n.history = append(n.history, n.history[len(n.history)-1])
	} else {
		n.history, n.lumpEnd = append(n.history, *state), n.now
	}
	return ordered
}

func TestField08OverloadIsShedAlikeHeaviestFirstAndRecovers(t *testing.T) {
	const capacity = 30_000
	for _, load := range []struct{ factor, makerShare float64 }{{1.2, 0.8}, {2, 0.8}, {3, 0.8}, {2, 0}, {3, 0}} {
		n, factor := newNetwork(capacity), load.factor
		n.makerShare = load.makerShare
		if calm := n.run(3*time.Second, 0.9*capacity); calm.admitted != calm.offered {
			t.Fatalf("refused below capacity: %+v", calm)
		}
		onset := n.run(8*time.Second, factor*capacity)
		held := n.run(10*time.Second, factor*capacity)
		t.Logf("%.1f times capacity: onset %+v, held %+v", factor, onset, held)
		if onset.ordered < 0.95*8*capacity || held.ordered < 0.95*10*capacity {
			t.Error("shedding left capacity unused")
		}
		if held.worstLag > MaxLag*3/4 || held.disputed > held.admitted/10 {
			t.Error("shedding was late or unlike")
		}
		// Without makers, the light accounts alone are more than the capacity.
		if load.makerShare > 0 && held.lightRefused > 0 {
			t.Error("light accounts were refused while heavy ones were served")
		}
		n.run(4*time.Second, 0.5*capacity)
		if after := n.run(time.Second, 0.9*capacity); after.admitted != after.offered || after.worstLag > 600*time.Millisecond {
			t.Errorf("no recovery: %+v", after)
		}
	}
}

// A gateway's few large frames make the offer far lumpier.
func TestOverloadIsShedWhenAllAccountsShareAFrame(t *testing.T) {
	const capacity = 30_000
	for _, factor := range []float64{1.2, 2, 3} {
		n := newNetwork(capacity)
		n.makerShare, n.oneSender = 0.8, true
		n.poll()
		n.run(3*time.Second, 0.9*capacity)
		onset := n.run(8*time.Second, factor*capacity)
		held := n.run(10*time.Second, factor*capacity)
		t.Logf("%.1f times capacity: onset %+v, held %+v", factor, onset, held)
		if onset.ordered < 0.9*8*capacity || held.ordered < 0.95*10*capacity || held.worstLag > MaxLag*3/4 || held.disputed > held.admitted/10 {
			t.Error("shedding left capacity unused, or was late or unlike")
		}
	}
}

// A saturated disk syncs all that has gathered at once, so the feed moves in
// lumps whose silences look like outages.
func TestOverloadIsShedWhenTheFeedMovesInLumps(t *testing.T) {
	const capacity = 30_000
	for _, factor := range []float64{1.5, 2, 3} {
		n := newNetwork(capacity)
		n.lumpy, n.makerShare = true, 0.8
		n.run(3*time.Second, 0.3*capacity)
		onset := n.run(10*time.Second, factor*capacity)
		held := n.run(10*time.Second, factor*capacity)
		t.Logf("%.1f times capacity: onset %+v, held %+v", factor, onset, held)
		if held.ordered < 0.9*10*capacity || held.worstLag > MaxLag || held.lightRefused > 0 {
			t.Error("shedding left capacity unused, or was late or unfair")
		}
	}
}

func TestAChangeOfLeaderRefusesNothing(t *testing.T) {
	n := newNetwork(40_000)
	n.run(3*time.Second, 20_000)
	n.capacity = 0
	paused := n.run(1400*time.Millisecond, 20_000)
	n.capacity = 40_000
	if after := n.run(5*time.Second, 20_000); paused.admitted+after.admitted != paused.offered+after.offered {
		t.Fatalf("paused %+v, after %+v", paused, after)
	}
}

func TestAnOutageStopsAdmissionUntilItEnds(t *testing.T) {
	n := newNetwork(40_000)
	n.run(3*time.Second, 10_000)
	n.capacity = 0
	n.run(MaxLag+2*Interval, 10_000)
	if during := n.run(20*time.Second, 10_000); during.admitted > 0 {
		t.Fatalf("admitted during the outage: %+v", during)
	}
	n.capacity = 40_000
	n.run(1500*time.Millisecond, 10_000)
	if after := n.run(3*time.Second, 10_000); after.admitted != after.offered {
		t.Fatalf("refused after the outage: %+v", after)
	}
}

func TestALowEstimateOfCapacityIsSoonDropped(t *testing.T) {
	for _, known := range []float64{0, 2000} {
		n := newNetwork(100_000)
		n.run(3*time.Second, known)
		n.capacity = 0
		n.run(3*time.Second, known)
		n.run(time.Second, 60_000)
		n.capacity = 100_000
		n.run(3*time.Second, 60_000)
		if after := n.run(time.Second, 60_000); after.admitted != after.offered {
			t.Errorf("having carried %v a second: %+v", known, after)
		}
	}
}

func TestASlowNetworkIsNotTakenForOverloadForLong(t *testing.T) {
	n := newNetwork(100_000)
	n.run(3*time.Second, 10_000)
	for n.delay < 1400*time.Millisecond {
		n.delay += 50 * time.Millisecond
		n.run(100*time.Millisecond, 10_000)
	}
	t.Logf("meanwhile %+v", n.run(8*time.Second, 10_000))
	if later := n.run(10*time.Second, 10_000); later.admitted != later.offered {
		t.Fatalf("still shedding: %+v", later)
	}
}

func TestAFarNetworkReopensSoonAfterABlackout(t *testing.T) {
	const usual = 30_000
	n := newNetwork(3 * usual)
	n.delay = 950 * time.Millisecond
	n.run(3*time.Second, usual)
	n.capacity = 0
	n.run(6*time.Second, usual)
	// The feed comes back as a trickle, while clients send their backlog too.
	n.capacity = usual / 5
	n.run(4*time.Second, 2*usual)
	n.capacity = 3 * usual
	n.catchUp(2 * usual)
	n.run(2*time.Second, 2*usual)
	if after := n.run(3*time.Second, 2*usual); after.admitted != after.offered {
		t.Errorf("refused 2 s after the feed had caught up: %+v", after)
	}
}

func TestRetriesAfterAnOutageAreNotShedIfThereIsRoom(t *testing.T) {
	const usual = 20_000
	n := newNetwork(5 * usual)
	n.delay = 900 * time.Millisecond
	n.run(3*time.Second, usual)
	n.capacity = 0
	n.run(3*time.Second, usual)
	n.run(3*time.Second, 3*usual)
	n.capacity = 5 * usual
	n.catchUp(3 * usual)
	if after := n.run(3*time.Second, 3*usual); after.admitted != after.offered {
		t.Errorf("refused once the feed had caught up: %+v", after)
	}
}

func TestALongerWayRoundAtPeakLoadRefusesNothing(t *testing.T) {
	n := newNetwork(44_000)
	n.delay = 650 * time.Millisecond
	n.run(3*time.Second, 40_000)
	for range 5 { // operators die a second apart
		n.delay += 100 * time.Millisecond
		if during := n.run(time.Second, 40_000); during.admitted != during.offered {
			t.Fatalf("with a delay of %v: %+v", n.delay, during)
		}
	}
}

func TestAQueueThatNoOperatorSeesIsHeldToo(t *testing.T) {
	const capacity = 30_000
	n := newNetwork(capacity)
	n.hidden, n.makerShare = true, 0.8
	n.run(3*time.Second, 0.9*capacity)
	n.run(10*time.Second, 2*capacity)
	held := n.run(10*time.Second, 2*capacity)
	if t.Logf("%+v", held); held.ordered < 0.95*10*capacity || held.worstLag > MaxLag || held.lightRefused > 0 {
		t.Error("shedding left capacity unused, or was late or unfair")
	}
}

func TestAWaitThatLoadDoesNotCauseIsSoonExcused(t *testing.T) {
	for _, floor := range []time.Duration{0, 600 * time.Millisecond} {
		n := newNetwork(100_000)
		n.run(3*time.Second, 10_000)
		for n.floor = floor; n.delay < 1700*time.Millisecond; n.delay += 50 * time.Millisecond {
			n.run(100*time.Millisecond, 10_000)
		}
		t.Logf("meanwhile %+v", n.run(8*time.Second, 10_000))
		if later := n.run(10*time.Second, 10_000); later.admitted != later.offered {
			t.Errorf("still shedding with a floor of %v: %+v", floor, later)
		}
	}
}

func TestChosenFirstIDsDoNotEscapeShedding(t *testing.T) {
	const level = 300
	for _, lucks := range [][]byte{{0}, {1}, {10}, {30}, {0, 255}, {0, 3, 7, 15, 31}} {
		random, c := rand.New(rand.NewPCG(5, 6)), New(func(float32) float32 { return level })
		c.Observe(0, Load{})
		admitted, frame := 0, make([]Request, 40)
		for now := step; now <= 12*time.Second; now += step {
			for i := range frame {
				frame[i] = request(random, 1)
			}
			frame[0].ID[28] = lucks[random.IntN(len(lucks))]
			if c.Decide(now, frame); now > 2*time.Second && frame[0].Refusal == 0 {
				admitted += len(frame)
			}
		}
		if admitted/10 > maxLuck*level {
			t.Errorf("lucks of %v in 256 got %d of 4,000 a second, against a level of %d", lucks, admitted/10, level)
		}
	}
}

// admittedRate sends from one account for 25 s and measures the last 20.
func admittedRate(rate int, next func() Request) (admitted float64) {
	controller := New(nil)
	requests := make([]Request, rate/int(time.Second/step))
	for now := time.Duration(0); now < 25*time.Second; now += step {
		for i := range requests {
			requests[i] = next()
		}
		controller.Decide(now, requests)
		for i := range requests {
			if now >= 5*time.Second && requests[i].Refusal != protocol.CodeRateLimited {
				admitted++
			}
		}
	}
	return admitted / 20
}

func TestAccountLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	honest := func() Request { return request(random, 1) }
	if got := admittedRate(19_000, honest); got != 19_000 {
		t.Errorf("a busy maker got %v of 19,000 a second", got)
	}
	if got := admittedRate(50_000, honest); got < 0.97*AccountLimit || got > 1.03*AccountLimit {
		t.Errorf("a flood got %v a second", got)
	}
	lowScores := func() Request {
		r := honest()
		r.ID[28] = 0
		return r
	}
	if got := admittedRate(50_000, lowScores); got > 1.03*hardLimit {
		t.Errorf("a flood of chosen IDs got %v a second", got)
	}
	replayed := honest()
	if got := admittedRate(50_000, func() Request { return replayed }); got != 50_000 {
		t.Errorf("replays used up the account's allowance: %v", got)
	}
}

func BenchmarkDecide(b *testing.B) {
	n := newNetwork(0)
	requests := make([]Request, 1<<20)
	for i := range requests {
		requests[i] = request(n.random, n.account())
	}
	const frame = 64
	for i := 0; b.Loop(); i += frame {
		n.operators[0].Decide(time.Duration(i)*2*time.Microsecond, requests[i%len(requests):][:frame])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*frame), "ns/tx")
}

func TestSheddingKeepsOneSendersFramesWhole(t *testing.T) {
	random, c := rand.New(rand.NewPCG(5, 6)), New(func(float32) float32 { return 300 })
	c.Observe(0, Load{})
	admitted := map[uint64]int{}
	for now := step; now < 10*time.Second; now += step {
		for sender, length := range []int{4, 40} {
			frame := make([]Request, length)
			for i := range frame {
				frame[i] = request(random, uint64(2*sender+i%2))
			}
			if c.Decide(now, frame); now < time.Second {
				continue
			}
			for _, r := range frame {
				if r.Refusal != frame[0].Refusal {
					t.Fatalf("a frame of %d was split", length)
				}
			}
			if frame[0].Refusal == 0 {
				admitted[uint64(sender)]++
			}
		}
	}
	// Their accounts send 200 and 2,000 a second, against a level of 300.
	if admitted[0] != 900 || admitted[1] < 100 || admitted[1] > 180 {
		t.Fatalf("of 900 frames each, the light sender got %d and the heavy one %d", admitted[0], admitted[1])
	}
}

func TestARestartRecallsWhatTheFeedCarried(t *testing.T) {
	const usual = 40_000
	n := newNetwork(0)
	n.now, n.delay = 8*time.Second, 900*time.Millisecond
	for _, operator := range n.operators {
		operator.Recall(usual)
	}
	// The feed comes back as a trickle, while clients send their backlog too.
	n.run(500*time.Millisecond, usual)
	n.capacity = usual / 10
	n.run(4*time.Second, 2*usual)
	n.capacity = 3 * usual
	n.run(3*time.Second, 2*usual)
	if after := n.run(2*time.Second, 2*usual); after.admitted < usual {
		t.Errorf("admitted under half of the usual rate: %+v", after)
	}
}
