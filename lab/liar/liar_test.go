package liar

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// newLiar makes operator 17 of the world's map a liar, from now on.
func newLiar(t *testing.T, fault workload.Fault) *Liar {
	w, err := workload.Load("../../workloads/world.json")
	if err != nil {
		t.Fatal(err)
	}
	fault.For, fault.Operators, fault.VictimMakers = 1000, []int{2, 5, 8, 14, 17}, []int{0}
	w.Faults = []workload.Fault{fault}
	addresses := make([]scene.Address, w.Operators)
	for i := range addresses {
		addresses[i] = scene.Address{Host: "127.0.0.1", Port: 1 + i*scene.Ports}
	}
	s, err := scene.New(w, addresses, false)
	if err != nil {
		t.Fatal(err)
	}
	s.Clock.SetStart(time.Now().Add(-time.Second))
	return New(Config{Scene: s, Self: 17})
}

func TestWhatEachLiarReports(t *testing.T) {
	const start = 1000 * protocol.Second
	names := []string{"quote", "cancel", "other", "thief"} // as they arrive, 10 ms apart
	for _, test := range []struct {
		fault workload.Fault
		want  []string
	}{
		{workload.Fault{Kind: workload.LieReverse, Window: 200}, []string{"thief", "other", "cancel", "quote"}},
		{workload.Fault{Kind: workload.LieFrontrun}, []string{"thief", "other", "quote", "cancel"}},
		{workload.Fault{Kind: workload.LieDelayCancels, Delay: 250}, []string{"quote", "other", "thief", "cancel"}},
		{workload.Fault{Kind: workload.Censor}, []string{"other", "thief"}},
	} {
		for _, bundles := range []bool{false, true} {
			l := newLiar(t, test.fault)
			a, w, maker := &author{Liar: l}, lane.NewWriter(l.g, l.Self, l.Scene.OperatorKey(l.Self)), l.Scene.MakerAccount(0, 0)
			name := map[*pool.Tx]string{}
			for i, account := range []scene.Account{maker, maker, 1, thief} {
				key, payload := l.Scene.Key(account), []byte{byte([]scene.Trade{scene.Quote, scene.Cancel, scene.Take, scene.Take}[i])}
				body, err := protocol.SignTx(l.g.Network(), key, 1, start, payload)
				if bundles {
					// The call that matters is not the first.
					var bundle protocol.Bundle
					bundle, err = protocol.SignBundle(l.g.Network(), start, protocol.ID{}, []protocol.UnsignedCall{{Key: key}, {Key: key, Nonce: 1, Payload: payload}})
					body = protocol.Tx(bundle)
				}
				if err != nil {
					t.Fatal(err)
				}
				tx := &pool.Tx{Body: protocol.Unit(body)}
				name[tx] = names[i]
				a.List(w, pool.NewRun([]*pool.Tx{tx}), start+protocol.Stamp(i)*10*protocol.Millisecond)
			}
			var got []string
			for _, entry := range a.Seal(w, start+5*protocol.Second, make([]uint64, l.g.N())).Entries.List() {
				got = append(got, name[entry.Run.Txs[0]])
			}
			if !slices.Equal(got, test.want) {
				t.Errorf("%s reports %v, want %v (bundles: %v)", test.fault.Kind, got, test.want, bundles)
			}
		}
	}
}

// chainOf returns bundles that each follow the one before.
func chainOf(t *testing.T, l *Liar, length int) (runs []*pool.Run) {
	var after protocol.ID
	for i := range length {
		bundle, err := protocol.SignBundle(l.g.Network(), protocol.Second, after, []protocol.UnsignedCall{{Key: l.Scene.Key(1), Nonce: uint64(i)}})
		if err != nil {
			t.Fatal(err)
		}
		runs, after = append(runs, pool.Draft(pool.VerifiedBundle(bundle))), bundle.Header().ID()
	}
	return runs
}

func TestALiarListsAndForwardsSuccessorsFirst(t *testing.T) {
	const start, length = 1000 * protocol.Second, 100
	fault := workload.Fault{Kind: workload.LieUnlink, What: []string{successorsFirst}}
	l := newLiar(t, fault)
	a, w, f := &author{Liar: l}, lane.NewWriter(l.g, l.Self, l.Scene.OperatorKey(l.Self)), newForwarder(l, fault)
	for i, run := range chainOf(t, l, length) {
		a.List(w, run, start+protocol.Stamp(i)*protocol.Millisecond)
		f.see(run)
	}
	listed, early := map[protocol.ID]bool{{}: true}, 0
	for _, entry := range a.Seal(w, start+5*protocol.Second, make([]uint64, l.g.N())).Entries.List() {
		tx := entry.Run.Txs[0]
		if after, _ := tx.After(); !listed[after] {
			early++
		}
		listed[tx.ID] = true
	}
	if early < length/8 || len(listed) != length+1 || len(f.queues[0]) != early {
		t.Errorf("of %d bundles, %d were listed ahead of their predecessors and %d forwarded", len(listed)-1, early, len(f.queues[0]))
	}
}

func TestALiarSuppliesBundlesWithBadSignatures(t *testing.T) {
	l := newLiar(t, workload.Fault{Kind: workload.Withhold, What: []string{signatures}, ServeOnly: []int{1}})
	supply := chainOf(t, l, 1)[0].Append([]byte{replica.TagSupply}, pool.Bodies)
	for to, want := range []bool{true, false} {
		var got []byte
		l.lies[0].send(message{to: to, bytes: supply}, func(m message) { got = m.bytes })
		in := protocol.NewReader(got[1:])
		draft := pool.ReadMention(in, l.g).Draft
		if in.Finish() != nil || pool.NewChecker(l.g, 0).TakeBundles(pool.New(), slices.Values([]*pool.Run{draft})) != want {
			t.Errorf("operator %d: want a forgery %v, and it reads %v", to, want, in.Err())
		}
	}
}

func TestAFloodOfBundlesHasOneInEachRunAndNoneIsValid(t *testing.T) {
	for what, form := range map[string]pool.Form{headers: pool.Stubs, forgedBundles: pool.Bodies} {
		l := newLiar(t, workload.Fault{Kind: workload.Flood, What: []string{what}, TxPerS: 1000})
		runs := l.lies[0].invent()
		for _, run := range runs {
			if tx := run.Txs[0]; !run.IsBundle() || run.Form != form || tx.Body.Validate(l.g.Network()) != nil || tx.Body.Bundle().Verify(l.g.Network(), tx.ID) {
				t.Fatalf("%s lists %+v", what, run)
			}
		}
		if len(runs) < 2 {
			t.Errorf("%s lists %d runs", what, len(runs))
		}
	}
}

func TestEachForgeryFailsJustOneCheck(t *testing.T) {
	l := newLiar(t, workload.Fault{Kind: workload.Censor})
	truth := &protocol.Proven{Entries: []protocol.Entry{{Time: 1, ID: protocol.ID{9: 1}}}, Certificate: new(protocol.Certificate)}
	truth.Certificate.Result = protocol.Result{Size: 2, Batches: 2}
	var edge protocol.Edge
	truth.Entries[0].Position = 1
	truth.Proof = edge.Extend([]protocol.Hash{{}, truth.Entries[0].Leaf()}).Prove([]uint64{1})
	truth.Certificate.Result.Root = edge.Root()
	for operator := range l.g.Quorum() {
		signature := l.g.Sign(l.Scene.OperatorKey(operator), protocol.PurposeCommit, truth.Certificate.Message())
		truth.Certificate.Votes = append(truth.Certificate.Votes, protocol.Vote{Operator: operator, Signature: signature})
	}
	if err := truth.Verify(l.g); err != nil {
		t.Fatal(err)
	}
	for stream := uint64(1); stream < 4; stream++ {
		forged := l.forgery(stream, truth, l.w.Faults[0].Operators)
		if proof, certificate := forged.VerifyProof(l.g.Network()), forged.Certificate.Verify(l.g); (proof == nil) == (certificate == nil) {
			t.Errorf("forgery %d: the proof gives %v, and the certificate %v", stream, proof, certificate)
		}
	}
}

func TestRegionsKeepSitesWholeAndCanBeOutvoted(t *testing.T) {
	l := newLiar(t, workload.Fault{Kind: workload.Censor})
	regions := l.regions(4, l.w.Faults[0].Operators)
	regionOf := map[int]int{}
	for i, region := range regions {
		if len(region) > l.g.F() {
			t.Errorf("%v is larger than f", region)
		}
		for _, operator := range region {
			if other, seen := regionOf[l.w.SiteOf(operator)]; seen && other != i {
				t.Errorf("%v splits a site", regions)
			}
			regionOf[l.w.SiteOf(operator)] = i
		}
	}
	if len(regions) != 4 || len(slices.Concat(regions...)) != 16 {
		t.Errorf("the 16 honest operators are split as %v", regions)
	}
}

func TestALiarReportsATakerBeforeItsDecoyOnlyIfItHasSeenAVictimSince(t *testing.T) {
	const start, ms = 1000 * protocol.Second, protocol.Millisecond
	l := newLiar(t, workload.Fault{Kind: workload.LieTwins, Delay: 300, RacesPerS: 10})
	a, w, name := &author{Liar: l}, lane.NewWriter(l.g, l.Self, l.Scene.OperatorKey(l.Self)), map[protocol.Ref]string{}
	list := func(called string, item pool.Item, at protocol.Stamp) {
		name[item.Ref] = called
		a.List(w, pool.Draft(item), at)
	}
	var got []string
	seal := func(now protocol.Stamp) {
		for _, entry := range a.Seal(w, now, make([]uint64, l.g.N())).Entries.List() {
			got = append(got, name[entry.Run.Txs[0].Ref])
		}
	}
	for nonce := range uint64(3) { // the second is a control
		at := start + protocol.Stamp(nonce)*100*ms
		list("taker", l.take(chooser, nonce, start, append(twinNote(at), 0)...), at)
		list("decoy", l.take(chooser, nonce, start, twinNote(at)...), at)
	}
	seal(start + 250*ms)
	list("victim", l.take(l.Scene.MakerAccount(0, 0), 1, start), start+260*ms)
	seal(start + 350*ms)
	list("victim", l.take(l.Scene.MakerAccount(0, 0), 2, start), start+360*ms)
	seal(start + 600*ms)
	if want := []string{"taker", "decoy", "decoy", "taker", "decoy", "taker"}; !slices.Equal(got, want) {
		t.Errorf("it reports %v, want %v", got, want)
	}
}
