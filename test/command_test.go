package test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

func TestTraderCommands(t *testing.T) {
	n := startNetwork(t)
	key := strings.TrimSpace(succeed(t, n.dir, "keygen", "account.key"))
	signed := succeed(t, n.dir, "submit", "--key", "account.key", "--nonce", "7", "--expiry", "25s", "--sign-only", "buy 10 at 99")
	text := succeed(t, n.dir, "submit", "--signed", signed)
	var receipt, found protocol.Receipt
	must(t, json.Unmarshal([]byte(text), &receipt))
	must(t, json.Unmarshal([]byte(succeed(t, n.dir, "receipt", receipt.Entry.ID.String())), &found))
	if found.Entry != receipt.Entry {
		t.Errorf("the lookup gave %+v for %+v", found.Entry, receipt.Entry)
	}
	failWith(t, "not_found", n.dir, "receipt", protocol.ID{1}.String())

	succeed(t, n.dir, "submit", "--via", n.Genesis.Operators[3].ClientURL, "--hex", "0x6869")
	lines := strings.Split(succeed(t, n.dir, "feed", "--count", "2", "--text"), "\n")
	if len(lines) != 3 || !strings.Contains(lines[0], `"account":"`+key+`","nonce":"7","payload":"buy 10 at 99"`) || !strings.Contains(lines[1], `"payload":"hi"`) {
		t.Errorf("the feed is %q", lines)
	}
	other := succeed(t, n.dir, "submit", "--sign-only", "other")
	failWith(t, "4096 bytes", n.dir, "submit", strings.Repeat("x", 4097))
	if status := succeed(t, n.dir, "status"); !strings.Contains(status, "leader") {
		t.Errorf("status says:\n%s", status)
	}

	must(t, n.StopAll())
	failWith(t, "0 operators are ready", n.dir, "status")
	failWith(t, "can be reached", n.dir, "submit", "nobody home")
	must(t, os.WriteFile(filepath.Join(n.dir, "receipt.json"), []byte(text), 0o644))
	succeed(t, n.dir, "verify", "receipt.json", "--transaction", signed)
	failWith(t, "--transaction: malformed", n.dir, "verify", "receipt.json", "--transaction", "")
	unsigned := strings.TrimSpace(signed)[:len(strings.TrimSpace(signed))-128]
	failWith(t, "--transaction: bad_signature", n.dir, "verify", "receipt.json", "--transaction", unsigned+strings.Repeat("0", 128))
	failWith(t, "NOT of this transaction", n.dir, "verify", "receipt.json", "--transaction", other)
	must(t, os.WriteFile(filepath.Join(n.dir, "receipt.json"), []byte(strings.Replace(text, `"batch": 0`, `"batch": 1`, 1)), 0o644))
	failWith(t, "NOT a valid receipt", n.dir, "verify", "receipt.json")
}

func TestCeremonyGivesANetworkWithTLS(t *testing.T) {
	shared := t.TempDir()
	roots := writeCertificate(t, shared)
	port, err := localnet.FreePorts(10)
	must(t, err)
	assemble := []string{"genesis", "assemble", "--tick", "20ms"}
	for i := range 5 {
		home := filepath.Join(shared, fmt.Sprint("operator", i))
		must(t, os.Mkdir(home, 0o755))
		succeed(t, home, "keygen", "operator.key")
		card := succeed(t, home, "card", "--network", "venue", "--name", fmt.Sprint("operator", i),
			"--peer-address", fmt.Sprint("127.0.0.1:", port+i), "--client-url", fmt.Sprint("https://127.0.0.1:", port+5+i))
		must(t, os.WriteFile(filepath.Join(home, "card.json"), []byte(card), 0o644))
		must(t, os.WriteFile(filepath.Join(home, "tidewater.toml"), []byte(`genesis = "../genesis.json"
tls_cert = "../tls.crt"
tls_key = "../tls.key"
admin_listen = "127.0.0.1:0"
`), 0o644))
		assemble = append(assemble, filepath.Join(home, "card.json"))
	}
	summary := succeed(t, shared, assemble...)
	var operators []*background
	for i := range 5 {
		home := filepath.Join(shared, fmt.Sprint("operator", i))
		if shown := succeed(t, home, "genesis", "show", "-g", "../genesis.json", "--card", "card.json"); shown != summary {
			t.Errorf("the assembler saw\n%s\nand an operator sees\n%s", summary, shown)
		}
		operators = append(operators, startBackground(t, home, binary, "start"))
	}

	g, err := config.ReadGenesis(filepath.Join(shared, "genesis.json"))
	must(t, err)
	c, err := client.New(client.Config{Genesis: g, TLS: &tls.Config{RootCAs: roots}})
	must(t, err)
	defer c.Close()
	// A call that comes before the network has begun is refused, and ends only once it has expired.
	eventually(t, "a receipt comes", func() bool {
		_, err := c.Submit(within(t), sign(t, c, 1, "over TLS"))
		return err == nil
	})
	if _, err := client.Dial(within(t), client.Config{Genesis: g}); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("a client that does not trust the certificate got %v", err)
	}
	for _, operator := range operators {
		operator.interrupt(t)
		for line := range strings.Lines(operator.output()) {
			if !json.Valid([]byte(line)) {
				t.Errorf("a log line is not JSON: %s", line)
			}
		}
	}
}

func writeCertificate(t *testing.T, dir string) *x509.CertPool {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	must(t, os.WriteFile(filepath.Join(dir, "tls.crt"), certificate, 0o644))
	must(t, os.WriteFile(filepath.Join(dir, "tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return roots
}

func TestLocalnetStopsResumesAndLeavesNoOrphans(t *testing.T) {
	dir := t.TempDir()
	start := func() *background {
		b := startBackground(t, dir, binary, "localnet", "--dir", ".", "--operators", "5", "--port", "0")
		eventually(t, "localnet is ready", func() bool { return strings.Contains(b.output(), "Ready") })
		return b
	}
	allDown := func() bool {
		out, _ := run(t, dir, "status")
		return strings.Count(out, "connection refused") == 5
	}
	first := start()
	succeed(t, dir, "submit", "before")
	first.interrupt(t)
	if !allDown() {
		t.Error("operators outlived Ctrl-C")
	}
	failWith(t, "holds a network of 5", dir, "localnet", "--dir", ".", "--operators", "9")

	second := start()
	if feed := succeed(t, dir, "feed", "--count", "1", "--text"); !strings.Contains(feed, "before") {
		t.Errorf("the resumed feed starts with %s", feed)
	}
	second.kill()
	eventually(t, "the operators follow their killed parent", allDown)
	// They close their ports first, and write to their folders until they give up the lock.
	for i := range 5 {
		lock := flock.New(filepath.Join(dir, fmt.Sprintf("operator-%02d", i), "data", "lock"), flock.SetFlag(os.O_RDONLY))
		_, err := lock.TryLockContext(within(t), 10*time.Millisecond)
		must(t, err)
		must(t, lock.Close())
	}
}

func TestDemoRunsOutsideTheCheckoutAndCleansUp(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	if out := succeed(t, dir, "demo", "--operators", "5"); !strings.Contains(out, "positions verified") {
		t.Errorf("the demo printed:\n%s", out)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the demo left %v", left)
	}
}

func TestFollowerServesAndForwards(t *testing.T) {
	n := startNetwork(t)
	direct := dial(t, n.Genesis)
	early, err := direct.Submit(within(t), sign(t, direct, 1, "before the follower"))
	must(t, err)
	port, err := localnet.FreePorts(1)
	must(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	follower := startBackground(t, n.dir, binary, "follow", "--listen", address)
	c, err := client.New(client.Config{Genesis: n.Genesis, Relays: []string{"http://" + address}})
	must(t, err)
	defer c.Close()
	eventually(t, "the follower is ready", func() bool { return c.Status()[0].Healthy })
	late, err := c.Submit(within(t), sign(t, c, 2, "through the follower"))
	must(t, err)

	must(t, n.StopAll())
	if feed := readFeed(t, c, 2); feed[0] != early.Entry || feed[1] != late.Entry {
		t.Errorf("the follower's feed is %+v", feed)
	}
	_, err = c.Receipt(within(t), early.Entry.ID)
	must(t, err)
	follower.interrupt(t)
}
