package replica

import (
	"slices"
	"testing"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/peer"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// outbox is an Env that notes who is sent anything.
type outbox struct {
	Env
	to []int
}

func (o *outbox) Send(to int, _ peer.Class, _ []byte) { o.to = append(o.to, to) }

// bench is operator 0 of nine, and a frame that it has not yet received.
type bench struct {
	*Replica
	t     *testing.T
	sent  *outbox
	frame pool.Mention
}

func keyOf(operator int) *protocol.PrivateKey { return protocol.KeyFromSeed([32]byte{byte(operator)}) }

func newBench(t *testing.T) *bench {
	sent, config := new(outbox), emptyDisk(t)
	config.Env = sent
	r, err := Open(config)
	must(t, err)
	return &bench{Replica: r, t: t, sent: sent, frame: pool.MentionOf([]pool.Item{signedItem(t, r.Genesis, 1)})}
}

// segment returns a lane's first segment, which lists the frame if asked to.
func (b *bench) segment(author int, frontier protocol.Stamp, lists bool) []byte {
	writer := lane.NewWriter(b.Genesis, author, keyOf(author))
	if lists {
		writer.List(pool.New().Resolve(b.frame), 1)
	}
	return writer.Seal(frontier, make([]uint64, b.Genesis.N())).Pack([]byte{TagSegment}, func(int) pool.Form { return pool.Short })
}

// deliver reports whether a message got past Decode.
func (b *bench) deliver(from int, message []byte) bool {
	b.t.Helper()
	event, err := b.Decode(from, message)
	if err != nil {
		b.t.Fatal(err)
	}
	if event != nil {
		event()
	}
	return event != nil
}

func TestACopyComesEarlyAndNeverHidesItsOriginal(t *testing.T) {
	b := newBench(t)
	first, second := b.segment(1, protocol.Second, false), b.segment(2, protocol.Second, false)
	if !b.deliver(1, Copy(first)) || b.lanes.Latest(1) == nil {
		t.Error("a copy that came first was not stored")
	}
	if !b.deliver(1, first) || !b.deliver(2, second) || !b.deliver(2, second) {
		t.Error("an original, or a repeat of one, was dropped")
	}
	if b.deliver(1, Copy(first)) || b.deliver(2, Copy(second)) {
		t.Error("a late copy reached the replica")
	}
}

func TestACopyWaitsForItsRunsAtNobodysCost(t *testing.T) {
	b := newBench(t)
	b.deliver(1, Copy(b.segment(1, protocol.Second, true)))
	b.now.Since += longGrace
	b.chaseWaiting()
	if len(b.sent.to) > 0 || b.inbox.bytes[1] > 0 || b.lanes.Latest(1) != nil {
		t.Errorf("asked %v, with %v bytes waiting", b.sent.to, b.inbox.bytes)
	}
	b.pool.Resolve(b.frame)
	if b.retryWaiting(); b.lanes.Latest(1) == nil {
		t.Error("the copy was not stored when its run came")
	}
}

func TestADoctoredCopyDisplacesNothing(t *testing.T) {
	b := newBench(t)
	b.pool.Resolve(b.frame)
	honest := b.segment(1, protocol.Second, true)
	doctored := slices.Clone(honest)
	doctored[len(doctored)-pool.ShortSize-1] += 2 // the entry's stamp, which only a hash in the header covers
	if b.deliver(1, Copy(doctored)); b.lanes.Latest(1) != nil || len(b.sent.to) > 0 {
		t.Errorf("it was stored, or %v were told of it", b.sent.to)
	}
	if b.deliver(1, Copy(honest)); b.lanes.Latest(1) == nil {
		t.Error("the honest copy was dropped")
	}
}

func TestOnlyAnAuthorsSignatureMakesACopyGood(t *testing.T) {
	b := newBench(t)
	g := b.Genesis
	leader := consensus.Leader(g, 1)
	other := (leader + 1) % g.N()
	block := &consensus.Block{View: 1, Height: 1, Cut: make([]consensus.Tip, g.N())}
	sign := func(operator int) protocol.Signature {
		return g.Sign(keyOf(operator), protocol.PurposePrepare, block.Name().Message())
	}
	encode := func(m consensus.Message) []byte { return consensus.Encode([]byte{TagConsensus}, m) }
	proposal := encode(&consensus.Proposal{Block: block, Signature: sign(leader)})
	vote := encode(&consensus.Prepare{Name: block.Name(), Signature: sign(leader)})
	forged := b.segment(other, protocol.Second, false)
	forged[len(forged)-10]++
	for _, message := range [][]byte{Copy(proposal), Copy(vote)} {
		for _, fresh := range []bool{true, false} {
			if event, err := b.Decode(leader, message); err != nil || (event != nil) != fresh {
				t.Errorf("a good copy, fresh %v: event %v, error %v", fresh, event != nil, err)
			}
		}
	}
	for name, message := range map[string][]byte{
		"another's proposal as one's own": proposal,
		"another's vote as one's own":     vote,
		"a copy of another's proposal":    Copy(proposal),
		"a copy of another's segment":     Copy(b.segment(leader, protocol.Second, false)),
		"a copy of another's vote":        Copy(vote),
		"a proposal that no leader made":  Copy(encode(&consensus.Proposal{Block: block, Signature: sign(other)})),
		"a forged segment":                Copy(forged),
		"an unsigned message":             Copy(encode(&consensus.Wish{Next: 2})),
		"a copy of a copy":                Copy(Copy(proposal)),
		"an empty copy":                   Copy(nil),
	} {
		if _, err := b.Decode(other, message); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestVerifiedMessagesAreForgottenInTime(t *testing.T) {
	var v verified
	for i := 1; i <= 100; i++ {
		v.add(signed{author: i}, 10)
	}
	if len(v.young)+len(v.older) > 20 || !v.has(signed{author: 90}) || v.has(signed{author: 1}) {
		t.Errorf("it holds %v and %v", v.young, v.older)
	}
}

func TestALateFrameIsAskedOfTheNearestPeerToo(t *testing.T) {
	b := newBench(t)
	b.deliver(7, b.segment(7, protocol.Second, false))
	b.deliver(1, b.segment(1, protocol.Second/2, true))
	b.now.Since += grace
	if b.chaseWaiting(); !slices.Equal(b.sent.to, []int{1, 7}) {
		t.Errorf("asked %v, want the namer and then the nearest", b.sent.to)
	}
}

func TestALateFeedGetsNoSecondRoutes(t *testing.T) {
	b := newBench(t)
	b.deliver(7, b.segment(7, protocol.Second, false))
	b.deliver(1, b.segment(1, protocol.Second/2, true))
	b.now.Since += grace
	b.chain.result.Time = b.now.Clock - maxSecondRouteLag - 1
	if b.chaseWaiting(); !slices.Equal(b.sent.to, []int{1}) {
		t.Errorf("asked %v, want only the namer", b.sent.to)
	}
}
