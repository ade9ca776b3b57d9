package doorlink

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/protocol"
)

// The link outlives the key, so only the connection for calls meets the new one.
func TestACallPassesRightAfterTheCoresKeyIsRotated(t *testing.T) {
	core := startCore(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "passed") })
	door := startDoor(t, core)
	eventually(t, "the door is linked", door.linked)

	g, key := core.config.Genesis, keyOf(10)
	h := &protocol.Handover{Committee: g.Successor()}
	h.Committee.Operators[0].Key = key.Public()
	h.Certificate = &protocol.Certificate{Commit: protocol.Commit{Block: protocol.SeamHash(h.Block, &h.Committee)}}
	for seat := range g.Quorum() {
		h.Certificate.Votes = append(h.Certificate.Votes,
			protocol.Vote{Operator: seat, Signature: g.Sign(keyOf(seat), protocol.PurposeCommit, h.Certificate.Message())})
	}
	if err := errors.Join(g.Learn(h), core.SetKey(key)); err != nil {
		t.Fatal(err)
	}

	calls := door.Calls()
	defer calls.Close()
	answer := httptest.NewRecorder()
	if calls.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/status", nil)); answer.Body.String() != "passed" {
		t.Errorf("the call got %q", answer.Body)
	}
}

func TestADoorPulsesByTheLatestCommitteesTick(t *testing.T) {
	g := genesisOf(t, "test")
	h := &protocol.Handover{Committee: g.Successor()}
	h.Committee.Params.Tick = 10 * protocol.Millisecond
	h.Certificate = committeetest.Certify(g, []*protocol.PrivateKey{keyOf(0), keyOf(1), keyOf(2), keyOf(3)},
		protocol.Commit{Block: protocol.SeamHash(h.Block, &h.Committee)})
	if err := g.Learn(h); err != nil {
		t.Fatal(err)
	}
	if got := pulse(g, pace(1)); got != 2*time.Millisecond {
		t.Errorf("with a tick of 10 ms, a door may say nothing for %v", got)
	}
}
