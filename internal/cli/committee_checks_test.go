package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/config"
	"tidewater/protocol"
)

func saveJSON(t *testing.T, path string, value any) string {
	t.Helper()
	if err := config.WriteJSON(path, value); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAProposalIsCheckedLikeAGenesis(t *testing.T) {
	network := enterNetwork(t)
	g, key := network.Genesis, filepath.Join(network.Dir(0), "operator.key")
	own, other := g.Operators[0], g.Operators[1]
	for i, test := range []struct {
		name, peer, url, want string
		passes                bool
	}{
		{own.Name, other.PeerAddress, own.ClientURL, "the same peer address", false},
		{own.Name, own.PeerAddress, other.ClientURL, "the same client URL", false},
		{other.Name, own.PeerAddress, own.ClientURL, "the same", false},
		{"two words", own.PeerAddress, own.ClientURL, "is not 1 to 64 letters", false},
		{own.Name, "0.0.0.0:7100", own.ClientURL, "that others can dial", false},
		{own.Name, own.PeerAddress, "alpha.example.com", "is not like https://", false},
		{own.Name, own.PeerAddress, "http://alpha.example.com", config.Exposure("http://alpha.example.com"), true},
	} {
		next, nextKey := g.Successor(), protocol.GenerateKey()
		next.Operators[0] = protocol.Operator{Name: test.name, Key: nextKey.Public(), PeerAddress: test.peer, ClientURL: test.url}
		proposal := saveJSON(t, fmt.Sprint(i, ".json"), next)
		commands := [][]string{{"committee", "show", proposal}, {"committee", "approve", "--key", key, proposal}}
		if !test.passes {
			commands = append(commands, []string{"committee", "submit", "--force", proposal, "approval.json"})
		}
		card, err := config.NewCard(g.Name, next.Operators[0], nextKey)
		if err == nil { // the other faults take an edit by hand
			commands = append(commands, []string{"committee", "propose", saveJSON(t, fmt.Sprint(i, ".card"), card)})
		}
		for _, command := range commands {
			status, output := runCommand(t, command...)
			if (status == 0) != test.passes || !strings.Contains(output, test.want) {
				t.Errorf("%q ended with %d, and should say %q:\n%s", command, status, test.want, output)
			}
		}
	}
}

func TestAProposalTakesNoTimeOfZero(t *testing.T) {
	enterNetwork(t)
	status, output := runCommand(t, "committee", "propose", "--hold", "0s")
	if status == 0 || !strings.Contains(output, "at least 1ms") {
		t.Errorf("it ended with %d: %s", status, output)
	}
}

func TestAFlawInSeatsThatStayHoldsUpNoChange(t *testing.T) {
	draft := enterNetwork(t).Genesis
	draft.Operators[1].Name, draft.Operators[2].ClientURL = "two words", draft.Operators[3].ClientURL
	writeGenesis(t, *draft)
	status, output := runCommand(t, "committee", "propose", "--hold", "151ms")
	if status != 0 || !strings.Contains(output, "151ms, changed from") {
		t.Errorf("it ended with %d: %s", status, output)
	}
}
