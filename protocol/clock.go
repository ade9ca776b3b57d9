package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	// ClockPath is where a node serves operators' signed clocks.
	ClockPath = "/v1/clock"
	// MaxClockHops is the most nodes that may pass a nonce on.
	MaxClockHops = 8
	// MaxRoundNonces is the most nonces that a node joins into one.
	MaxRoundNonces = 1 << 16
)

// ClockCall returns the path and query that ask for clocks over a nonce, which may be passed on hops times.
func ClockCall(nonce Hash, hops int) string {
	return fmt.Sprintf("%s?nonce=%v&hops=%d", ClockPath, nonce, hops)
}

// Clocks is the answer at ClockPath.
type Clocks struct {
	Clocks []SignedClock `json:"clocks"`
}

// SignedClock is what one operator's clock read, at some moment after a nonce was made.
type SignedClock struct {
	Epoch uint64 `json:"epoch"`
	Vote
	Time Stamp `json:"time"`
	// Steps lead from the asker's nonce to the one that was signed.
	Steps []NonceStep `json:"steps"`
}

// NonceStep leads from a nonce to the root of a tree of Nonces, in which it is number Index.
// Path is its audit path, from the leaf up.
type NonceStep struct {
	Index  uint32 `json:"index"`
	Nonces uint32 `json:"nonces"`
	Path   []Hash `json:"path"`
}

// JoinNonces returns a nonce that nobody could know before all of some others, and gives the step
// from each to it. There must be 1 to MaxRoundNonces of them.
func JoinNonces(nonces []Hash) (joined Hash, step func(index int) NonceStep) {
	leaves := make([]Hash, len(nonces))
	for i, nonce := range nonces {
		leaves[i] = nonceLeaf(nonce)
	}
	tree := NewSpan(Edge{}, leaves)
	return tree.Root(), func(index int) NonceStep {
		return NonceStep{uint32(index), uint32(len(leaves)), tree.Path(uint64(index))}
	}
}

func nonceLeaf(nonce Hash) Hash { return hashJoined(tagNonce[:], nonce[:]) }

func clockMessage(nonce Hash, time Stamp) []byte {
	return binary.BigEndian.AppendUint64(nonce[:], uint64(time))
}

// SignClock signs a time, which must have been read after the nonce came. key must be the operator's key in g's epoch.
func (g *Genesis) SignClock(operator int, key *PrivateKey, nonce Hash, time Stamp) SignedClock {
	return SignedClock{g.Epoch, Vote{operator, g.Sign(key, PurposeClock, clockMessage(nonce, time))}, time, []NonceStep{}}
}

// Verify checks that c was signed after the nonce was made, with a key of the latest committee that g knows.
// If g has yet to learn c's committee, it fails with ErrUnknownCommittee.
func (c *SignedClock) Verify(g *Genesis, nonce Hash) error {
	committee, err := g.atEpoch(c.Epoch)
	if err != nil {
		return err
	}
	if c.Time < 0 || c.Time >= MaxStamp {
		return errors.New("the time is out of range")
	}
	if len(c.Steps) > MaxClockHops+1 {
		return fmt.Errorf("%d steps, where %d are allowed", len(c.Steps), MaxClockHops+1)
	}
	for _, step := range c.Steps {
		var fits bool
		nonce, fits = climb(nonceLeaf(nonce), uint64(step.Index), uint64(step.Nonces), step.Path)
		if !fits || step.Nonces > MaxRoundNonces {
			return errors.New("a step does not fit its tree")
		}
	}
	if !committee.Verify(c.Operator, PurposeClock, clockMessage(nonce, c.Time), c.Signature) {
		return fmt.Errorf("operator %d did not sign this time for this nonce", c.Operator)
	}
	if g.retired(c.Operator, c.Epoch) {
		return fmt.Errorf("operator %d's key of epoch %d is retired", c.Operator, c.Epoch)
	}
	return nil
}
