package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/audit"
	"tidewater/internal/config"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// ceremony is the files of one change of committee.
type ceremony struct {
	*network
	t     *testing.T
	dir   string
	cards []string
}

func (n *network) ceremony(t *testing.T) *ceremony {
	return &ceremony{network: n, t: t, dir: t.TempDir()}
}

func (c *ceremony) save(name, text string) string {
	must(c.t, os.WriteFile(filepath.Join(c.dir, name), []byte(text), 0o644))
	return filepath.Join(c.dir, name)
}

func (c *ceremony) run(arguments ...string) string {
	c.t.Helper()
	return succeed(c.t, c.network.dir, arguments...)
}

func (c *ceremony) key(operator int) string { return filepath.Join(c.Dir(operator), "operator.key") }

func (c *ceremony) proposal() string { return filepath.Join(c.dir, "proposal.json") }

// card makes a key, and the card that goes with it.
func (c *ceremony) card(key string, o protocol.Operator) {
	c.run("keygen", key)
	c.cards = append(c.cards, c.save(o.Name+".card", c.run("card", "--key", key, "--network", c.Genesis.Name,
		"--name", o.Name, "--peer-address", o.PeerAddress, "--client-url", o.ClientURL)))
}

func (c *ceremony) rotate(operators ...int) *ceremony {
	for _, operator := range operators {
		c.card(c.key(operator)+".next", c.Genesis.Operators[operator])
		if status, _ := c.get(operator, "/health/live"); status == http.StatusOK {
			c.await(c.t, operator, "/v1/status", http.StatusOK, "next_key")
		}
	}
	return c
}

// approve proposes, has the first four operators approve, and returns the command that submits.
func (c *ceremony) approve(flags ...string) []string {
	c.run(slices.Concat([]string{"committee", "propose", "-o", c.proposal()}, flags, c.cards)...)
	for _, card := range c.cards {
		c.run("committee", "show", "--card", card, c.proposal())
	}
	submit := []string{"committee", "submit", c.proposal()}
	for operator := range c.Genesis.Quorum() {
		submit = append(submit, c.save(fmt.Sprint(operator, ".approval"), c.run("committee", "approve", "--key", c.key(operator), c.proposal())))
	}
	return submit
}

func (c *ceremony) enact(flags ...string) { c.run(c.approve(flags...)...) }

// firstGenesis copies the genesis file before any command adds to it.
func (n *network) firstGenesis(t *testing.T) string {
	return n.ceremony(t).save("genesis.json", readText(t, localnet.GenesisPath(n.dir)))
}

func (l *load) mustHaveNoRefusal(t *testing.T) {
	t.Helper()
	if len(l.failures) > 0 {
		t.Errorf("%d transactions were refused, one with: %v", len(l.failures), l.failures[0])
	}
}

func TestEveryKeyRotatesUnderLoad(t *testing.T) {
	n := startNetworkOf(t, 5)
	first, c := n.firstGenesis(t), n.ceremony(t)
	port, err := localnet.FreePorts(1)
	must(t, err)
	listen := fmt.Sprint("127.0.0.1:", port)
	follow := func() *background {
		follower := startBackground(t, n.dir, binary, "follow", "-g", first, "--data-dir", "archive", "--listen", listen)
		eventually(t, "the follower is in step", func() bool { return strings.Contains(follower.output(), "in step") })
		return follower
	}
	follower, l := follow(), startLoad(t, n)
	before, retired := c.save("before.json", c.run("submit", "before")), readText(t, c.key(0))

	c.rotate(0, 1, 2, 3, 4).enact("--hold", "250ms", "--deadline", "400ms", "--tick", "30ms", "--leaders", "operator-03")
	l.awaitProgress(t)
	n.eachOperator(func(operator int) {
		n.await(t, operator, "/v1/status", http.StatusOK, `"epoch":1`)
		eventually(t, "the next key has replaced the last", func() bool { _, err := os.Stat(c.key(operator) + ".next"); return err != nil })
	})
	if readText(t, c.key(0)) == retired {
		t.Error("the retired key is still there")
	}
	// The connections that the old keys made are replaced.
	eventually(t, "a connection of operator 0 is closed for its key", func() bool {
		const cause = `"cause":"its key has been retired"`
		var others string
		for operator := 1; operator < n.Genesis.N(); operator++ {
			others += readText(t, n.LogPath(operator))
		}
		return strings.Contains(readText(t, n.LogPath(0)), cause) || strings.Contains(others, `"peer":0,"class":0,`+cause)
	})
	l.awaitProgress(t)
	l.finish(t, n)
	l.mustHaveNoRefusal(t)

	// Readers that hold only the first genesis follow the chain, through a follower too.
	after := c.save("after.json", c.run("submit", "-g", first, "after"))
	follower.kill()
	follow()
	c.run("submit", "-g", first, "--via", "http://"+listen, "relayed")
	c.run("audit", "-g", first)
	n.auditEach(t)
	c.run("verify", "-g", first, before)
	failWith(t, "tidewater committee fetch", n.dir, "verify", "-g", first, after)
	bare := readText(t, first)
	c.run("committee", "fetch", "-g", first)
	c.run("verify", "-g", first, before)
	c.run("verify", "-g", first, after)

	// A node needs no newer genesis file, even with an empty disk.
	must(t, os.WriteFile(localnet.GenesisPath(n.dir), []byte(bare), 0o644))
	n.eachOperator(n.Kill)
	must(t, os.RemoveAll(n.data(2)))
	must(t, n.StartAll(within(t)))
	c.run("submit", "restarted")
	must(t, os.WriteFile(c.key(0), []byte(retired), 0o600))
	failWith(t, "holds a retired key", n.dir, "start", "--check", "--config", n.ConfigPath(0))
}

func newcomer(t *testing.T) protocol.Operator {
	port, err := localnet.FreePorts(2)
	must(t, err)
	return protocol.Operator{Name: "newcomer", PeerAddress: fmt.Sprint("127.0.0.1:", port), ClientURL: fmt.Sprint("http://127.0.0.1:", port+1)}
}

func TestANewcomerTakesASeatAndItsClients(t *testing.T) {
	n := startNetworkOf(t, 5)
	l, c, home := startLoad(t, n), n.ceremony(t), t.TempDir()
	newcomer := newcomer(t)
	c.card(filepath.Join(home, "operator.key"), newcomer)
	must(t, os.Rename(n.firstGenesis(t), localnet.GenesisPath(home)))
	failWith(t, "--replace", n.dir, "committee", "propose", c.cards[0])
	submit := c.approve("--replace", "operator-00") // who leads, too
	waiting := startBackground(t, home, binary, "committee", "fetch", "--await", c.proposal())
	c.run(submit...)
	must(t, waiting.Wait())
	n.await(t, 0, "/health/ready", http.StatusServiceUnavailable, "out of the committee")
	startBackground(t, home, binary, "start", "--admin-listen", "127.0.0.1:0")
	eventually(t, "the newcomer is ready", func() bool {
		status, _ := fetch(newcomer.ClientURL + "/health/ready")
		return status == http.StatusOK
	})
	l.awaitProgress(t)
	l.mu.Lock()
	l.mustHaveNoRefusal(t)
	l.mu.Unlock()

	// With the leaver and another gone, nothing is ordered without the newcomer.
	must(t, n.Stop(0))
	n.Kill(1)
	l.awaitProgress(t)
	if seat := l.client.Status()[0]; seat.URL != newcomer.ClientURL || seat.Err != nil {
		t.Errorf("the client's first node is %+v", seat)
	}
	n.restart(t, 1)
	n.Genesis.Operators[0].ClientURL = newcomer.ClientURL
	l.finish(t, n)
	var report audit.Report
	must(t, json.Unmarshal([]byte(c.run("audit", "--json", "--reports", newcomer.ClientURL)), &report))
	if rows := report.Operators; len(rows) != 6 || rows[0].Name != "newcomer" || rows[5].Name != "operator-00" || rows[0].Listed == 0 || rows[5].Listed == 0 {
		t.Errorf("the audit's rows are %+v", rows)
	}
}

func TestAnOperatorThatMovedComesBackAtItsNewAddressesOnAnEmptyDisk(t *testing.T) {
	n := startNetworkOf(t, 5)
	const mover = 4
	c, bare, moved := n.ceremony(t), readText(t, localnet.GenesisPath(n.dir)), newcomer(t)
	c.cards = []string{c.save("card", c.run("card", "--key", c.key(mover), "--network", n.Genesis.Name,
		"--name", n.Genesis.Operators[mover].Name, "--peer-address", moved.PeerAddress, "--client-url", moved.ClientURL))}
	c.enact()
	eventually(t, "it has noted the move", func() bool { _, err := os.Stat(c.key(mover) + ".committees"); return err == nil })
	n.Kill(mover)
	must(t, os.WriteFile(localnet.GenesisPath(n.dir), []byte(bare), 0o644))
	must(t, os.RemoveAll(n.data(mover)))
	must(t, os.Mkdir(n.data(mover), 0o700))
	startBackground(t, n.dir, binary, "start", "--config", n.ConfigPath(mover))
	eventually(t, "it is ready at its new address", func() bool {
		status, _ := fetch(moved.ClientURL + "/health/ready")
		return status == http.StatusOK
	})
}

func TestALeaverStartsAgainToPassOnTheHandover(t *testing.T) {
	n := startNetworkOf(t, 5)
	const leaver, sleeper = 3, 4
	c, bare := n.ceremony(t), readText(t, localnet.GenesisPath(n.dir))
	c.card(filepath.Join(c.dir, "newcomer.key"), newcomer(t))
	submit := c.approve("--replace", n.Genesis.Operators[leaver].Name)
	n.Kill(sleeper)
	c.run(append(submit, "--force")...)
	n.await(t, leaver, "/health/ready", http.StatusServiceUnavailable, "out of the committee")
	for operator := range sleeper {
		n.Kill(operator)
	}

	must(t, os.WriteFile(localnet.GenesisPath(n.dir), []byte(bare), 0o644))
	for _, operator := range []int{leaver, sleeper} {
		startBackground(t, n.dir, binary, "start", "--config", n.ConfigPath(operator))
	}
	n.await(t, sleeper, "/v1/committees/1", http.StatusOK, "newcomer")
	n.await(t, leaver, "/health/ready", http.StatusServiceUnavailable, "out of the committee")
}

func TestAnOperatorAndADoorThatSleptThroughTwoRotationsReturn(t *testing.T) {
	n := startDoors(t, 1)
	l := startLoad(t, n)
	must(t, n.Stop(4))
	bare := readText(t, localnet.GenesisPath(n.dir))
	n.ceremony(t).rotate(0, 1, 2, 3).enact()
	n.eachOperator(func(operator int) {
		if operator < 4 {
			n.await(t, operator, "/v1/status", http.StatusOK, `"serving":true`)
			eventually(t, "its key is promoted", func() bool { _, body := n.get(operator, "/v1/status"); return !strings.Contains(body, "next_key") })
		}
	})
	n.ceremony(t).rotate(0, 1, 2, 3).enact()
	must(t, os.WriteFile(localnet.GenesisPath(n.dir), []byte(bare), 0o644))
	n.restart(t, 4)
	// Its door has known only the first key.
	n.Kill(0)
	l.awaitProgress(t)
	n.restart(t, 0)
	must(t, n.EndDoor(1, 0, syscall.SIGTERM))
	must(t, n.StartDoor(within(t), 1, 0))
	l.finish(t, n)
}

func TestAChangeThatWouldHaltTheNetworkIsNotSubmitted(t *testing.T) {
	n := startNetworkOf(t, 5)
	c := n.ceremony(t)
	for operator := range 2 {
		c.card(filepath.Join(c.dir, fmt.Sprint(operator, ".key")), n.Genesis.Operators[operator])
	}
	submit := c.approve()
	failWith(t, "3 votes where a quorum is 4", n.dir, append(submit[:6:6], submit[3])...)
	failWith(t, "operator-01 lacks its new key", n.dir, submit...)
	failWith(t, "may replace 1", n.dir, slices.Concat([]string{"committee", "propose", "-o", "other.json", "--replace", "operator-03,operator-04"}, strangers(t, n))...)

	var change protocol.Change
	must(t, config.ReadJSON(c.proposal(), &change.Committee))
	if err := dial(t, n.Genesis).SubmitChange(within(t), &change); protocol.CodeOf(err) == 0 && !strings.Contains(fmt.Sprint(err), "quorum") {
		t.Errorf("a change with no approvals: %v", err)
	}
	time.Sleep(200 * time.Millisecond)
	n.await(t, 0, "/v1/committees/1", http.StatusNotFound, "not_found")
}

func strangers(t *testing.T, n *network) []string {
	c := n.ceremony(t)
	for _, name := range []string{"x", "y"} {
		c.card(filepath.Join(c.dir, name+".key"), protocol.Operator{Name: name, PeerAddress: "127.0.0.1:1", ClientURL: "http://127.0.0.1:1"})
	}
	return c.cards
}

func TestANetworkFromTheReleaseRotatesItsKeys(t *testing.T) {
	for _, r := range []release{releases[1], releases[len(releases)-1]} {
		t.Run(r.dir, r.rotatesItsKeys)
	}
}

func (r release) rotatesItsKeys(t *testing.T) {
	receipts := r.receipts(t)
	if written := receipts[len(receipts)-1].Certificate.Result.Time.Time(); time.Now().Before(written) {
		t.Skipf("this machine's clock is before %v, when the data was written", written)
	}
	n := r.start(t)
	r.underLoad(t, n, func() { n.ceremony(t).rotate(0, 1, 2, 3, 4).enact() })
	c := dial(t, n.Genesis)
	eventually(t, "the new keys certify a block", func() bool {
		latest, err := c.Certificate(within(t), 0)
		return err == nil && protocol.TermOfView(latest.View) == 1
	})
	for _, old := range receipts {
		must(t, old.Verify(n.Genesis))
	}
	if n.auditEach(t); n.Genesis.Latest().Term() != 1 {
		t.Error("the client has not learned the new committee")
	}
}

func TestTheCeremonyWorksInTheHaltThatLateAndLostKeysCause(t *testing.T) {
	n := startNetworkOf(t, 5)
	c, submitters, readers := n.ceremony(t), n.firstGenesis(t), n.firstGenesis(t)
	const late, lost = 0, 4
	c.card(filepath.Join(c.dir, "late.key"), n.Genesis.Operators[late])
	n.Kill(lost)
	must(t, os.Remove(c.key(lost)))
	c.card(c.key(lost), n.Genesis.Operators[lost])
	submit := append(c.approve(), "--force")
	c.run(submit...)
	for operator := range lost {
		n.await(t, operator, "/v1/committees/2", http.StatusServiceUnavailable, "behind")
	}
	c.run(append(submit, "-g", submitters)...)
	failWith(t, "there may be a committee after that of epoch 1", n.dir, "committee", "fetch", "-g", readers)
	if readText(t, readers) != readText(t, submitters) {
		t.Error("the handover that was fetched has not been saved")
	}

	must(t, os.Rename(filepath.Join(c.dir, "late.key"), c.key(late)+".next"))
	n.await(t, late, "/health/ready", http.StatusOK, "")
	n.restart(t, lost)
	n.Kill(1)
	c.run("submit", "after")
}
