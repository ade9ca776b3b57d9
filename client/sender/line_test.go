package sender

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/protocol"
)

// till is a stage that keeps its accounts' order. It numbers its calls, and keeps what became of each.
type till struct {
	*stage
	calls    []Call
	outcomes map[int]Outcome
	left     []int // the calls that have been written, by their first copy
	position uint64
}

func newTill(t *testing.T, config Config) *till {
	return &till{stage: newOrderedStage(t, 5, config), outcomes: map[int]Outcome{}}
}

func (s *till) sign(account byte, size int, life time.Duration) protocol.Tx {
	s.made++
	tx, err := protocol.SignTx(s.genesis.Network(), protocol.KeyFromSeed([32]byte{account}), s.made, protocol.StampOf(s.now.Add(life)), make([]byte, size))
	if err != nil {
		s.t.Fatal(err)
	}
	return tx
}

// give sends one transaction, which gets the next number.
func (s *till) give(tx protocol.Tx) {
	number := len(s.calls)
	s.calls = append(s.calls, Call{
		Txs: []protocol.Tx{tx}, IDs: []protocol.ID{tx.ID(s.genesis.Network())},
		Written: func(int) {
			if !slices.Contains(s.left, number) {
				s.left = append(s.left, number)
			}
		},
		Done: func(outcomes []Outcome) {
			if _, again := s.outcomes[number]; again {
				s.t.Errorf("call %d ended twice", number)
			}
			s.outcomes[number] = outcomes[0]
		},
	})
	s.start(s.calls[number])
}

// place sends so many new calls of one account.
func (s *till) place(count int, life time.Duration) {
	for range count {
		s.give(s.sign(0, 0, life))
	}
}

func (s *till) wait(d time.Duration) {
	s.pass(d)
	ended := s.Ended()
	ended.Deliver()
}

func (s *till) order(number int) {
	s.position++
	s.Hear(0, &protocol.Receipts{Proven: protocol.Proven{Entries: []protocol.Entry{{ID: s.calls[number].IDs[0], Position: s.position, Time: s.Clock(s.now)}}}}, s.now)
}

func (s *till) disprove(number int) {
	for node := range s.links {
		s.Hear(node, s.statement(node, s.calls[number].IDs[0]), s.now)
	}
}

func (s *till) refuseAll(number int, code protocol.Code) {
	s.refuse(s.calls[number], code, 0, 1, 2, 3, 4)
}

// expect lets a moment go by, and demands that just these calls have left.
func (s *till) expect(left ...int) {
	s.t.Helper()
	s.wait(SweepEvery)
	if !slices.Equal(s.left, left) {
		s.t.Fatalf("the calls %v have left, and not %v", s.left, left)
	}
}

func (s *till) expectNothingKept() {
	s.t.Helper()
	s.wait(time.Second)
	if s.Sweep(s.now) || s.open+s.callerless+s.lines.bytes+len(s.lines.byAccount)+len(s.lines.crowded)+len(s.marking) != 0 || len(s.outcomes) != len(s.calls) {
		s.t.Errorf("%d of %d calls have ended, and it keeps %d, with %+v", len(s.outcomes), len(s.calls), s.open, s.lines)
	}
}

func tooFast(o Outcome) bool {
	return errors.Is(o.Err, ErrTooFast) && errors.Is(o.Err, ErrNotSent) && strings.Contains(o.Err.Error(), "Stream")
}

func TestAnAccountsNextCallLeavesWithTheLastOnesReceipt(t *testing.T) {
	s := newTill(t, Config{})
	s.place(3, stageLifetime)
	s.give(s.sign(1, 0, stageLifetime))
	s.expect(0, 3)
	s.order(0)
	s.expect(0, 3, 1)
	s.order(3)
	s.order(1)
	s.expect(0, 3, 1, 2)
	s.order(2)
	s.expectNothingKept()
	for number, outcome := range s.outcomes {
		if outcome.Err != nil || outcome.OutOfOrder || outcome.ReachedTooFew {
			t.Errorf("call %d ended as %+v", number, outcome)
		}
	}
}

func TestTheCallsOfABatchTakeTurnsAndKeepTheirIndexes(t *testing.T) {
	s := newTill(t, Config{})
	txs := []protocol.Tx{s.sign(0, 0, stageLifetime), s.sign(0, 0, stageLifetime), s.sign(1, 0, stageLifetime), s.sign(0, 0, stageLifetime)}
	s.start(Call{Txs: txs})
	for _, index := range []int{0, 2, 1, 3} {
		s.pass(SweepEvery)
		call := Call{IDs: []protocol.ID{txs[index].ID(s.genesis.Network())}}
		if index == 1 { // it goes by way of a sequel
			s.refuse(call, protocol.CodeBusy, 0, 1, 2, 3, 4)
		}
		if got := s.receipt(call); len(got) != 1 || got[0].Index != index {
			t.Fatalf("call %d ended as %+v", index, got)
		}
	}
	if s.copied != 5*len(txs) {
		t.Errorf("%d copies were written", s.copied)
	}
}

func TestAnErrorThatProvesNothingFreesNoTurn(t *testing.T) {
	for name, story := range map[string]struct {
		config Config
		then   func(*till)
	}{
		"a refusal that ends the call": {Config{EndOnRefusal: true}, func(s *till) { s.refuseAll(0, protocol.CodeBusy) }},
		"a refusal, then no proof":     {Config{}, func(s *till) { s.refuseAll(0, protocol.CodeBusy) }},
		"silence":                      {Config{}, func(*till) {}},
		"silence, with no sequel":      {Config{EndOnRefusal: true}, func(*till) {}},
		"a liar's bad signature":       {Config{}, func(s *till) { s.refuseAll(0, protocol.CodeBadSignature) }},
	} {
		for _, decide := range []func(*till, int){(*till).order, (*till).disprove} {
			t.Run(name, func(t *testing.T) {
				s := newTill(t, story.config)
				s.place(1, time.Second)
				s.expect(0)
				story.then(s)
				s.wait(2*time.Second + defaultPatience)
				if s.outcomes[0].Err == nil || s.Pending() != 0 {
					t.Fatalf("it ended as %+v, and %d are pending", s.outcomes[0], s.Pending())
				}
				s.place(1, stageLifetime)
				s.wait(stageLifetime / 2)
				s.expect(0)
				decide(s, 0)
				s.expect(0, 1)
				s.order(1)
				s.expectNothingKept()
			})
		}
	}
}

func TestALostCallThatHoldsUpAnotherGetsItsProofSoonAfterItsExpiry(t *testing.T) {
	s := newTill(t, Config{})
	s.place(1, time.Second)
	s.place(1, stageLifetime)
	s.wait(2 * time.Second)
	s.disprove(0)
	if s.expect(0, 1); !errors.Is(s.outcomes[0].Err, ErrNever) {
		t.Errorf("it ended as %+v", s.outcomes[0])
	}
}

func TestATurnWithNoProofLastsUntilAnHonestOperatorHasPrunedIt(t *testing.T) {
	s := newTill(t, Config{})
	s.place(1, time.Second)
	s.wait(defaultPatience)
	s.refuse(s.calls[0], protocol.CodePruned, 0)
	s.refuse(s.calls[0], protocol.CodeTimeout, 1, 2, 3, 4)
	s.wait(2 * lastWait)
	s.place(1, stageLifetime)
	s.expect(0)
	s.refuse(s.calls[0], protocol.CodePruned, 1)
	s.wait(2 * protocol.Heartbeat)
	s.expect(0, 1)
}

func TestATurnThatIsCalledPrunedLastsUntilTheFeedHasPassedTheHorizon(t *testing.T) {
	s := newTill(t, Config{})
	s.place(1, time.Second)
	s.wait(defaultPatience)
	s.refuseAll(0, protocol.CodePruned)
	s.wait(protocol.LanePatience.Duration() - defaultPatience)
	s.place(1, 29*time.Second)
	s.expect(0)
	s.wait(2 * defaultPatience) // the search for its proof begins 5 s after its expiry
	s.expect(0, 1)
}

func TestAnOutageFreesNoTurnHoweverLong(t *testing.T) {
	s := newTill(t, Config{})
	s.place(2, time.Second)
	s.expect(0)
	s.cutOff()
	for range 300 {
		s.now = s.now.Add(time.Second)
		s.Sweep(s.now)
	}
	s.connect()
	s.place(1, stageLifetime)
	s.wait(5 * time.Second)
	if s.expect(0); !tooFast(s.outcomes[1]) {
		t.Errorf("the call that expired in the line ended as %+v", s.outcomes[1])
	}
	s.order(0)
	s.expect(0, 2)
}

func TestACallThatCannotBeOrderedFreesItsTurnAtOnce(t *testing.T) {
	for code, sign := range map[protocol.Code]func(*till) protocol.Tx{
		protocol.CodeBadSignature: func(s *till) protocol.Tx { return forge(s.sign(0, 8, stageLifetime)) },
		protocol.CodeExpiryTooFar: func(s *till) protocol.Tx { return s.sign(0, 0, time.Hour) },
	} {
		s := newTill(t, Config{})
		s.give(sign(s))
		s.place(1, stageLifetime)
		s.expect(0)
		s.refuseAll(0, code)
		if s.expect(0, 1); protocol.CodeOf(s.outcomes[0].Err) != code {
			t.Errorf("it ended as %+v", s.outcomes[0])
		}
	}
}

func TestACallIsNotTakenForTooFarByAClockThatStoodStill(t *testing.T) {
	s := newTill(t, Config{})
	s.give(s.sign(0, 0, time.Hour))
	s.give(s.sign(0, 0, time.Hour))
	s.expect(0)
	for node := range s.links {
		later := protocol.StampOf(s.now.Add(time.Hour - stageLifetime))
		s.Hear(node, &protocol.Head{Ready: true, Time: later, Clock: later}, s.now)
	}
	s.refuseAll(0, protocol.CodeBusy)
	s.readAll()
	if len(s.left) != 1 {
		t.Errorf("the calls %v have left", s.left)
	}
}

func TestARelayThatLiesAboutTheTimeFreesNoTurn(t *testing.T) {
	for _, lie := range []time.Duration{-time.Hour, time.Hour} {
		s := newTill(t, Config{Relayed: true})
		s.lie = lie
		s.cutOff()
		s.connect()
		s.wait(2 * clockDoubt)
		s.place(1, time.Second)
		s.expect(0)
		for range 20 {
			s.refuseAll(0, protocol.CodeExpiryTooFar)
			s.wait(time.Second)
		}
		s.place(1, stageLifetime)
		s.wait(stageLifetime / 2)
		s.expect(0)
	}
}

// forge spoils a transaction's signature, which keeps its ID.
func forge(tx protocol.Tx) protocol.Tx {
	forged := slices.Clone(tx)
	copy(forged[len(tx)-40:], "forged")
	return forged
}

func TestAForgedCopyFreesNoTurnThatAGoodOneHas(t *testing.T) {
	s := newTill(t, Config{EndOnRefusal: true})
	tx := s.sign(0, 0, stageLifetime)
	s.give(tx)
	s.expect(0)
	s.refuseAll(0, protocol.CodeBusy)
	s.give(forge(tx))
	s.place(1, stageLifetime)
	s.expect(0, 1)
	s.refuseAll(1, protocol.CodeBadSignature)
	if s.expect(0, 1); s.calls[0].IDs[0] != s.calls[1].IDs[0] || protocol.CodeOf(s.outcomes[1].Err) != protocol.CodeBadSignature {
		t.Errorf("the forgery ended as %+v", s.outcomes[1])
	}
}

func TestTheSameBytesTakeNoSecondTurn(t *testing.T) {
	s := newTill(t, Config{EndOnRefusal: true})
	s.place(3, stageLifetime)
	s.expect(0)
	s.refuseAll(0, protocol.CodeBusy)
	s.give(s.calls[1].Txs[0])
	s.give(s.calls[0].Txs[0])
	s.expect(0, 4)
	s.order(0)
	s.expect(0, 4, 1, 3)
	s.order(1)
	s.expect(0, 4, 1, 3, 2)
	s.order(2)
	s.expectNothingKept()
}

func TestOnlyWhatExpiredLongAgoIsAskedAboutOutOfTurn(t *testing.T) {
	s := newTill(t, Config{})
	s.place(1, stageLifetime)
	s.place(1, -time.Millisecond) // an operator whose clock trails would admit it
	s.place(2, -2*MaxSkew)
	if s.expect(0, 2, 3); !tooFast(s.outcomes[1]) {
		t.Errorf("it ended as %+v", s.outcomes[1])
	}
}

func TestARefusedCallIsSentAgainOnlyWhileAnotherWaitsForIt(t *testing.T) {
	s := newTill(t, Config{})
	s.place(1, stageLifetime)
	s.expect(0)
	s.refuseAll(0, protocol.CodeBusy)
	if s.wait(5 * time.Second); s.copied != 5 {
		t.Fatalf("alone, it had %d copies", s.copied)
	}
	s.place(1, stageLifetime)
	for range 3 * time.Second / protocol.Heartbeat {
		s.wait(protocol.Heartbeat)
		s.refuseAll(0, protocol.CodeBusy)
	}
	if s.copied != 20 || s.Pending() != 2 {
		t.Fatalf("in three seconds it had %d more copies, and %d calls are pending", s.copied-5, s.Pending())
	}
	s.wait(refusalGrace + protocol.Heartbeat)
	s.order(0)
	if s.expect(0, 1); s.outcomes[0].Err != nil || s.outcomes[0].ReachedTooFew || len(s.outcomes) != 1 {
		t.Errorf("all admitted its last copy, and the outcomes are %+v", s.outcomes)
	}
	s.order(1)
	s.expectNothingKept()
}

// One node may have admitted it, and the rest may go on refusing.
func TestARefusedCallIsAskedAboutWhileAnotherWaitsForIt(t *testing.T) {
	for _, ends := range []bool{false, true} {
		s := newTill(t, Config{EndOnRefusal: ends})
		s.place(2, stageLifetime)
		s.expect(0)
		s.refuseAll(0, protocol.CodeBusy)
		if s.wait(refusalGrace + 2*protocol.Heartbeat); s.watched < s.Vouchers() || (s.copied == 5) != ends {
			t.Errorf("with EndOnRefusal %v, it had %d watches and %d copies", ends, s.watched, s.copied)
		}
	}
}

func TestALineHasALimitInCallsAndInBytes(t *testing.T) {
	for _, size := range []int{0, 4096} {
		s := newTill(t, Config{})
		room := min(maxWaitingCalls, maxWaitingBytes/len(s.sign(0, size, stageLifetime)))
		for range 1 + room + 1 {
			s.give(s.sign(0, size, stageLifetime))
		}
		if s.expect(0); len(s.outcomes) != 1 || !tooFast(s.outcomes[room+1]) || s.Pending() != 1+room {
			t.Errorf("with room for %d, %d are pending, and the outcomes are %+v", room, s.Pending(), s.outcomes)
		}
		s.Abandon(errors.New("closed"))
		if s.expectNothingKept(); !errors.Is(s.outcomes[room].Err, ErrNotSent) || errors.Is(s.outcomes[0].Err, ErrNotSent) {
			t.Errorf("the first ended as %+v, and the last waiter as %+v", s.outcomes[0], s.outcomes[room])
		}
	}
}

// A receipt takes 300 ms, and the program sends ten calls a second.
func TestAProgramThatSendsTooFastIsToldAtOnceAndLosesNothingThatItSent(t *testing.T) {
	const life, steps = 10 * time.Second, 600
	s := newTill(t, Config{})
	for step := range steps {
		s.place(1, life)
		before := len(s.outcomes)
		ended := s.Ended()
		ended.Deliver()
		refused := len(s.outcomes) - before
		s.pass(protocol.Heartbeat)
		if step%3 == 2 {
			s.order(s.left[len(s.left)-1])
		}
		if s.wait(0); len(s.outcomes)-before-refused != step%3/2 {
			t.Fatalf("in step %d, a call ended late without a receipt", step)
		}
	}
	if last := s.left[len(s.left)-1]; len(s.left) != steps/3 || !slices.IsSorted(s.left) || time.Duration(steps-last)*protocol.Heartbeat > life*6/10 {
		t.Errorf("the calls %v have left", s.left)
	}
}

func TestTheTailOfABurstEndsOnceThePaceIsKnown(t *testing.T) {
	s := newTill(t, Config{})
	s.place(1000, 10*time.Second)
	s.wait(300 * time.Millisecond)
	s.order(0)
	if s.expect(0, 1); s.Pending() > 150 || !tooFast(s.outcomes[999]) {
		t.Errorf("%d are pending, and the last ended as %+v", s.Pending(), s.outcomes[999])
	}
}

func TestNoStrangerWaitsForAnotherCallInItsName(t *testing.T) {
	s := newTill(t, Config{ForStrangers: true})
	s.give(forge(s.sign(0, 8, stageLifetime)))
	s.place(2, stageLifetime)
	s.expect(0, 1, 2)
}

// Whatever nodes say, no call leaves while an earlier one of its account could still get a position.
func TestNoCallLeavesBeforeItsAccountsLastIsDecided(t *testing.T) {
	left := 0
	for seed := range uint64(40) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newTill(t, Config{EndOnRefusal: seed%2 == 0, Forward: seed%3 == 0})
		decided, checked := map[protocol.ID]bool{}, 0
		decide := func(number int) {
			id := s.calls[number].IDs[0]
			decided[id] = true
			if id.Expiry() < s.Clock(s.now) {
				s.disprove(number)
			} else {
				s.order(number)
			}
		}
		for range 300 {
			switch choice := random.IntN(12); {
			case choice < 4 || len(s.left) == 0:
				s.give(s.sign(byte(random.IntN(2)), 0, time.Duration(random.IntN(3000))*time.Millisecond))
			case choice < 7:
				decide(s.left[len(s.left)-1-random.IntN(min(3, len(s.left)))])
			case choice < 10:
				s.refuse(s.calls[s.left[len(s.left)-1]], []protocol.Code{protocol.CodeBusy, protocol.CodeBehind, protocol.CodeExpired}[choice-7], random.Perm(5)[random.IntN(3):]...)
			case choice == 10:
				s.cutOff()
				s.now = s.now.Add(time.Duration(random.IntN(500)) * time.Millisecond)
				s.connect()
			}
			s.wait(time.Duration(random.IntN(8)) * SweepEvery)
			for ; checked < len(s.left); checked++ {
				next := s.left[checked]
				for _, before := range s.left[:checked] {
					if s.calls[before].Txs[0].Account() == s.calls[next].Txs[0].Account() && (before > next || !decided[s.calls[before].IDs[0]]) {
						t.Fatalf("seed %d: call %d left after call %d, which is later or undecided", seed, next, before)
					}
				}
			}
		}
		s.Abandon(errors.New("closed"))
		s.expectNothingKept()
		for _, number := range s.left {
			if errors.Is(s.outcomes[number].Err, ErrNotSent) {
				t.Errorf("seed %d: call %d left, and ended as %v", seed, number, s.outcomes[number].Err)
			}
		}
		left += len(s.left)
	}
	if left < 400 {
		t.Errorf("only %d calls left", left)
	}
}
