package section

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/internal/store/archive"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

type fault = func(context.Context, func() (*protocol.SignedSection, error)) (*protocol.SignedSection, error)

func refusing(err error) fault {
	return func(context.Context, func() (*protocol.SignedSection, error)) (*protocol.SignedSection, error) {
		return nil, err
	}
}

func hanging(ctx context.Context, _ func() (*protocol.SignedSection, error)) (*protocol.SignedSection, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// lying changes the honest answer.
func lying(change func(*protocol.SignedSection)) fault {
	return func(_ context.Context, honest func() (*protocol.SignedSection, error)) (*protocol.SignedSection, error) {
		signed, err := honest()
		if err == nil {
			change(signed)
		}
		return signed, err
	}
}

// fail gives the seats [low, high) a fault.
func (n *network) fail(low, high int, f fault) {
	n.locked(func() {
		for _, o := range n.operators[low:high] {
			o.fault = f
		}
	})
}

func TestOnlyTheNearestOperatorsWorkAndOnceForAllFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		followers := []*Keeper{n.follower(n.seats(-1)), n.follower(n.seats(-1))}
		n.trade(time.Second)
		if asked, past := n.work(); asked+past > 0 || n.operators[0].cutter.cutting || followers[0].cutter.cutting {
			t.Fatal("nodes work while nobody reads")
		}
		n.tradeAndRead(time.Second, followers...)
		n.work()
		trails := n.tradeAndRead(2*time.Second, followers...)
		if asked, past := n.work(); asked != 6 || past > 0 || slices.Max(trails) > 150*time.Millisecond {
			t.Errorf("%d operators were asked, they read %d positions again, and a call trailed by %v", asked, past, slices.Max(trails))
		}
		time.Sleep(4 * interest)
		n.work()
		n.trade(time.Second)
		cutting := func(o *operator) bool {
			o.cutter.mu.Lock()
			defer o.cutter.mu.Unlock()
			return o.cutter.cutting
		}
		if asked, _ := n.work(); asked > 0 || slices.ContainsFunc(n.operators, cutting) {
			t.Error("nodes work after the readers have gone")
		}
	})
}

func TestCallsTrailByUnderHalfASecondThroughFiveFaults(t *testing.T) {
	for name, faultOf := range map[string]func(*network) fault{
		"dead":   func(*network) fault { return refusing(errors.New("connection refused")) },
		"hung":   func(*network) fault { return hanging },
		"unable": func(*network) fault { return refusing(protocol.CodePruned.Err()) },
		"slow": func(*network) fault {
			return lying(func(*protocol.SignedSection) { time.Sleep(presentPatience - 50*time.Millisecond) })
		},
		"without votes": func(*network) fault { return lying(func(s *protocol.SignedSection) { s.Votes = nil }) },
		"badly signed": func(*network) fault {
			return lying(func(s *protocol.SignedSection) { s.Votes = []protocol.SectionVote{{Epoch: s.Votes[0].Epoch}} })
		},
		"of one false root": func(n *network) fault {
			return lying(func(s *protocol.SignedSection) {
				s.Root[0]++
				s.Votes[0] = n.Genesis.SignSection(s.Votes[0].Operator, n.Keys[s.Votes[0].Operator], &s.Section)
			})
		},
		"with another's vote": func(n *network) fault {
			return lying(func(s *protocol.SignedSection) { s.Votes[0] = n.Genesis.SignSection(5, n.Keys[5], &s.Section) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t)
				follower := n.follower(n.seats(-1))
				n.tradeAndRead(300*time.Millisecond, follower)
				n.fail(0, 5, faultOf(n))
				if trail := slices.Max(n.tradeAndRead(time.Second, follower)); trail >= 500*time.Millisecond {
					t.Errorf("a call trailed by %v", trail)
				}
			})
		})
	}
}

func TestReadersAreSentToTheWholeFeedOnlyIfAnHonestOperatorCannotSign(t *testing.T) {
	old := refusing(protocol.CodeNotEnabled.Err())
	for _, c := range []struct {
		old, hung int
		want      protocol.Code
	}{{15, 0, 0}, {10, 5, 0}, {16, 0, protocol.CodeNotEnabled}, {16, 5, protocol.CodeNotEnabled}, {11, 5, protocol.CodeNotEnabled}, {5, 16, protocol.CodeBehind}} {
		synctest.Test(t, func(t *testing.T) {
			n := newNetwork(t)
			n.seal(10)
			n.fail(0, c.old, old)
			n.fail(c.old, c.old+c.hung, hanging)
			first := n.follower(n.seats(-1))
			for _, follower := range []*Keeper{first, n.follower(relay(&first))} {
				if _, err := n.readAll(follower, protocol.ByTopic(0), 0); protocol.CodeOf(err) != c.want || (err == nil) != (c.want == 0) {
					t.Errorf("%+v: %v", c, err)
				}
			}
		})
	}
}

func TestVotesPassThroughFollowersAndAnOperatorButNotRoundARing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		first := n.follower(relay(&n.operators[7].Keeper))
		n.tradeAndRead(time.Second, n.follower(relay(&first)))
		var a, b *Keeper
		a, b = n.follower(relay(&b)), n.follower(relay(&a))
		if _, err := n.readAll(a, protocol.ByTopic(0), 0); protocol.CodeOf(err) != protocol.CodeNotEnabled {
			t.Errorf("a ring gave %v", err)
		}
	})
}

func TestTrapNoOperatorIsAskedForPositionsToCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.seal(10)
		if _, err := n.operators[0].askSigned(t.Context(), archive.Range{From: 5, To: 11}, 1); protocol.CodeOf(err) != protocol.CodeBehind || n.operators[1].asked > 0 {
			t.Errorf("got %v after %d requests to another operator", err, n.operators[1].asked)
		}
		n.running.Go(func() { time.Sleep(time.Second); n.seal(1) })
		must(n.operators[0].askSigned(t.Context(), archive.Range{From: 5, To: 11}, 1))
	})
}

func TestTrapAFollowerMakesNoMoreOfThePastThanOperatorsSign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.seal(100)
		n.fail(0, 21, hanging)
		follower := n.follower(n.seats(-1))
		var made atomic.Int64
		follower.config.Sorted = func(float64) { made.Add(1) }
		var readers sync.WaitGroup
		for from := 40; from > 0; from-- {
			readers.Go(func() { _, _ = follower.Select(request(t.Context(), from, fmt.Sprint("topic=0&from=", from))) })
			time.Sleep(10 * time.Millisecond)
		}
		if got := made.Load(); got == 0 || got > 2*followerBuilders {
			t.Errorf("it made %d indexes that nobody has signed", got)
		}
		n.fail(0, 21, nil)
		readers.Wait()
		must(n.readAll(follower, protocol.ByTopic(0), 0))
	})
}

func TestAHaltHidesNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		follower, r := n.follower(n.seats(-1)), &reading{selector: protocol.ByTopic(0)}
		time.AfterFunc(time.Second, func() { n.seal(3) })
		if err := n.ask(t.Context(), follower, r); err != nil || r.next != 3 || r.trails[0] >= 500*time.Millisecond {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestAnIdleReaderIsAnsweredOnceASecondAndNeverLeftWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		follower, r, began := n.follower(n.seats(-1)), &reading{selector: protocol.ByTopic(9)}, time.Now()
		if err := n.ask(t.Context(), follower, r); err != nil || time.Since(began) != protocol.SelectionWait {
			t.Fatalf("an idle feed gave %v after %v", err, time.Since(began))
		}
		n.running.Go(func() { n.trade(4 * time.Second) })
		for range 3 {
			before, began := r.next, time.Now()
			if err := n.ask(t.Context(), follower, r); err != nil || r.next == before || time.Since(began).Round(time.Second) != idleTime {
				t.Errorf("got from %d to %d in %v: %v", before, r.next, time.Since(began), err)
			}
		}
		time.Sleep(2 * time.Second)
		follower.config.Unready = func() string { return "cut off" }
		r.next = n.archive.Size()
		if err := n.ask(t.Context(), follower, r); protocol.CodeOf(err) != protocol.CodeBehind {
			t.Errorf("a follower that is behind gave %v", err)
		}
	})
}

func TestAFollowerThatFallsBehindWhileAReaderWaitsSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		follower, began := n.follower(n.seats(-1)), time.Now()
		follower.config.Unready = func() string {
			if time.Since(began) > time.Second {
				return "cut off"
			}
			return ""
		}
		if err := n.ask(t.Context(), follower, &reading{selector: protocol.ByTopic(9)}); protocol.CodeOf(err) != protocol.CodeBehind {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestThePastIsReadFromAnyPositionAndMadeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		for _, o := range n.operators[6:] {
			o.fault = hanging
		}
		n.Bundles = func() (*protocol.PrivateKey, int) { return n.Keys[n.archive.Size()%2], 1000 }
		for range 15 {
			n.seal(4999)
		}
		follower := n.follower(n.seats(-1))
		r, err := n.readAll(follower, protocol.ByAccount(n.Keys[1].Public()), 60_000)
		if call := 32 + 8 + n.PayloadBytes; err != nil || r.bytes/len(r.trails)-call >= 100 {
			t.Fatalf("%d calls took %d bytes: %v", len(r.trails), r.bytes, err)
		}
		n.work()
		if _, err := n.readAll(follower, protocol.ByTopic(5), 60_001); err != nil {
			t.Fatal(err)
		}
		if asked, _ := n.work(); asked > 0 {
			t.Errorf("a second reader had %d operators asked", asked)
		}
		if _, err := n.readAll(n.follower(n.seats(-1)), protocol.ByTopic(0), protocol.MaxSectionCalls); err != nil {
			t.Fatal(err)
		}
		if _, past := n.work(); past > 0 {
			t.Errorf("a second follower had operators read %d positions again", past)
		}
	})
}

func TestAReaderThatFellBehindCostsOperatorsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		follower := n.follower(n.seats(-1))
		follower.shelves.limit = 10_000
		n.tradeAndRead(time.Second, follower)
		n.fail(0, 21, refusing(protocol.CodePruned.Err()))
		if _, err := n.readAll(follower, protocol.ByTopic(0), 3); err != nil || follower.shelves.kept > 5 {
			t.Errorf("with %d indexes kept, it gave %v", follower.shelves.kept, err)
		}
	})
}

// A crowd that waited with long answers would hold them all at once.
func TestAReaderWithALongAnswerWaitsForNoFurtherTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.BundleCalls, n.PayloadBytes = 0, 12_000
		follower := n.follower(n.seats(-1))
		follower.answers = queue(1)
		n.running.Go(func() {
			for range 4 {
				time.Sleep(200 * time.Millisecond)
				n.seal(10)
			}
		})
		for r := (&reading{selector: protocol.ByTopic(0)}); r.next < 40; {
			must(0, n.ask(t.Context(), follower, r))
		}
		end, r, answered := must(follower.answers.Await(t.Context(), 2)), &reading{selector: protocol.ByTopic(0)}, make(chan error, 1)
		go func() { answered <- n.ask(t.Context(), follower, r) }()
		synctest.Wait()
		time.AfterFunc(time.Millisecond, end)
		defer must(follower.answers.Await(t.Context(), 2))()
		if synctest.Wait(); len(answered) == 0 || r.next != 40 {
			t.Errorf("after one turn, %d answers have come, up to position %d", len(answered), r.next)
		}
	})
}

func TestLargeCallsComeInShortAnswersAndSections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.fail(6, 21, hanging)
		n.BundleCalls, n.PayloadBytes = 0, 60_000
		for range 10 {
			n.seal(30)
		}
		follower := n.start(Config{Archive: n.archive, Others: n.seats(-1), Memory: 1}, new(int))
		for r := (reading{selector: protocol.ByTopic(0)}); r.next < n.archive.Size(); r.bytes = 0 {
			if err := n.ask(t.Context(), follower, &r); err != nil || r.bytes > 600<<10 || r.bytes < n.PayloadBytes {
				t.Fatalf("an answer has %d bytes: %v", r.bytes, err)
			}
		}
		if len(follower.shelves.past) != 1 {
			t.Errorf("it keeps %d indexes, with room for one", len(follower.shelves.past))
		}
		if _, err := n.operators[0].askSigned(t.Context(), archive.Range{To: 300}, 0); protocol.CodeOf(err) != protocol.CodeTooLarge {
			t.Errorf("an operator gave %v for too many bytes", err)
		}
	})
}

func TestTrapAnOperatorThatLacksABodySignsNothingAndCanBeAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.BundleCalls = 0
		n.seal(30)
		gapped := newArchive(t, n.Genesis)
		give := func(from, to uint64) {
			if err := gapped.ImportVerified(must(n.archive.Read(archive.Range{From: from, To: to}, archive.FeedBytes, true))); err != nil {
				t.Fatal(err)
			}
		}
		o, all := n.operator(0, gapped), archive.Range{To: 30}
		give(0, 10)
		if _, err := o.askSigned(t.Context(), all, 0); protocol.CodeOf(err) != protocol.CodeBehind {
			t.Errorf("before the end it gave %v", err)
		}
		give(11, 30)
		if _, err := o.askSigned(t.Context(), all, 0); protocol.CodeOf(err) != protocol.CodeNotHeld {
			t.Errorf("with a hole it gave %v", err)
		}
		give(10, 11)
		if got, want := must(o.askSigned(t.Context(), all, 0)), must(n.operators[1].askSigned(t.Context(), all, 0)); got.Section != want.Section {
			t.Errorf("it signed %+v, not %+v", got.Section, want.Section)
		}
	})
}

func TestTrapOperatorsThatSignLateAreAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		follower := n.follower(n.seats(-1))
		n.tradeAndRead(200*time.Millisecond, follower)
		from := n.archive.Size()
		n.fail(0, 21, hanging)
		n.trade(time.Second)
		if _, err := n.readAll(follower, protocol.ByTopic(0), from); protocol.CodeOf(err) != protocol.CodeBehind {
			t.Fatalf("with no signature it gave %v", err)
		}
		time.Sleep(relayTime)
		n.fail(0, 21, nil)
		if _, err := n.readAll(follower, protocol.ByTopic(0), from); err != nil {
			t.Fatal(err)
		}
	})
}

func TestTrapANewCommitteeSignsThePastAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		follower := n.follower(n.seats(-1))
		n.tradeAndRead(300*time.Millisecond, follower)
		n.Keys = committeetest.Rotate(t, n.Genesis, n.Keys, n.archive.Head().Result)
		if _, err := n.readAll(follower, protocol.ByTopic(0), 0); err != nil {
			t.Fatal(err)
		}
	})
}

func TestACrowdThatAsksForThePastHoldsUpNeitherThePresentNorOtherAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		follower := n.follower(n.seats(-1))
		n.seal(2000)
		n.tradeAndRead(300*time.Millisecond, follower)
		o := n.operators[0]
		read := o.config.ReadPast
		o.config.ReadPast = func(ctx context.Context, party uint32, r archive.Range, take func(*protocol.Proven)) error {
			wait.Sleep(ctx, time.Second)
			return read(ctx, party, r, take)
		}
		var crowd sync.WaitGroup
		var refused atomic.Int64
		for from := range maxPartyJobs + 10 {
			crowd.Go(func() {
				if _, err := o.Signed(request(t.Context(), 66, fmt.Sprintf("from=%d&to=%d&hops=0", from, from+1))); protocol.CodeOf(err) == protocol.CodeLimit {
					refused.Add(1)
				}
			})
		}
		n.fail(6, 21, hanging)
		if trail := slices.Max(n.tradeAndRead(time.Second, follower)); trail > 150*time.Millisecond || refused.Load() != 10 {
			t.Errorf("a call trailed by %v, and %d of the crowd were refused", trail, refused.Load())
		}
		must(o.askSigned(t.Context(), archive.Range{To: 2000}, 0))
		crowd.Wait()
	})
}

func FuzzQueries(f *testing.F) {
	n := newNetwork(f)
	n.seal(50)
	nobody := n.follower(Nodes{})
	for _, query := range []string{"topic=0", "topic=65536", "topic=-1", "account=00", "topic=1&account=", "account=" + n.Keys[0].Public().String() + "&from=49&wait=false",
		"topic=1&from=18446744073709551615", "from=0&to=50&hops=0", "from=5&to=5", "from=0&to=65537", "from=18446744073709551614&to=18446744073709551615&hops=0", "from=0&to=1&hops=9"} {
		f.Add(query)
	}
	f.Fuzz(func(t *testing.T, query string) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		_, selectErr := nobody.Select(request(ctx, 1, query))
		_, signErr := n.operators[0].Signed(request(ctx, 1, query+"&hops=0"))
		for _, err := range []error{selectErr, signErr} {
			if code := protocol.CodeOf(err); err != nil && (code == 0 || code == protocol.CodeInternal) {
				t.Fatal(err)
			}
		}
	})
}
