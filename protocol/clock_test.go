package protocol

import (
	"errors"
	"slices"
	"testing"
)

const clockVectorsPath = "testdata/clocks.json"

// clockVectors has the network of vectors.json.
type clockVectors struct {
	Nonce  Hash          `json:"nonce"`
	Clocks []judgedClock `json:"clocks"`
}

type judgedClock struct {
	Name  string      `json:"name"`
	Valid bool        `json:"valid"`
	Clock SignedClock `json:"clock"`
}

func makeClockVectors() *clockVectors {
	const time = 1_800_000_000 * Second
	g, nonce := sampleGenesis(5), Hash{7}
	// passed signs at the end of so many nodes, the first of which has four more nonces.
	passed := func(nodes int) SignedClock {
		joined, step := JoinNonces([]Hash{{1}, {2}, {3}, nonce, {5}})
		steps := []NonceStep{step(3)}
		for range nodes - 1 {
			joined, step = JoinNonces([]Hash{joined})
			steps = append(steps, step(0))
		}
		clock := g.SignClock(3, operatorKey(3), joined, time)
		clock.Steps = steps
		return clock
	}
	changed := func(name string, change func(*SignedClock)) judgedClock {
		clock := passed(2)
		change(&clock)
		return judgedClock{name, false, clock}
	}
	return &clockVectors{nonce, []judgedClock{
		{"no step", true, g.SignClock(0, operatorKey(0), nonce, time)},
		{"two steps", true, passed(2)},
		{"the most steps", true, passed(MaxClockHops + 1)},
		{"too many steps", false, passed(MaxClockHops + 2)},
		{"another nonce", false, g.SignClock(0, operatorKey(0), Hash{8}, time)},
		{"a time out of range", false, g.SignClock(0, operatorKey(0), nonce, MaxStamp)},
		{"another purpose", false, SignedClock{g.Epoch, Vote{0, g.Sign(operatorKey(0), PurposeNever, clockMessage(nonce, time))}, time, []NonceStep{}}},
		changed("an earlier time", func(c *SignedClock) { c.Time-- }),
		changed("another operator's name", func(c *SignedClock) { c.Operator = 2 }),
		changed("an operator that is none", func(c *SignedClock) { c.Operator = 5 }),
		changed("another epoch", func(c *SignedClock) { c.Epoch++ }),
		changed("another index", func(c *SignedClock) { c.Steps[0].Index = 2 }),
		changed("no nonces", func(c *SignedClock) { c.Steps[1].Nonces = 0 }),
		changed("a short path", func(c *SignedClock) { c.Steps[0].Path = c.Steps[0].Path[:2] }),
		changed("steps in another order", func(c *SignedClock) { slices.Reverse(c.Steps) }),
	}}
}

func TestTheClockVectorsVerifyAsLabelled(t *testing.T) {
	v := makeClockVectors()
	for _, judged := range v.Clocks {
		if err := judged.Clock.Verify(sampleGenesis(5), v.Nonce); (err == nil) != judged.Valid {
			t.Errorf("%s: %v", judged.Name, err)
		}
	}
}

func TestTrapRetiredKeysSignNoClock(t *testing.T) {
	l := newLineage()
	reader, next := l.Keeping(nil), l.rotation(1)
	next.Operators[1].Key = l.Operators[1].Key
	l.succeed(next)
	sign := func(term, seat int) *SignedClock {
		committee := must(l.At(term))
		return new(committee.SignClock(seat, l.keys[committee.Operators[seat].Key], Hash{1}, Second))
	}
	if err := errors.Join(sign(1, 0).Verify(l.Genesis, Hash{1}), sign(0, 1).Verify(l.Genesis, Hash{1})); err != nil {
		t.Fatal(err)
	}
	mustFail(t, sign(0, 0).Verify(l.Genesis, Hash{1}), "retired")
	if err := sign(1, 0).Verify(reader, Hash{1}); !errors.Is(err, ErrUnknownCommittee) {
		t.Fatalf("a reader without the handover got %v", err)
	}
}
