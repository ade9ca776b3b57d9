package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/config"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

func doorSettings(t testing.TB, n *localnet.Network, operator, door int) config.DoorSettings {
	t.Helper()
	settings, err := config.LoadDoor(n.DoorConfigPath(operator, door), config.DoorSettings{})
	must(t, err)
	return settings
}

func appendLine(t testing.TB, path, line string) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	must(t, err)
	defer file.Close()
	_, err = fmt.Fprintln(file, line)
	must(t, err)
}

// startDoors starts operators that no client can reach but through so many doors each.
// The first door has the URL in the genesis.
func startDoors(t testing.TB, doors int) *network {
	t.Helper()
	return startNetworkWith(t, localnet.Options{Operators: *networkSize, Doors: doors}, func(n *localnet.Network) {
		for operator, card := range n.Genesis.Operators {
			appendLine(t, n.ConfigPath(operator), `client_listen = "off"`)
			settings := doorSettings(t, n, operator, 0)
			settings.URL = card.ClientURL
			text, err := settings.TOML()
			must(t, err)
			must(t, os.WriteFile(n.DoorConfigPath(operator, 0), text, 0o644))
		}
	})
}

func fetch(url string) (status int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func awaitDoors(t *testing.T, at string, want ...string) {
	t.Helper()
	slices.Sort(want)
	eventually(t, fmt.Sprint(at, " lists ", want), func() bool {
		var list struct{ Doors []string }
		_, body := fetch(at + "/v1/doors")
		return json.Unmarshal([]byte(body), &list) == nil && slices.Equal(slices.Sorted(slices.Values(list.Doors)), want)
	})
}

func (n *network) eachOperator(do func(operator int)) {
	for operator := range n.Genesis.N() {
		do(operator)
	}
}

func TestDoorsThatDieUnderLoadLoseNothing(t *testing.T) {
	network := startDoors(t, 2)
	load := startLoad(t, network)
	for _, step := range []struct {
		door   int
		signal syscall.Signal
	}{{0, syscall.SIGKILL}, {1, syscall.SIGKILL}, {0, syscall.SIGTERM}} {
		network.eachOperator(func(operator int) {
			if err := network.EndDoor(operator, step.door, step.signal); err != nil && step.signal == syscall.SIGTERM {
				t.Error(err)
			}
		})
		other := doorSettings(t, network.Network, 0, 1-step.door).URL
		awaitDoors(t, other, other)
		load.awaitProgress(t)
		network.eachOperator(func(operator int) { must(t, network.StartDoor(within(t), operator, step.door)) })
		awaitDoors(t, other, other, doorSettings(t, network.Network, 0, step.door).URL)
		load.awaitProgress(t)
	}
	load.finish(t, network)
}

func TestAFrozenDoorAtEveryOperatorHoldsNoLane(t *testing.T) {
	network := startDoors(t, 2)
	load := startLoad(t, network)
	network.eachOperator(func(operator int) { must(t, network.SignalDoor(operator, 1, syscall.SIGSTOP)) })
	first := network.Genesis.Operators[0].ClientURL
	awaitDoors(t, first, first)
	// Blocks must come while the cores still have the frozen doors' links.
	height := func() (height, ended float64) {
		served := network.scrape(t, 0)
		return served["tidewater_final_height"].Metric[0].Gauge.GetValue(), served["tidewater_door_links_ended_total"].Metric[0].Counter.GetValue()
	}
	before, _ := height()
	eventually(t, "blocks are final", func() bool {
		now, ended := height()
		if now < before+10 && ended > 0 {
			t.Fatal("the lane stood still until the link ended")
		}
		return now >= before+10
	})
	load.awaitProgress(t)
	network.eachOperator(func(operator int) { must(t, network.SignalDoor(operator, 1, syscall.SIGCONT)) })
	awaitDoors(t, first, first, doorSettings(t, network.Network, 0, 1).URL)
	load.awaitProgress(t)
	load.finish(t, network)
}

func TestDoorsOutlastTheirCores(t *testing.T) {
	network := startDoors(t, 1)
	load := startLoad(t, network)
	network.eachOperator(network.Kill)
	door := doorSettings(t, network.Network, 0, 0)
	eventually(t, "the door says that it is live and not serving", func() bool {
		live, _ := fetch(door.URL + "/health/live")
		serving, _ := fetch(door.URL + "/health/serving")
		_, status := fetch("http://" + door.AdminListen + "/status")
		return live == http.StatusOK && serving == http.StatusServiceUnavailable && strings.Contains(status, `"linked":false`)
	})
	network.eachOperator(func(operator int) { must(t, network.Start(operator)) })
	for _, operator := range network.Genesis.Operators { // progress needs only a quorum, and finish reads from all
		eventually(t, "the door serves again", func() bool {
			serving, _ := fetch(operator.ClientURL + "/health/serving")
			return serving == http.StatusOK
		})
	}
	load.awaitProgress(t)
	load.finish(t, network)
	succeed(t, network.dir, "audit")
	if status := succeed(t, network.dir, "status"); !strings.Contains(status, "1 separate door") {
		t.Errorf("the status says nothing of doors:\n%s", status)
	}
}

func TestADoorIsAddedReservedAndRevokedWithNoRestart(t *testing.T) {
	network := startNetworkWith(t, localnet.Options{Operators: *networkSize, Doors: 1}, func(*localnet.Network) {})
	home, own, other := t.TempDir(), network.Genesis.Operators[0].ClientURL, doorSettings(t, network.Network, 0, 0)
	port, err := localnet.FreePorts(2)
	must(t, err)
	url, admin := fmt.Sprint("http://127.0.0.1:", port), net.JoinHostPort("127.0.0.1", fmt.Sprint(port+1))
	arguments := []string{"door", "--genesis", other.Genesis, "--operator", other.Operator, "--core", other.Core, "--url", url, "--admin-listen", admin}
	failWith(t, "must stay with its core", home, append(arguments, "--check", "--key", filepath.Join(network.Dir(0), "operator.key"))...)
	key := succeed(t, home, "keygen", "door.key")
	appendLine(t, filepath.Join(home, "traders.txt"), succeed(t, home, "keygen", "trader.key"))
	succeed(t, home, "keygen", "stranger.key")
	door := startBackground(t, home, binary, append(arguments, "--reserved-for", "traders.txt")...)
	refused := func() bool {
		_, status := fetch("http://" + admin + "/status")
		return strings.Contains(status, "refuses this door's key")
	}
	eventually(t, "the door is refused", refused)

	keys := filepath.Join(network.Dir(0), "doors.txt")
	before := readText(t, keys)
	appendLine(t, keys, key)
	eventually(t, "the door is ready", func() bool { status, _ := fetch(url + "/health/ready"); return status == http.StatusOK })
	awaitDoors(t, own, own, other.URL)
	if open := network.scrape(t, 0)["tidewater_doors"].GetMetric()[0].GetGauge().GetValue(); open > 2 {
		t.Errorf("the alert of having no door counts %v of them, though strangers can use only two", open)
	}
	post := func(keyFile string) (int, string) {
		trader, err := config.ReadKey(filepath.Join(home, keyFile))
		must(t, err)
		tx, err := dial(t, network.Genesis).Sign(trader, 0, []byte("buy"))
		must(t, err)
		response, err := http.Post(url+"/v1/transactions", "application/json", strings.NewReader(fmt.Sprintf(`{"transaction": "%x"}`, []byte(tx))))
		must(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		must(t, err)
		return response.StatusCode, string(body)
	}
	var receipt protocol.Receipt
	if _, body := post("trader.key"); json.Unmarshal([]byte(body), &receipt) != nil || receipt.Verify(network.Genesis) != nil {
		t.Errorf("the named account got %s", body)
	}
	if status, body := post("stranger.key"); status == http.StatusOK {
		t.Errorf("a stranger got %s", body)
	}

	must(t, os.WriteFile(keys, []byte(before), 0o644))
	eventually(t, "the door is refused again", refused)
	door.interrupt(t)
}

func TestAStoppingDoorAnswersTheCallsThatItHas(t *testing.T) {
	n := startNetworkWith(t, localnet.Options{Operators: 5, Doors: 1}, func(*localnet.Network) {})
	url, tx := doorSettings(t, n.Network, 0, 0).URL, sign(t, dial(t, n.Genesis), 0, "buy")
	body, rest := io.Pipe()
	ended := make(chan error, 1)
	// The door asks for the body once it has the call, and gets it only after it has closed its port.
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(within(t), &httptrace.ClientTrace{Got100Continue: func() {
		go func() { ended <- n.EndDoor(0, 0, syscall.SIGTERM) }()
		go func() {
			for status := 1; status != 0; {
				status, _ = fetch(url + "/health/live")
			}
			fmt.Fprintf(rest, `{"transaction": "%x"}`, []byte(tx))
			rest.Close()
		}()
	}}), http.MethodPost, url+"/v1/transactions", body)
	must(t, err)
	request.Header.Set("Expect", "100-continue")
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	var receipt protocol.Receipt
	must(t, json.NewDecoder(response.Body).Decode(&receipt))
	must(t, receipt.Verify(n.Genesis))
	must(t, <-ended)
}
