package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// trade sends chains of bundles until one is ordered whole, checks its order, and returns its entries.
func trade(t *testing.T, c *client.Client) (entries []protocol.Entry) {
	t.Helper()
	const bundles, calls = 10, 3
	stream, err := c.Stream(client.StreamConfig{Gather: -1, Lifetime: 10 * time.Second})
	must(t, err)
	eventually(t, "a chain of bundles is ordered", func() bool {
		var tickets []*client.Ticket
		for range bundles {
			ticket, err := stream.Send(nil, client.Call{Key: account, Payload: []byte("a")}, client.Call{Key: account, Payload: []byte("b")}, client.Call{Key: account, Payload: []byte("c")})
			if errors.Is(err, client.ErrNotSent) {
				return false
			}
			must(t, err)
			tickets = append(tickets, ticket)
		}
		entries = nil
		for _, ticket := range tickets {
			outcomes, err := ticket.Wait(within(t))
			if errors.Is(err, client.ErrNotSent) || errors.Is(err, client.ErrNever) {
				return false
			}
			must(t, err)
			for _, outcome := range outcomes {
				if entries = append(entries, outcome.Entry); len(entries) > 1 && outcome.Entry.Position <= entries[len(entries)-2].Position {
					t.Fatalf("the calls are out of order: %+v", entries)
				}
			}
		}
		return len(entries) == bundles*calls
	})
	return entries
}

func TestCommandsReadBundlesThatAFollowerForwarded(t *testing.T) {
	t.Parallel()
	n := startNetworkOf(t, 5)
	port, err := localnet.FreePorts(1)
	must(t, err)
	via := fmt.Sprint("http://127.0.0.1:", port)
	follower := startBackground(t, n.dir, binary, "follow", "--listen", strings.TrimPrefix(via, "http://"))
	c, err := client.New(client.Config{Genesis: n.Genesis, Relays: []string{via}})
	must(t, err)
	defer c.Close()
	eventually(t, "the follower is ready", func() bool { return c.Status()[0].Healthy })
	traded := trade(t, c)
	own := submitted(t, n, "--via", via, "--nonce", "7", "from the command")
	if own.ID.InBundle() {
		t.Error("the command sent a bundle, which stops readers of earlier releases")
	}
	if line := succeed(t, n.dir, "feed", "--via", via, "--text", "--count", "1", "--from", fmt.Sprint(traded[1].Position)); !strings.Contains(line, traded[1].ID.String()) || !strings.Contains(line, `"payload":"b"`) {
		t.Errorf("the feed, from inside a bundle, is %s", line)
	}
	if line := succeed(t, n.dir, "feed", "--text", "--count", "1", "--from", fmt.Sprint(own.Position)); !strings.Contains(line, `"nonce":"7","payload":"from the command"`) {
		t.Errorf("the feed has %s", line)
	}

	if lines := succeed(t, n.dir, "feed", "--via", via, "--account", account.Public().String(), "--count", "2", "--from", fmt.Sprint(traded[1].Position)); strings.Count(lines, "\n") != 2 || !strings.Contains(lines, traded[2].ID.String()) {
		t.Errorf("the account has %s", lines)
	}
	if line := succeed(t, n.dir, "feed", "--via", via, "--topic", fmt.Sprint('f'<<8|'r'), "--count", "1"); !strings.Contains(line, own.ID.String()) {
		t.Errorf("the topic has %s", line)
	}
	failWith(t, "--via", n.dir, "feed", "--topic", "0")
	failWith(t, "--topic", n.dir, "feed", "--via", via, "--topic", "65536")
	failWith(t, "together", n.dir, "feed", "--via", via, "--topic", "1", "--account", account.Public().String())

	call := traded[5].ID.String()
	for says, arguments := range map[string][]string{
		"calls of one bundle": {traded[4].ID.String(), call},
		"call 3 of 3":         {call},
	} {
		if text := succeed(t, n.dir, append([]string{"audit", "--explain"}, arguments...)...); !strings.Contains(text, says) {
			t.Errorf("the audit does not say %q:\n%s", says, text)
		}
	}

	save := func(text string) string {
		must(t, os.WriteFile(filepath.Join(n.dir, "proof.json"), []byte(text), 0o644))
		return "proof.json"
	}
	var found string
	eventually(t, "operator 0 has the call", func() bool {
		var status int
		status, found = n.get(0, "/v1/transactions/"+call)
		return status == http.StatusOK
	})
	if said := succeed(t, n.dir, "verify", save(found)); !strings.Contains(said, "payload 63\n") {
		t.Errorf("verify says %s", said)
	}
	var forged protocol.Found
	must(t, json.Unmarshal([]byte(found), &forged))
	forged.Call.Call.Payload = []byte("d")
	text, err := json.Marshal(forged)
	must(t, err)
	failWith(t, "NOT a valid receipt", n.dir, "verify", save(string(text)))
	succeed(t, n.dir, "verify", save(succeed(t, n.dir, "receipt", "--wait", call)))
	failWith(t, "has position", n.dir, "receipt", "--never", call)
	follower.interrupt(t)
}

func TestARefusedTransactionEndsWithAProofOfNever(t *testing.T) {
	t.Parallel()
	n := startNetworkOf(t, 5)
	submitted(t, n, "so that a block is final")
	late := strings.TrimSpace(succeed(t, n.dir, "submit", "--sign-only", "--expiry", "1ms", "late"))
	var tx protocol.Tx
	must(t, tx.UnmarshalText([]byte(late)))
	id := tx.ID(n.Genesis.Network()).String()
	failWith(t, "tidewater receipt --never "+id, n.dir, "submit", "--signed", late)

	proof := succeed(t, n.dir, "receipt", "--never", id)
	if story := succeed(t, n.dir, "audit", "--explain", id); !strings.Contains(story, "It has no position") {
		t.Errorf("the audit says:\n%s", story)
	}
	must(t, n.StopAll())
	must(t, os.WriteFile(filepath.Join(n.dir, "proof.json"), []byte(proof), 0o644))
	succeed(t, n.dir, "verify", "--never", "proof.json", "--transaction", late)
	failWith(t, "is no receipt", n.dir, "verify", "proof.json")
	other := succeed(t, n.dir, "submit", "--sign-only", "other")
	failWith(t, "NOT of this transaction", n.dir, "verify", "--never", "proof.json", "--transaction", other)

	var short protocol.NeverProof
	must(t, json.Unmarshal([]byte(proof), &short))
	short.Statements = short.Statements[:n.Genesis.F()]
	text, err := json.Marshal(short)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(n.dir, "proof.json"), text, 0o644))
	failWith(t, "NOT a valid proof of never", n.dir, "verify", "--never", "proof.json")
}
