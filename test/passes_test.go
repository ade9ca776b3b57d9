package test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// nameIssuers edits some operators' files. The free part is too small for pastFree calls at once.
func (n *network) nameIssuers(t *testing.T, key string, operators ...int) {
	for _, operator := range operators {
		text := fmt.Sprintf("free_calls = 200\n[[issuer]]\nkey = %q\ncalls = 100000\nurl = \"https://venue.example/passes\"\n", key)
		must(t, os.WriteFile(filepath.Join(n.Dir(operator), "issuers.toml"), []byte(text), 0o600))
	}
}

func TestIssuersStandThoughAllOperatorsRestartWithoutTheirFiles(t *testing.T) {
	t.Parallel()
	n, issuer := startNetworkOf(t, 5), protocol.GenerateKey().Public().String()
	n.nameIssuers(t, issuer, 0, 1, 2, 3, 4)
	for operator := range 5 {
		eventually(t, "it has read its file", func() bool {
			_, err := os.Stat(filepath.Join(n.Dir(operator), "operator.key.issuers"))
			return err == nil
		})
	}
	for operator := range 5 {
		n.Kill(operator)
		must(t, os.Remove(filepath.Join(n.Dir(operator), "issuers.toml")))
	}
	for operator := range 5 {
		must(t, n.Start(operator))
	}
	for operator := range 5 {
		must(t, n.WaitReady(within(t), operator))
	}
	n.awaitIssuer(t, issuer)
}

const pastFree = 200

func (n *network) awaitIssuer(t *testing.T, key string) {
	for _, operator := range n.Genesis.Operators {
		eventually(t, operator.Name+" names the issuer", func() bool {
			_, body := callWithPass(t, http.MethodGet, operator.ClientURL+protocol.IssuersPath, "", "")
			return strings.Contains(body, key) && strings.Contains(body, "https://venue.example/passes")
		})
	}
}

func callWithPass(t *testing.T, method, url, pass, body string) (status int, answer string) {
	request, err := http.NewRequestWithContext(within(t), method, url, strings.NewReader(body))
	must(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(protocol.PassHeader, pass)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

// sendMany sends so many calls in one bundle, and returns their outcome.
func sendMany(t *testing.T, c *client.Client, key *protocol.PrivateKey, calls int, lifetime time.Duration) error {
	stream, err := c.Stream(client.StreamConfig{Lifetime: lifetime})
	must(t, err)
	_, err = stream.Submit(within(t), slices.Repeat([]client.Call{{Key: key, Payload: []byte("order")}}, calls)...)
	return err
}

func signMany(t *testing.T, c *client.Client, g *protocol.Genesis, key *protocol.PrivateKey) protocol.Bundle {
	bundle, err := protocol.SignBundle(g.Network(), c.Now()+25*protocol.Second, protocol.ID{}, slices.Repeat([]protocol.UnsignedCall{{Key: key}}, pastFree))
	must(t, err)
	return bundle
}

func TestPassesCoverTheirAccountsByEveryWayIn(t *testing.T) {
	t.Parallel()
	n := startNetworkWith(t, localnet.Options{Operators: 5, Doors: 1}, func(*localnet.Network) {})
	port, err := localnet.FreePorts(1)
	must(t, err)
	follower := fmt.Sprint("http://127.0.0.1:", port)
	startBackground(t, n.dir, binary, "follow", "--listen", fmt.Sprint("127.0.0.1:", port))
	issuer, direct := strings.TrimSpace(succeed(t, n.dir, "keygen", "issuer.key")), dial(t, n.Genesis)
	issue := func(key *protocol.PrivateKey, flags ...string) protocol.Pass {
		pass, err := protocol.ParsePass(succeed(t, n.dir, append([]string{"pass", "issue", key.Public().String()}, flags...)...))
		must(t, err)
		return pass
	}
	refused := func(c *client.Client, key *protocol.PrivateKey, code protocol.Code) {
		t.Helper()
		eventually(t, "calls get "+code.String(), func() bool { return protocol.CodeOf(sendMany(t, c, key, pastFree, time.Second/2)) == code })
	}

	// Three operators of five decide, with no restart. A client that is connected already then shows its pass.
	must(t, direct.Carry(issue(account, "--calls", "10000")))
	n.nameIssuers(t, issuer, 0, 1, 2)
	n.awaitIssuer(t, issuer)
	stranger, other := protocol.GenerateKey(), dial(t, n.Genesis)
	refused(other, stranger, protocol.CodeNoPass)
	must(t, sendMany(t, direct, account, pastFree, 20*time.Second))
	eventually(t, "a stranger's call is ordered", func() bool { return sendMany(t, other, stranger, 1, 2*time.Second) == nil })
	must(t, other.Carry(issue(stranger, "--calls", "10", "--for", "1h")))
	refused(other, stranger, protocol.CodeOverPass)
	must(t, other.Carry(issue(stranger, "--calls", "10000", "--for", "2h")))
	eventually(t, "the larger pass lifts the allowance", func() bool { return sendMany(t, other, stranger, pastFree, 2*time.Second) == nil })

	// No other operator is shown these passes.
	eventually(t, "the follower serves", func() bool { _, err := run(t, n.dir, "feed", "--via", follower, "--count", "1"); return err == nil })
	for _, relay := range []string{follower, n.Genesis.Operators[4].ClientURL} {
		key, relayed := protocol.GenerateKey(), dial(t, n.Genesis, relay)
		refused(relayed, key, protocol.CodeNoPass)
		relayed = dial(t, n.Genesis, relay)
		unnamed := protocol.SignPass(n.Genesis.Network(), stranger, key.Public(), protocol.LeastFree, 0) // displaces no other issuer's
		must(t, relayed.Carry(issue(key, "--calls", "10000"), unnamed))
		must(t, sendMany(t, relayed, key, pastFree, 20*time.Second))
	}
	lonely, few := protocol.GenerateKey(), dial(t, n.Genesis)
	must(t, few.Carry(issue(lonely, "--calls", "10000")))
	ended := make(chan error, 1)
	must(t, few.Send(client.Batch{Bundle: signMany(t, few, n.Genesis, lonely), To: []int{2}, Done: func(outcomes []client.Outcome) { ended <- outcomes[0].Err }}))
	must(t, <-ended)
	poster := protocol.GenerateKey()
	bundle := signMany(t, direct, n.Genesis, poster)
	forged := issue(poster, "--calls", "10000")
	good := forged.String()
	forged.Quota.Calls++
	for _, c := range []struct {
		pass, says string
		status     int
	}{
		{"", "GET /v1/issuers", 429}, {issue(account, "--calls", "10000").String(), "no_pass", 429}, {forged.String(), "not signed by its issuer", 429},
		{"abc", "hex digits", 400}, {good, "receipts", 200},
	} {
		status, answer := callWithPass(t, http.MethodPost, n.Genesis.Operators[3].ClientURL+"/v1/bundles", c.pass, fmt.Sprintf(`{"bundle":%q}`, hex.EncodeToString(bundle)))
		if status != c.status || !strings.Contains(answer, c.says) {
			t.Errorf("with the pass %q a post gets %d: %.200s", c.pass, status, answer)
		}
	}
	if err := direct.Carry(forged); !errors.Is(err, protocol.CodeBadSignature.Err()) {
		t.Errorf("a client carries a forged pass: %v", err)
	}

	must(t, config.WriteKey(filepath.Join(n.dir, "account.key"), account))
	must(t, os.WriteFile(filepath.Join(n.dir, "account.pass"), []byte(issue(account, "--calls", "10000").String()+"\r\n"), 0o600))
	succeed(t, n.dir, "pass", "check", "account.pass")
	succeed(t, n.dir, "submit", "--key", "account.key", "--pass", "account.pass", "hello")
	failWith(t, "is for the account", n.dir, "submit", "--pass", "account.pass", "hello")

	// The passes of an issuer that is removed stop counting on open connections too.
	successor := protocol.GenerateKey().Public().String()
	n.nameIssuers(t, successor, 0, 1, 2)
	n.awaitIssuer(t, successor)
	refused(direct, account, protocol.CodeNoPass)
	failWith(t, "does not name the pass's issuer", n.dir, "pass", "check", "account.pass")
}

func TestAForwardedPassReachesPeersThatHaveRestarted(t *testing.T) {
	t.Parallel()
	issuer := protocol.GenerateKey()
	n := startNetworkWith(t, localnet.Options{Operators: 5}, func(local *localnet.Network) {
		(&network{Network: local}).writeIssuers(t, issuersText(issuer), 0, 1, 2, 3, 4)
	})
	c := dial(t, n.Genesis, n.Genesis.Operators[0].ClientURL)
	must(t, c.Carry(protocol.SignPass(n.Genesis.Network(), issuer, account.Public(), protocol.Quota{Calls: 10_000, Bytes: 10 << 20}, c.Now()+3600*protocol.Second)))
	must(t, sendMany(t, c, account, pastFree, 20*time.Second))
	for operator := 1; operator < 5; operator++ {
		n.Kill(operator)
		must(t, n.Start(operator))
	}
	for operator := range 5 {
		must(t, n.WaitReady(within(t), operator))
	}
	must(t, sendMany(t, c, account, pastFree, 20*time.Second))
}
