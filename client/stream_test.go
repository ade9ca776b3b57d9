package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

func openStream(t *testing.T, config client.StreamConfig) (*doortest.Sequencer, *client.Client, *client.Stream) {
	return streamTo(t, doortest.Start(t, nil), config)
}

func streamTo(t *testing.T, network *doortest.Sequencer, config client.StreamConfig) (*doortest.Sequencer, *client.Client, *client.Stream) {
	c, err := client.Dial(t.Context(), client.Config{Genesis: network.Genesis.Keeping(nil)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	s, err := c.Stream(config)
	if err != nil {
		t.Fatal(err)
	}
	return network, c, s
}

var (
	alice, bob = protocol.KeyFromSeed([32]byte{'a'}), protocol.KeyFromSeed([32]byte{'b'})
	// patient calls outlive any pause of a test, and leave only when they must.
	patient = client.StreamConfig{Lifetime: 20 * time.Second, Gather: time.Hour}
)

func quotes(count, size int) (calls []client.Call) {
	for i := range count {
		calls = append(calls, client.Call{Key: []*protocol.PrivateKey{alice, bob}[i%2], Payload: make([]byte, size)})
	}
	return calls
}

func post(t *testing.T, s *client.Stream, calls ...client.Call) *client.Ticket {
	t.Helper()
	ticket, err := s.Send(nil, calls...)
	if err != nil {
		t.Fatal(err)
	}
	return ticket
}

// admitted waits until the desks have admitted so many different bundles, and returns them.
func admitted(t *testing.T, network *doortest.Sequencer, count int) (bundles []protocol.Bundle) {
	t.Helper()
	eventually(t, fmt.Sprint(count, " bundles are admitted"), func() bool {
		bundles = nil
		for _, item := range network.Pending() {
			if b := item.Body.Bundle(); !slices.ContainsFunc(bundles, func(known protocol.Bundle) bool { return *known.Header() == *b.Header() }) {
				bundles = append(bundles, b)
			}
		}
		return len(bundles) >= count
	})
	return bundles
}

func TestALoneCallLeavesAtOnceAndTheNextAreGathered(t *testing.T) {
	network, _, s := openStream(t, patient)
	began, payload := time.Now(), []byte("first")
	tickets := []*client.Ticket{post(t, s, client.Call{Key: alice, Payload: payload})}
	admitted(t, network, 1)
	tickets = append(tickets, post(t, s, client.Call{Key: bob, Payload: payload}), post(t, s, quotes(3, 8)...))
	copy(payload, "later")
	s.Flush()
	bundles := admitted(t, network, 2)
	if after, _ := bundles[1].Header().After(); bundles[1].Header().CallCount() != 4 || after != bundles[0].Header().ID() {
		t.Errorf("the second bundle has %d calls, and comes after %v", bundles[1].Header().CallCount(), after)
	}
	last := uint64(began.UnixMicro()) // an earlier run's are below that
	for i, call := range bundles[1].Calls() {
		if i == 0 && string(call.Payload) != "first" || call.Nonce <= last {
			t.Errorf("call %d is %+v", i, call)
		}
		last = call.Nonce
	}
	network.Seal()
	var position uint64
	for _, ticket := range tickets {
		outcomes, err := ticket.Wait(within(t))
		for i, outcome := range outcomes {
			receipt, failure := outcome.Receipt()
			if failure != nil || receipt.Verify(network.Genesis) != nil || outcome.Index != i || receipt.Entry.ID != ticket.IDs()[i] || outcome.ID != receipt.Entry.ID || receipt.Entry.Position != position {
				t.Fatalf("call %d ended as %+v (%v)", position, outcome, err)
			}
			position++
		}
	}
}

func TestASendIsNeverSplit(t *testing.T) {
	network, _, s := openStream(t, patient)
	post(t, s, quotes(1, 0)...)
	post(t, s, quotes(1000, 0)...)
	post(t, s, quotes(100, 0)...)
	calls := quotes(100, 4096)
	full := post(t, s, calls[:client.Fit(calls)]...)
	post(t, s, quotes(1, 4096)...)
	s.Flush()
	var counts []int
	for _, b := range admitted(t, network, 5) {
		counts = append(counts, b.Header().CallCount())
	}
	if !slices.Equal(counts, []int{1, 1000, 100, 63, 1}) {
		t.Fatalf("the bundles have %v calls", counts)
	}
	network.Seal()
	outcomes, _ := full.Wait(within(t))
	for i, id := range full.IDs() {
		if outcome := outcomes[i]; outcome.Err != nil || outcome.Index != i || outcome.ID != id || outcome.Entry.Position != uint64(1101+i) {
			t.Fatalf("call %d ended as %+v", i, outcome)
		}
	}
}

func TestASendThatDoesNotFitInABundleIsRefusedWithItsSize(t *testing.T) {
	_, c, s := openStream(t, patient)
	for size, calls := range map[string][]client.Call{"1025 calls in 14630 bytes": quotes(1025, 0), "64 calls in 263320 bytes": quotes(64, 4096)} {
		_, sent := s.Send(nil, calls...)
		_, after := s.SendAfter(nil, nil, calls...)
		_, submitted := s.Submit(within(t), calls...)
		for _, err := range []error{sent, after, submitted} {
			if !errors.Is(err, client.ErrTooLarge) || !errors.Is(err, client.ErrNotSent) || !strings.Contains(err.Error(), size+" are over its limit of 1024 in 262144") {
				t.Errorf("%s got %v", size, err)
			}
		}
	}
	if s.Flush(); c.Pending() > 0 {
		t.Errorf("%d calls were sent", c.Pending())
	}
}

func TestCallsFromManyGoroutinesEachKeepTheirOrder(t *testing.T) {
	network, _, s := openStream(t, client.StreamConfig{Lifetime: patient.Lifetime})
	network.KeepSealing()
	var traders sync.WaitGroup
	for range 4 {
		traders.Go(func() {
			var tickets []*client.Ticket
			for range 100 {
				// A test that is paused may be held back.
				if ticket, err := s.Send(nil, quotes(2, 8)...); err == nil {
					tickets = append(tickets, ticket)
				} else if !errors.Is(err, client.ErrNotSent) {
					t.Error(err)
				}
				time.Sleep(100 * time.Microsecond)
			}
			var next uint64
			for _, ticket := range tickets {
				outcomes, err := ticket.Wait(within(t))
				if err != nil || outcomes[0].Entry.Position < next || outcomes[1].Entry.Position != outcomes[0].Entry.Position+1 {
					t.Errorf("after position %d came %+v", next, outcomes)
					return
				}
				next = outcomes[1].Entry.Position + 1
			}
			if next == 0 {
				t.Error("nothing was sent")
			}
		})
	}
	traders.Wait()
}

func TestACancelComesAfterItsOrderEvenIfThatIsStillGathering(t *testing.T) {
	network, _, s := openStream(t, patient)
	post(t, s, quotes(1, 0)...)
	post(t, s, quotes(1, 0)...)
	order := post(t, s, quotes(1, 0)...)
	cancel := func(bundles int) (protocol.ID, bool) {
		if _, err := s.SendAfter(order, nil, quotes(1, 0)...); err != nil {
			t.Fatal(err)
		}
		return admitted(t, network, bundles)[bundles-1].Header().After()
	}
	if after, _ := cancel(3); after.Call(1) != order.IDs()[0] {
		t.Errorf("the cancel comes after %v", after)
	}
	eventually(t, "all desks have all", func() bool { return len(network.Pending()) == 3*network.Genesis.N() })
	network.Seal()
	if _, err := order.Wait(within(t)); err != nil {
		t.Fatal(err)
	}
	if _, linked := cancel(1); linked {
		t.Error("a cancel waits for an order that has its position")
	}
}

func TestOnlyACancelIsMarkedUrgent(t *testing.T) {
	_, _, s := openStream(t, patient)
	for range 40 {
		order := post(t, s, quotes(1, 0)...)
		cancel, err := s.SendAfter(nil, nil, quotes(1, 0)...)
		if err != nil || advice.Urgent(order.IDs()[0].UnitExpiry()) || !advice.Urgent(cancel.IDs()[0].UnitExpiry()) {
			t.Fatalf("the order has the mark, or the cancel lacks it: %v", err)
		}
		time.Sleep(time.Millisecond)
	}
}

func TestACancelOfALongerLivedOrderIsUrgent(t *testing.T) {
	network, c, cancels := openStream(t, client.StreamConfig{})
	orders, err := c.Stream(client.StreamConfig{Lifetime: network.Genesis.Params.MaxExpiry.Duration()})
	if err != nil {
		t.Fatal(err)
	}
	for range 20 {
		order := post(t, orders, quotes(1, 0)...)
		cancel, err := cancels.SendAfter(order, nil, quotes(1, 0)...)
		if err != nil || !advice.Urgent(cancel.IDs()[0].UnitExpiry()) {
			t.Fatalf("the cancel lacks the mark: %v", err)
		}
		time.Sleep(time.Millisecond)
	}
}

func TestAWaitThatEndsSaysThatTheOutcomeIsUnknownAndHowToAsk(t *testing.T) {
	network, c, s := openStream(t, patient)
	ctx, cancel := context.WithCancel(t.Context())
	sent := post(t, s, quotes(2, 0)...)
	admitted(t, network, 1)
	cancel()
	outcomes, err := sent.Wait(ctx)
	unknown, ok := errors.AsType[*client.UnknownError](outcomes[1].Err)
	if !ok || !errors.Is(err, client.ErrUnknown) || !errors.Is(err, context.Canceled) || client.Final(err) || unknown.ID != sent.IDs()[1] {
		t.Fatalf("the wait ended with %v", err)
	}
	if outcomes, err := s.Submit(ctx, quotes(1, 0)...); !errors.Is(err, client.ErrNotSent) || !errors.Is(outcomes[0].Err, err) {
		t.Errorf("a call whose context had ended got %v", err)
	}

	gathered := post(t, s, quotes(1, 0)...)
	c.Close()
	_, left := sent.Wait(ctx)
	_, kept := gathered.Wait(ctx)
	_, late := s.Send(nil, quotes(1, 0)...)
	for err, want := range map[error]error{left: client.ErrUnknown, kept: client.ErrNotSent, fmt.Errorf("later: %w", late): client.ErrNotSent} {
		if !errors.Is(err, want) || !errors.Is(err, client.ErrClosed) {
			t.Errorf("closing gave %v in place of %v", err, want)
		}
	}

	other, err := client.Dial(t.Context(), client.Config{Genesis: network.Genesis})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	if _, err := other.Await(ctx, unknown.ID); !errors.Is(err, client.ErrUnknown) || other.Pending() > 0 {
		t.Errorf("an Await whose context had ended got %v, and left %d open", err, other.Pending())
	}
	network.KeepSealing()
	if receipt, err := other.Await(within(t), unknown.ID); err != nil || receipt.Entry.Position != 1 {
		t.Errorf("asking later gave %+v, %v", receipt, err)
	}
}

// closed is an operator whose rules admit nothing.
type closed struct{ desk.Backend }

func (closed) Draft(frames []desk.Frame) desk.Draft {
	for _, frame := range frames {
		frame.Client.Refuse([]protocol.Refusal{{ID: frame.Items[0].ID, Code: protocol.CodeNotEnabled}})
	}
	return nil
}

func TestACallThatNoOperatorTakesEndsWithAProofOfThat(t *testing.T) {
	refusing := doortest.Start(t, func(_ *door.Config, config *desk.Config) { config.Backend = closed{config.Backend} })
	network, c, s := streamTo(t, refusing, client.StreamConfig{Lifetime: time.Second})
	network.Seal()
	network.Rotate() // a statement may be the first that the client hears of a committee
	network.KeepSealing()
	tx := network.SignUntil(1, 8, protocol.StampOf(time.Now().Add(time.Second)))
	outcomes, err := s.Submit(within(t), quotes(2, 0)...)
	if errors.Is(err, client.ErrNotSent) {
		t.Fatal(err)
	}
	_, unsent := c.Await(within(t), network.ID(tx))
	_, later := c.Await(within(t), outcomes[1].ID)
	for id, err := range map[protocol.ID]error{outcomes[0].ID: outcomes[1].Err, outcomes[1].ID: later, network.ID(tx): unsent} {
		if never, ok := errors.AsType[*client.NeverError](err); !ok || !client.Final(err) || never.Proof.ID != id || never.Proof.Verify(network.Genesis) != nil {
			t.Errorf("%v ended with %v", id, err)
		}
	}
}

func TestABundleThatWasSignedBeforeGetsTheSamePositions(t *testing.T) {
	network, c, s := openStream(t, patient)
	network.KeepSealing()
	ended := make(chan []client.Outcome, 2)
	done := func(outcomes []client.Outcome) { ended <- outcomes }
	bundle, err := s.SendBundle(sender.Bundle{Calls: quotes(3, 8), Done: done, To: []int{1, 2}})
	if err != nil {
		t.Fatal(err)
	}
	first := <-ended
	if err := c.Send(client.Batch{Bundle: bundle, Done: done}); err != nil {
		t.Fatal(err)
	}
	if again := <-ended; len(again) != 3 || again[2].Err != nil || again[2].Entry != first[2].Entry {
		t.Errorf("it ended as %+v, and then as %+v", first, again)
	}
}

func TestInvalidCallsAreNamedAndNotWorthTryingAgain(t *testing.T) {
	_, c, s := openStream(t, patient)
	for _, calls := range [][]client.Call{nil, {{Key: alice}, {}}, quotes(1, 4097)} {
		if _, err := s.Send(nil, calls...); err == nil || errors.Is(err, client.ErrNotSent) {
			t.Errorf("%d calls got %v", len(calls), err)
		}
	}
	if _, err := c.Stream(client.StreamConfig{Lifetime: time.Hour}); err == nil {
		t.Error("a lifetime over the network's cap was taken")
	}
}

func TestTrapForgedStatementsProveNothing(t *testing.T) {
	f := newFakeNetwork(t, 5)
	id := protocol.ID{5: 1}
	// One operator speaks in the name of each.
	for operator := range f.keys {
		forged := f.genesis.SignNevers(operator, f.keys[0], [][]protocol.ID{{id}})[0]
		f.set(conduct{deny: &forged}, operator)
	}
	c, ended := f.dial(t, client.Config{}), make(chan []client.Outcome, 1)
	if _, err := c.Watch([]protocol.ID{id}, func(outcomes []client.Outcome) { ended <- outcomes }); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a forger is dropped", func() bool {
		return len(ended) > 0 || slices.ContainsFunc(c.Status(), func(node client.NodeStatus) bool { return strings.Contains(fmt.Sprint(node.Err), "did not sign") })
	})
	if c.Pending() != 1 {
		t.Errorf("it ended with %v", (<-ended)[0].Err)
	}
}

func TestATicketShowsTheNoncesThatTheFeedHas(t *testing.T) {
	network, c, s := openStream(t, patient)
	key := protocol.GenerateKey()
	calls := []client.Call{{Key: key}, {Key: key, Nonce: 7}}
	first, second := post(t, s, calls...), post(t, s, calls...)
	urgent, err := s.SendUrgent(nil, calls...)
	if err != nil || !advice.Urgent(urgent.IDs()[0].UnitExpiry()) {
		t.Fatalf("the urgent calls lack their mark: %v", err)
	}
	bundles := map[protocol.ID]bool{}
	for _, ticket := range []*client.Ticket{first, second, urgent} {
		bundles[ticket.IDs()[0]] = true
	}
	eventually(t, "all desks have all", func() bool { return len(network.Pending()) == len(bundles)*network.Genesis.N() })
	network.Seal()
	for _, ticket := range []*client.Ticket{first, second, urgent} {
		if _, err := ticket.Wait(within(t)); err != nil {
			t.Fatal(err)
		}
		for i, id := range ticket.IDs() {
			found, err := c.Find(within(t), id)
			if err != nil || found.Body().Nonce != ticket.Nonces()[i] {
				t.Errorf("call %d shows the nonce %d, but the feed has %v: %v", i, ticket.Nonces()[i], found, err)
			}
		}
	}
}
