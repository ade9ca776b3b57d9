package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/config"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/node"
	"tidewater/protocol"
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

// statusCells returns what status prints for one answer, by column.
func statusCells(t *testing.T, g *protocol.Genesis, answer operatorAnswer) map[string]string {
	var out strings.Builder
	answer.Commit = "abc"
	if err := printStatus(&out, g, []operatorStatus{{Name: "alpha", State: "behind", Status: &answer}}, 0); err != nil {
		t.Fatal(err)
	}
	lines, cells := strings.Split(out.String(), "\n"), map[string]string{}
	for i, cell := range regexp.MustCompile(`  +`).Split(lines[1], -1) {
		cells[strings.Fields(lines[0])[i]] = cell
	}
	return cells
}

func TestStatusShowsTheEpochAndCountsViewsFromItsStart(t *testing.T) {
	g := enterNetwork(t).Genesis
	first := protocol.FirstViewOfTerm(2, g.N())
	cells := statusCells(t, g, operatorAnswer{desk.Status{Epoch: 2, Height: 9, LagMilliseconds: 40}, node.Summary{View: first + 3}})
	if cells["EPOCH"] != "2" || cells["VIEW"] != "3" || cells["LAG"] != "40 ms" {
		t.Errorf("the row is %v", cells)
	}
}

func TestStatusBeforeTheFirstBlockGivesNoLagAndTheWholeReason(t *testing.T) {
	reason := strings.Repeat("It waits. ", 30) + "Do this."
	cells := statusCells(t, enterNetwork(t).Genesis, operatorAnswer{Status: desk.Status{LagMilliseconds: time.Now().UnixMilli(), Reason: reason}})
	if cells["LAG"] != "-" || !strings.Contains(cells["NOTES"], reason) {
		t.Errorf("the row is %v", cells)
	}
}

// enterProxiedNetwork puts five ready operators behind proxies, of which the first few pass no WebSocket.
func enterProxiedNetwork(t *testing.T, withoutStreams int) *protocol.Genesis {
	operators := doortest.Start(t, nil)
	operators.KeepSealing()
	draft := protocol.Genesis{Name: operators.Genesis.Name, Operators: slices.Clone(operators.Genesis.Operators)}
	for i, operator := range draft.Operators {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(operator.ClientURL, "http://")})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/status" {
				fmt.Fprintf(w, `{"network":"%s","ready":true,"node":{"operator":%d}}`, operators.Genesis.Network(), i)
				return
			}
			if i < withoutStreams {
				r.Header.Del("Upgrade")
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		draft.Operators[i].ClientURL = server.URL
	}
	t.Chdir(t.TempDir())
	if err := config.WriteJSON("genesis.json", operators.Genesis); err != nil {
		t.Fatal(err)
	}
	return writeGenesis(t, draft)
}

func TestStatusFailsIfMoreThanFOperatorsOpenNoStream(t *testing.T) {
	for withoutStreams, want := range []int{0, 0, 1} {
		enterProxiedNetwork(t, withoutStreams)
		status, output := runCommand(t, "status", "--timeout", "1m")
		if status != want || strings.Count(output, noStream) != withoutStreams || strings.Count(output, "opens no WebSocket") != withoutStreams {
			t.Errorf("with %d that open no stream, the status is %d and the output:\n%s", withoutStreams, status, output)
		}
	}
}
