package door_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// Each follower that reads only from this operator asks so, once a second.
func TestHundredsOfStreamsShareAFewSearchesForTheOthersStatements(t *testing.T) {
	network := doortest.Start(t, nil)
	synctest.Test(t, func(t *testing.T) {
		n := &notary{remembers: true}
		n.rig = newRigOn(network, t, func(_ *door.Config, c *desk.Config) {
			n.rig, c.Backend = c.Backend.(*rig), n
			c.Corroborate = func(_ context.Context, ids []protocol.ID, found func(*protocol.NeverProof)) {
				found(&protocol.NeverProof{Statements: []*protocol.Never{&network.SignNevers(1, [][]protocol.ID{ids})[0]}})
			}
		})
		_, id := n.expiring(1, -protocol.Second.Duration())
		n.horizon = n.clock()
		var wires []*wire
		for address := range byte(200) {
			wires = append(wires, n.dialNever(address))
		}
		for range 3 { // it asks, asks again, and hears
			for i, w := range wires {
				if len(w.denied()) < 2 {
					w.watch(id.Call(i))
				}
			}
			n.ticks(10)
			synctest.Wait()
		}
		for i, w := range wires {
			if !slices.ContainsFunc(heard[*protocol.Never](w), func(s *protocol.Never) bool { return s.Operator == 1 && slices.Contains(s.IDs, id.Call(i)) }) {
				t.Fatalf("stream %d has only this operator's statements", i)
			}
		}
	})
}
