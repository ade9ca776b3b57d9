package protocol

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func operatorKey(operator int) *PrivateKey { return KeyFromSeed([32]byte{byte(operator + 1)}) }

func sampleGenesis(n int) *Genesis {
	draft := Genesis{Name: "example", Epoch: 1}
	for i := range n {
		draft.Operators = append(draft.Operators, Operator{
			Name: fmt.Sprint("operator-", i), Key: operatorKey(i).Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 7000+i), ClientURL: fmt.Sprint("http://127.0.0.1:", 8000+i),
		})
	}
	return must(NewGenesis(draft))
}

func certify(g *Genesis, commit Commit) *Certificate {
	c := &Certificate{Commit: commit}
	for operator := range g.Quorum() {
		c.Votes = append(c.Votes, Vote{operator, g.Sign(operatorKey(operator), PurposeCommit, c.Message())})
	}
	return c
}

func TestQuorumSizes(t *testing.T) {
	for n, want := range map[int][2]int{5: {1, 4}, 9: {2, 7}, 21: {5, 15}, 101: {25, 68}} {
		if g := sampleGenesis(n); [2]int{g.F(), g.Quorum()} != want {
			t.Errorf("n = %d: f is %d and the quorum %d", n, g.F(), g.Quorum())
		}
	}
}

func TestGenesisRefusesMistakesByName(t *testing.T) {
	g := sampleGenesis(5)
	text := string(must(json.Marshal(g)))
	first, second := g.Operators[0].Key.String(), g.Operators[1].Key.String()
	for _, c := range []struct{ old, new, want string }{
		{`"version":1`, `"version":2`, "version"},
		{`"epoch"`, `"epock"`, "epock"},
		{`"tick_ms"`, `"tick"`, "tick"},
		{`"deadline_ms":300`, `"deadline_ms":100`, "deadline_ms"},
		{`"max_payload":4096`, `"max_payload":100000`, "max_payload"},
		{`[0,1,2,3,4]`, `[0,1,2,3,3]`, "leaders"},
		{`"operators":[`, `"operators":[{},`, "4f+1"},
		{second, first, "same key"},
		{second, PublicKey{1}.String(), "usable"},
		{`4096}}`, `4096}} {}`, "follows"},
	} {
		if _, err := ParseGenesis([]byte(strings.Replace(text, c.old, c.new, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v", c.new, err)
		}
	}
}

func TestTheNetworkIDCoversAllButAddresses(t *testing.T) {
	g := sampleGenesis(5)
	text := string(must(json.Marshal(g)))
	for _, c := range []struct {
		old, new string
		same     bool
	}{
		{":7000", ":1", true}, {":8000", ":1", true}, {"example", "other", false}, {`"epoch":1`, `"epoch":2`, false},
		{"operator-0", "x", false}, {"[0,1,", "[1,0,", false}, {`"hold_ms":200`, `"hold_ms":201`, false},
		{operatorKey(0).Public().String(), operatorKey(9).Public().String(), false},
	} {
		if got := must(ParseGenesis([]byte(strings.Replace(text, c.old, c.new, 1)))); (got.Network() == g.Network()) != c.same {
			t.Errorf("changing %s to %s", c.old, c.new)
		}
	}
}

func TestForgedCertificatesAreRefused(t *testing.T) {
	g, commit := sampleGenesis(9), Commit{View: 3, Result: Result{Height: 4}}
	if err := certify(g, commit).Verify(g); err != nil {
		t.Fatal(err)
	}
	for name, forge := range map[string]func(*Certificate){
		"short quorum":  func(c *Certificate) { c.Votes = c.Votes[1:] },
		"repeated vote": func(c *Certificate) { c.Votes[0] = c.Votes[1] },
		"stranger":      func(c *Certificate) { c.Votes[0].Operator = 9 },
		"negative":      func(c *Certificate) { c.Votes[0].Operator = -1 },
		"other signer":  func(c *Certificate) { c.Votes[0].Operator = 8 },
		"other result":  func(c *Certificate) { c.Result.Size++ },
		"other view":    func(c *Certificate) { c.View++ },
		"other purpose": func(c *Certificate) { c.Votes[0].Signature = g.Sign(operatorKey(0), PurposePrepare, c.Message()) },
		"other network": func(c *Certificate) { c.Votes[0] = certify(sampleGenesis(5), commit).Votes[0] },
	} {
		c := certify(g, commit)
		if forge(c); c.Verify(g) == nil {
			t.Errorf("%s passed", name)
		}
	}
}
