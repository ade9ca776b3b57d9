package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules/rulestest"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

// stoppable is an outbox that notes why the node should stop, and lets it run on.
type stoppable struct {
	*outbox
	cause error
}

func (s *stoppable) Fail(err error) { s.cause = err }

func (b *bench) seamToLaterRules() *consensus.Block {
	parent := b.execution.chain.base.Block
	return &consensus.Block{View: 1, Height: 1, Parent: parent.Hash(), Cut: parent.Cut,
		Next: &protocol.Change{Committee: b.Genesis.Successor(), Edition: rulestest.Later().Newest()}}
}

func TestAnOperatorThatMeetsUnknownRulesStopsAndSignsNothing(t *testing.T) {
	for name, meet := range map[string]func(host, *consensus.Block){
		"proposed":  func(h host, seam *consensus.Block) { h.Check(h.execution.chain.base.Block, seam) },
		"certified": host.Certified,
		"as leader": func(h host, seam *consensus.Block) { h.Propose(seam) },
		"joining": func(h host, seam *consensus.Block) {
			h.execution.restoreJoined(&catchup.Joined{Checkpoint: &ledger.Checkpoint{Block: seam}})
		},
	} {
		b := newBench(t)
		env, h := &stoppable{outbox: b.sent}, host{b.Replica}
		b.Env = env
		meet(h, b.seamToLaterRules())
		b.execution.execute()
		h.Broadcast(&consensus.Prepare{})
		if !strings.Contains(fmt.Sprint(env.cause), "needs a later release") || len(env.work)+len(env.unsynced) > 0 {
			t.Errorf("%s: it stops with %v, and has %d jobs and %d messages on their way", name, env.cause, len(env.work), len(env.unsynced))
		}
	}
}

func TestOldRulesAdmitNothingUntilTheirSeamIsFinal(t *testing.T) {
	for _, edition := range []protocol.Edition{0, 6} {
		c, client := newBench(t).onChain(), new(refusals)
		c.noteFinalRules(&consensus.Block{Height: 1, Edition: edition})
		bundle, pending := c.chain("A"), c.chain("P")
		tx, err := protocol.SignTx(c.Genesis.Network(), keyOf(0), 1, c.now.Clock+protocol.Second, nil)
		must(t, err)
		single := []pool.Item{{Body: protocol.Unit(tx)}}
		single[0].ID, single[0].Ref = tx.Names(c.Genesis.Network())
		c.names[single[0].ID] = "S"
		send := func() {
			c.read(Frame{Items: bundle, Client: client})
			c.read(Frame{Items: single, Client: client})
		}
		send()
		if want := (refusals{{ID: bundle[0].ID, Code: protocol.CodeNotEnabled}, {ID: single[0].ID, Code: protocol.CodeNotEnabled}}); !slices.Equal(*client, want) {
			t.Errorf("under edition %d the client is told %v", edition, *client)
		}
		c.peerLists(1, pending...)
		c.pass(relayRetry)
		c.expectLane("P")
		c.noteFinalRules(&consensus.Block{Height: 2, Edition: edition, Next: &protocol.Change{Edition: 7}})
		send()
		c.expectLane("PAS")
	}
}

func TestNewRulesWaitUntilNothingCountsByReference(t *testing.T) {
	b := newBench(t)
	b.Rules = rulestest.Later()
	h, seam := host{b.Replica}, b.seamToLaterRules()
	if err := b.CheckChange(seam.Next); protocol.CodeOf(err) != protocol.CodeBehind || h.Check(b.execution.chain.base.Block, seam) != consensus.Wait {
		t.Errorf("before the naming it does not wait, and says: %v", err)
	}
	if !h.Takes(&protocol.Change{Committee: seam.Next.Committee}) {
		t.Error("a change of committee waits too")
	}
	b.execution.pastReferences.Store(true)
	if h.Check(b.execution.chain.base.Block, seam) != consensus.Valid {
		t.Error("it still waits")
	}
}
