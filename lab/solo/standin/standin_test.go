package standin

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// smokeNetwork has operators 0 to 2 at one site, and 3 and 4 at another that is 20 ms away.
func smokeNetwork(t *testing.T) *Network {
	t.Helper()
	w, err := workload.Load("../../../workloads/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	var addresses []scene.Address
	for i := range w.Operators {
		addresses = append(addresses, scene.Address{Host: "127.0.0.1", Port: scene.DefaultPort + i*scene.Ports})
	}
	s, err := scene.New(w, addresses, true)
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

// frameOf has no bodies, and references that are each one byte repeated.
func frameOf(t *traffic, sent protocol.Stamp, names ...byte) *frame {
	f := &frame{sent: sent, client: t.newClient(), count: len(names)}
	for _, name := range names {
		f.data = append(f.data, bytes.Repeat([]byte{name}, refSize)...)
	}
	return f
}

func TestAFrameIsListedWhenTheMapSays(t *testing.T) {
	n := smokeNetwork(t)
	sent := n.clock.Now()
	n.traffic.add(frameOf(n.traffic, sent, 1, 2))
	for self, delay := range map[int]protocol.Stamp{1: protocol.Millisecond, 4: 20 * protocol.Millisecond} {
		n.standIns[self].seal(sent + delay - 1)
		n.standIns[self].seal(sent + delay + 2*protocol.Millisecond)
		first, second := n.chains.lanes[self][0], n.chains.lanes[self][1]
		if first.txs != 0 || second.txs != 2 || second.entries[0].stamp > sent+delay+protocol.Millisecond {
			t.Errorf("stand-in %d listed %d too soon, and then %+v", self, first.txs, second.entries)
		}
		if !second.Verify(n.genesis) || second.Parent != first.Sum() {
			t.Errorf("stand-in %d's segments are not a signed chain", self)
		}
	}
}

func TestALiarListsEachTransactionAloneAndBackwards(t *testing.T) {
	const window = 50 * protocol.Millisecond
	n := smokeNetwork(t)
	w := &n.standIns[1].writer
	w.mirror([]entry{{7*window + 10, run{frameOf(n.traffic, 0, 1, 2, 3), whole}}}, window)
	var listed []byte
	for _, e := range w.takeDue(&w.mirrored, 8*window-1) {
		listed = append(listed, e.refs()[0], byte(e.count()))
	}
	if !slices.Equal(listed, []byte{3, 1, 2, 1, 1, 1}) {
		t.Errorf("listed these names and lengths: %v", listed)
	}
}

func TestAForgeryIsListedOnlyAfterTheSubjectListsIt(t *testing.T) {
	traffic := newTraffic()
	f := frameOf(traffic, 1, 9)
	f.forged = true
	traffic.add(f)
	if frames, _ := traffic.since(0); len(frames) != 0 {
		t.Fatal("the stand-ins got a forgery that no lane lists")
	}
	traffic.listed(5, mention{key: run{f, whole}.key(), count: 1})
	if frames, _ := traffic.since(0); len(frames) != 1 {
		t.Fatal("the stand-ins do not relay what the subject lists")
	}
}

func TestOnlyWhatIsListedAfterItsSupplyWasFetched(t *testing.T) {
	traffic := newTraffic()
	for name, stamp := range map[byte]protocol.Stamp{10: 199, 20: 200} {
		r := run{frameOf(traffic, 1, name, name+1), whole}
		traffic.add(r.frame)
		traffic.supplied([]run{r}, 100, 200)
		traffic.listed(stamp, mention{key: r.key(), count: 2})
		if fetch := traffic.fetched[protocol.Ref(r.refs())]; (fetch.Count == 2) != (stamp == 200) {
			t.Errorf("listed at %d, and noted as %+v", stamp, fetch)
		}
	}
}

func TestTransactionsWithOneShortNameAreBothFoundAndThenForgotten(t *testing.T) {
	traffic := newTraffic()
	older, newer := frameOf(traffic, 1, 1, 2), frameOf(traffic, 2, 2)
	newer.data[0]++
	traffic.add(older)
	traffic.add(newer)
	if !newer.clashes.Load() {
		t.Error("the second would go by its short name")
	}
	for _, want := range []run{{older, 1}, {newer, whole}} {
		if got, _ := traffic.find(mention{key: want.key(), digest: want.digest()}); got != want {
			t.Errorf("found %+v, want %+v", got, want)
		}
	}
	traffic.forget(3)
	for i := range traffic.names {
		if s := &traffic.names[i]; len(s.byKey)+len(s.clashed)+len(traffic.frames) > 0 {
			t.Errorf("left over: %v %v", s.byKey, s.clashed)
		}
	}
}

func TestACutStopsAtItsCapAndTakesWhatIsOwed(t *testing.T) {
	c := smokeNetwork(t).chains
	const now = protocol.Second
	for height := range uint64(4) {
		c.add(&segment{Header: lane.Header{Lane: 1, Height: height + 1}, units: maxSegmentTxs, txs: maxSegmentTxs})
	}
	// This one is still on its way to the leader, but three of the tips acknowledge it.
	c.add(&segment{Header: lane.Header{Lane: 4, Height: 1}, sent: now})
	for _, number := range []int{0, 2, 3} {
		c.add(&segment{Header: lane.Header{Lane: number, Height: 1, Acks: []uint64{0, 0, 0, 0, 1}}})
	}
	if cut := c.cut(make([]stretch, 5), 2, now); cut[1].Height != 2 || cut[4].Height != 1 {
		t.Errorf("the cut is %+v", cut)
	}
}

func TestACutLeavesOutALaneThatTheSubjectHasPutOut(t *testing.T) {
	for slow, want := range map[bool]uint64{false: 1, true: 3} {
		c := smokeNetwork(t).chains
		for number := 1; number < 5; number++ {
			for height := uint64(1); height <= 3; height++ {
				c.add(&segment{Header: lane.Header{Lane: number, Height: height}, sent: protocol.Stamp(height) * protocol.Second})
			}
		}
		acks := []uint64{0, 2, 2, 2, 1}
		if slow { // a subject that is behind with every lane has put none out
			acks = []uint64{0, 1, 1, 1, 1}
		}
		c.add(&segment{Header: lane.Header{Lane: subject, Height: 1, Acks: acks}})
		if cut := c.cut(make([]stretch, 5), 2, 4*protocol.Second); cut[1].Height != 3 || cut[4].Height != want {
			t.Errorf("slow %t: the cut is %+v", slow, cut)
		}
	}
}

// bundleOf is a tapped bundle of so many calls.
func bundleOf(t *testing.T, n *Network, sent protocol.Stamp, calls int) *frame {
	t.Helper()
	call := protocol.UnsignedCall{Key: n.scene.Key(0), Nonce: uint64(sent)}
	bundle, err := protocol.SignBundle(n.genesis.Network(), sent, protocol.ID{}, slices.Repeat([]protocol.UnsignedCall{call}, calls))
	if err != nil {
		t.Fatal(err)
	}
	id := bundle.Header().ID()
	f := &frame{sent: sent, client: n.traffic.newClient(), count: 1, data: slices.Concat(id[:], bundle)}
	n.traffic.add(f)
	return f
}

func TestTheProductAndTheStandInsReadEachOthersBundles(t *testing.T) {
	n := smokeNetwork(t)
	r := run{bundleOf(t, n, n.clock.Now(), 3), whole}
	for ours, theirs := range map[form]pool.Form{stubs: pool.Stubs, bodies: pool.Bodies} {
		in := protocol.NewReader(appendMention(nil, r, ours, n.genesis.Network()))
		read := pool.ReadMention(in, n.genesis)
		pool.NewChecker(n.genesis, 0).TakeBundles(pool.New(), slices.Values([]*pool.Run{read.Draft}))
		if err := in.Finish(); err != nil || read.Draft.Calls() != 3 || read.Digest != *r.digest() {
			t.Fatalf("form %d is read as %+v: %v", ours, read, err)
		}
		in = protocol.NewReader(read.Draft.Append(nil, theirs))
		if found, _ := n.traffic.find(readMention(in, n.genesis.Network())); in.Finish() != nil || found != r {
			t.Errorf("form %d finds %+v: %v", theirs, found, in.Err())
		}
	}
}

func TestASegmentCountsTheCallsOfItsBundles(t *testing.T) {
	const fit = maxSegmentTxs / protocol.MaxBundleCalls
	n := smokeNetwork(t)
	sent := n.clock.Now()
	for i := range protocol.Stamp(fit + 1) {
		bundleOf(t, n, sent+i, protocol.MaxBundleCalls)
	}
	n.standIns[1].seal(sent + protocol.Second)
	if sealed := n.chains.lanes[1]; len(sealed) != 2 || len(sealed[0].entries) != fit || sealed[1].txs != protocol.MaxBundleCalls {
		t.Errorf("%d segments, of which the first has %d bundles", len(sealed), len(sealed[0].entries))
	}
}

func TestAStandInThatComesBackListsTheBundlesThatAreNotSettled(t *testing.T) {
	n := smokeNetwork(t)
	now := n.clock.Now()
	bundleOf(t, n, now-3*decidedWithin, 1)
	open := bundleOf(t, n, now-decidedWithin, 1)
	n.agreement.time.Store(int64(now - decidedWithin))
	n.standIns[1].miss(now)
	n.standIns[1].seal(now + n.tick)
	if listed := n.chains.lanes[1][0].entries; len(listed) != 1 || listed[0].frame != open || listed[0].stamp <= now {
		t.Errorf("it lists %+v", listed)
	}
}
