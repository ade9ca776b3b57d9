package follower

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/coder/websocket"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestAClientOfAChainOfFollowersGetsAProofOfNever(t *testing.T) {
	network := doortest.Start(t, nil)
	expiry := network.State().Clock - protocol.Second
	placed, dead := network.SignBundle(1, 3, expiry, protocol.ID{}), network.SignBundle(2, 3, expiry, protocol.ID{})
	network.SealUnits(protocol.Unit(placed))
	network.Seal(network.Sign(3, 8))
	network.KeepSealing()
	first := start(t, Config{Genesis: network.Genesis, From: 3}) // so it cannot tell by itself
	second := start(t, Config{Genesis: network.Genesis, From: 3, Upstreams: []string{first.url}})
	second.awaitReady(t)

	for _, id := range []protocol.ID{dead.Header().ID(), dead.Header().ID().Call(2), network.ID(network.SignUntil(4, 8, expiry))} {
		_, err := second.client.Await(t.Context(), id)
		if never, ok := errors.AsType[*client.NeverError](err); !ok || never.Proof.ID != id || never.Proof.Verify(network.Genesis) != nil {
			t.Errorf("the outcome is %v", err)
		}
		var proof protocol.NeverProof
		if second.ask(t, http.MethodGet, "/v1/never/"+id.String(), "", &proof); proof.ID != id || proof.Verify(network.Genesis) != nil {
			t.Errorf("over HTTP it gives %+v", proof)
		}
	}
	for call := range 3 {
		receipt, err := second.client.Await(t.Context(), placed.Header().ID().Call(call))
		if err != nil || receipt.Entry.Position != uint64(call) {
			t.Errorf("call %d, which the followers left out, has %v, %v", call, receipt, err)
		}
	}
}

func TestOneAddressCannotTakeAllOfAFollowersInquiries(t *testing.T) {
	q, told := newInquiries(), 0
	stranger, trader := &asker{share: share{address: 1}, done: func(fates []desk.Fate) { told += len(fates) }}, &asker{share: share{address: 2}, done: func([]desk.Fate) {}}
	var fates []desk.Fate
	for i := range maxInquiries {
		id := protocol.ID{byte(i >> 8), byte(i)}
		if added, _ := q.add(id, stranger); added {
			fates = append(fates, desk.Fate{ID: id, Code: protocol.CodeTimeout})
		}
	}
	if added, first := q.add(fates[0].ID, trader); len(fates) != maxInquiries/2 || !added || first {
		t.Fatalf("one address took %d places, and another's repeat was added: %v, and sent on: %v", len(fates), added, first)
	}
	q.end(fates)
	if added, _ := q.add(protocol.ID{}, stranger); added || told != len(fates) {
		t.Fatalf("%d ended unanswered, and their places are free within the second: %v", told, added)
	}
	if _ = q.refresh(); q.total != 0 || len(q.held)+len(q.open) != 0 {
		t.Errorf("%d places are still held", q.total)
	}
}

func TestAFewAddressesCannotStarveAnothersInquiries(t *testing.T) {
	const strangers = 20
	q, made := newInquiries(), 0
	ask := func(address uint32) (fates []desk.Fate) {
		for a := (&asker{share: share{address: address}, done: func([]desk.Fate) {}}); ; {
			made++
			id := protocol.ID{byte(made >> 8), byte(made)}
			if added, _ := q.add(id, a); !added {
				return fates
			}
			fates = append(fates, desk.Fate{ID: id, Code: protocol.CodeTimeout})
		}
	}
	for second := range 4 {
		var fates []desk.Fate
		for address := range uint32(strangers) { // they always come first
			fates = append(fates, ask(address)...)
		}
		own := ask(strangers)
		if second > 0 && len(own) < maxInquiries/2/(strangers+1) || len(fates)+len(own) > maxInquiries {
			t.Fatalf("in second %d the trader has %d places, and the strangers %d", second, len(own), len(fates))
		}
		q.end(append(fates, own...))
		_ = q.refresh()
	}
}

func TestABusyTradersInquiriesGoAsFastAsTheyAreAnswered(t *testing.T) {
	ids := make([]protocol.ID, maxQueued)
	for i := range ids {
		ids[i] = protocol.ID{29: byte(i >> 16), byte(i >> 8), byte(i)}
	}
	q, told := newInquiries(), map[protocol.Code]int{}
	fresh, refused := q.enter(ids, &asker{done: func(fates []desk.Fate) { told[fates[0].Code] += len(fates) }}, 0)
	for range 30 {
		var fates []desk.Fate
		for _, id := range fresh {
			fates = append(fates, desk.Fate{ID: id, Never: new(protocol.NeverProof)})
		}
		fresh = q.end(fates)
	}
	if told[0] != 30*maxInquiries/2 || len(refused) != maxQueued/2 {
		t.Fatalf("within one second %d have proofs, and %d were refused", told[0], len(refused))
	}
	for range waitRounds {
		q.refresh()
	}
	if told[0]+len(fresh)+told[protocol.CodeLimit] != maxQueued/2 || q.queued+len(q.waiting) != 0 {
		t.Errorf("once the answers have stopped, %d still wait, and the rest got %v", q.queued, told)
	}
}

func TestAnOldIDIsAskedForUnlessItLatelyHadNoAnswer(t *testing.T) {
	q, ids, a := newInquiries(), []protocol.ID{{}}, &asker{done: func([]desk.Fate) {}}
	for range 2 {
		if fresh, _ := q.enter(ids, a, 2*ringAge); len(fresh) != 1 {
			t.Fatal("it is not asked for")
		}
		q.end([]desk.Fate{{Code: protocol.CodeTimeout}})
		if fresh, refused := q.enter(ids, a, 2*ringAge); len(fresh) != 0 || refused[0].Code != protocol.CodeTimeout {
			t.Fatal("a ring would go on asking")
		}
		for range 2 * ringRounds {
			q.refresh()
		}
	}
}

// A busy maker's bundles end one by one, though one statement names hundreds.
func TestAStatementIsNotPassedOnOnceForEachOfItsIDs(t *testing.T) {
	const count = protocol.MaxNeverIDs
	var mu sync.Mutex
	var asked []protocol.ID
	network := doortest.Start(t, func(_ *door.Config, inner *desk.Config) {
		inner.Gather = func(_ uint32, ids []protocol.ID, done func([]desk.Fate)) {
			mu.Lock()
			defer mu.Unlock()
			if asked = append(asked, ids...); len(asked) != count {
				return
			}
			proof := &protocol.NeverProof{Statements: []*protocol.Never{{IDs: asked, Lists: 1}}}
			for _, id := range asked {
				done([]desk.Fate{{ID: id, Never: proof}})
			}
			done([]desk.Fate{{Never: &protocol.NeverProof{Statements: []*protocol.Never{{IDs: asked[:1], Lists: 1}}}}})
		}
	})
	network.Seal()
	var watch protocol.Watch
	for i := range count {
		watch.IDs = append(watch.IDs, protocol.ID{31: byte(i)})
	}
	network.SetState(desk.State{Final: network.State().Clock})
	socket, _, err := websocket.Dial(t.Context(), network.URL()+protocol.StreamPath+"?never=1", nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.CloseNow() }()
	copies := 0
	err = socket.Write(t.Context(), websocket.MessageBinary, watch.AppendFrame(nil))
	for message := []byte{0}; err == nil; _, message, err = socket.Read(t.Context()) {
		if protocol.FrameKind(message[0]) != protocol.KindNever {
			continue
		} else if len(message) < count*len(protocol.ID{}) {
			break
		}
		copies++
	}
	if err != nil || copies == 0 || copies > count/4 {
		t.Errorf("%d copies came, and then %v", copies, err)
	}
}

func TestPrunedIsPassedOnOnlyForAnOldID(t *testing.T) {
	outcome := &client.Outcome{Err: &client.UnknownError{Cause: errors.Join(protocol.CodeTimeout.Err(), protocol.CodePruned.Err())}}
	for age, want := range map[protocol.Stamp]protocol.Code{protocol.LanePatience / 2: protocol.CodeTimeout, 2 * protocol.LanePatience: protocol.CodePruned} {
		if got := whyUnanswered(outcome, age); got != want {
			t.Errorf("%v after its expiry it gets %v", age.Duration(), got)
		}
	}
}

// waitsBehindPruned reports whether an inquiry is held up by those of its address that nobody answers.
func waitsBehindPruned(t *testing.T, age protocol.Stamp) bool {
	network, q, done := doortest.Start(t, nil), newInquiries(), func([]desk.Fate) {}
	final := network.State().Clock
	pruned := slices.Repeat([]protocol.ID{network.ID(network.SignUntil(1, 8, final-60*protocol.Second))}, 2*maxInquiries)
	for i := range pruned {
		pruned[i][30], pruned[i][31] = byte(i>>8), byte(i)
	}
	q.enterAll(1, pruned, done, final)
	q.refresh()
	id := network.ID(network.SignUntil(2, 8, final-age))
	fresh, _ := q.enterAll(1, []protocol.ID{id}, done, final)
	return !slices.Contains(append(fresh, q.refresh()...), id)
}

func TestLookupsOfPrunedIDsDelayNoProofOfACallThatHasJustExpired(t *testing.T) {
	if waitsBehindPruned(t, 9*protocol.Second) {
		t.Error("it waits until those time out")
	}
}
