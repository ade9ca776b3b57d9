package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func TestStatusTakesNoOtherNodeForAnOperator(t *testing.T) {
	g := enterNetwork(t).Genesis
	// A follower answers for operator 0, and operator 3 for operator 4.
	for i, node := range []string{"", `,"node":{"operator":1}`, `,"node":{"operator":2}`, `,"node":{"operator":3}`, `,"node":{"operator":3}`} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"network":"%s","ready":true%s}`, g.Network(), node)
		}))
		defer server.Close()
		g.Operators[i].ClientURL = server.URL
	}
	var states []string
	for _, row := range askAll(t.Context(), writeGenesis(t, *g), time.Minute) {
		states = append(states, row.State)
	}
	if want := []string{"down", "ready", "ready", "ready", "down"}; !slices.Equal(states, want) {
		t.Errorf("the states are %v, not %v", states, want)
	}
}
