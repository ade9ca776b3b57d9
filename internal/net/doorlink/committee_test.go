package doorlink

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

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
