//go:build linux

package main

import (
	"cmp"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

const (
	freeCalls = 200
	// The liar leads first, and tells a new lie each lieSeconds.
	liar       = 0
	lieSeconds = 8
	// No run lasts for horizon seconds.
	horizon = 900
)

type object = map[string]any

type network struct {
	scene                       *scene.Scene
	genesis                     []byte
	operators, doors, followers []*process
	books                       []*process
	addresses                   []scene.Address
	port                        int
}

func newNetwork() *network {
	must(os.Mkdir(*out, 0o700))
	*out = get(filepath.Abs(*out))
	n := &network{port: *firstPort + *operators*scene.Ports}
	var peers []string
	for i := range *operators {
		n.addresses = append(n.addresses, scene.Address{Host: "127.0.0.1", Port: *firstPort + i*scene.Ports})
		peers = append(peers, n.addresses[i].Peer())
	}
	w := get(workload.Load(writeWorkload(true)))
	w.LiarsLead = true
	n.scene = get(scene.New(w, n.addresses, true))
	n.scene.Clock.SetStart(time.Now())
	n.genesis = get(n.scene.Genesis.MarshalJSON())
	must(os.WriteFile(filepath.Join(*out, "genesis.json"), n.genesis, 0o600))
	for i, address := range n.addresses {
		p := n.node(fmt.Sprint("operator-", i), address.Client())
		p.write("operator.key", pemOf(n.scene.OperatorKey(i)))
		if n.operators = append(n.operators, p); i >= *operators-*released {
			n.addReleased(i, p)
			continue
		}
		p.program, p.args = "tidelab", []string{"operator", "../workload.json", "--liars-lead", "--operators=" + strings.Join(peers, ","), fmt.Sprint("--index=", i),
			fmt.Sprint("--start=", time.Now().Unix()+8), "--data=data", "--out=record", "--memory-mb=1024", fmt.Sprint("--retain-mb=", min(*bulk, 1)*256)}
	}
	// The first follower keeps everything, and the last reads from the other two.
	n.addFollower()
	n.addFollower("--retain", retain())
	n.addFollower("--retain", retain(), "--via", n.followers[0].url+","+n.followers[1].url)
	for i, via := range []string{n.followers[0].url, "", n.followers[0].url} {
		p, listen := &process{name: fmt.Sprint("book-", i), folder: *bin, program: "orderbook"}, n.address()
		p.url, p.args = "ws://"+listen, []string{"-genesis", "../genesis.json", "-dir", "data", "-listen", listen, "-via", via}
		n.books = append(n.books, p)
	}
	writeWorkload(*old == "")
	return n
}

func retain() string {
	if *bulk > 0 {
		return "256MiB"
	}
	return "all"
}

func (n *network) address() string {
	n.port++
	return fmt.Sprint("127.0.0.1:", n.port)
}

func (n *network) node(name, address string) *process {
	p := &process{name: name, url: "http://" + address, folder: cmp.Or(*old, *bin), program: "tidewater"}
	p.write("genesis.json", n.genesis)
	return p
}

func (n *network) addReleased(i int, p *process) {
	a, key := n.addresses[i], n.scene.DoorKey(i)
	p.args = []string{"start", "--peer-listen", a.Peer(), "--client-listen", a.Client(), "--admin-listen", a.Admin(), "--door-listen", a.Link(), "--retain", retain(), "--memory", "1GiB"}
	p.write("doors.txt", fmt.Appendln(nil, key.Public()))
	if text, err := p.command("start", "--mark-new-key").CombinedOutput(); err != nil {
		must(fmt.Errorf("%w: %s", err, text))
	}
	listen := n.address()
	door := n.node(fmt.Sprint("door-", i), listen)
	door.write("door.key", pemOf(key))
	door.args = []string{"door", "--operator", p.name, "--core", a.Link(), "--url", door.url, "--client-listen", listen, "--admin-listen", n.address()}
	n.doors = append(n.doors, door)
}

func (n *network) addFollower(flags ...string) {
	listen := n.address()
	p := n.node(fmt.Sprint("follower-", len(n.followers)), listen)
	p.args = append([]string{"follow", "--listen", listen}, flags...)
	n.followers = append(n.followers, p)
}

func pemOf(key *protocol.PrivateKey) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: get(x509.MarshalPKCS8PrivateKey(key.Std()))})
}

// writeWorkload writes what tidelab's operators read at their start: the map, the lies, and whether calls need passes.
func writeWorkload(passes bool) string {
	var halves [2][]int
	var all []int
	for i := range *operators {
		if all = append(all, i); i != liar {
			halves[i%2] = append(halves[i%2], i)
		}
	}
	lies := []object{
		{"kind": "lie_reverse", "window_ms": 200},
		{"kind": "lie_scatter", "window_ms": 300},
		{"kind": "lie_unlink", "what": []string{"successors_first", "forward_early"}, "delay_ms": 200},
		{"kind": "censor", "victim_account_share": 0.5, "fake_ack": true},
		{"kind": "withhold", "what": []string{"bodies", "receipt_shares"}, "serve_only": halves[0][:1]},
		{"kind": "withhold", "what": []string{"signatures"}, "serve_only": halves[1][:1]},
		{"kind": "withhold", "what": []string{"reports", "proposals", "votes"}, "delay_fraction_of_timeout": 0.8},
		{"kind": "flood", "what": []string{"headers"}, "tx_per_s": 300},
		{"kind": "flood", "what": []string{"forged_bundles"}, "tx_per_s": 300},
		{"kind": "equivocate", "what": []string{"reports", "proposals", "votes", "receipts"}, "groups": halves},
		{"kind": "lie_reverse", "window_ms": 50},
	}
	if passes {
		lies[len(lies)-1] = object{"kind": "flood", "what": []string{"spam"}, "tx_per_s": 500}
	}
	// This fault never comes. It makes every kill lose the unsynced writes.
	faults := []object{{"kind": "kill", "mode": "power_loss", "operators": all, "at_s": horizon, "for_s": 1, "beyond_f": true}}
	order := rand.New(rand.NewPCG(*seed, 2)).Perm(len(lies))
	for i := 0; i < horizon/lieSeconds && !*control; i++ {
		lie := object{"operators": []int{liar}, "at_s": i * lieSeconds, "for_s": lieSeconds}
		for key, value := range lies[order[i%len(order)]] {
			lie[key] = value
		}
		faults = append(faults, lie)
	}
	w := object{"name": "market", "seed": *seed, "operators": *operators, "accounts": 1000, "payload_bytes": [][]int{{bulkBytes, 1}}, "faults": faults,
		"phases": []object{{"seconds": horizon + 2, "tx_per_s": 1}}, "sites": object{"east": *operators - *operators/2, "west": *operators / 2},
		"rtt_ms": object{"east-east": 2, "east-west": 40, "west-west": 2}, "jitter_ms": 2, "client_sites": object{"east": 1}, "submit": object{"all": 1}}
	if passes {
		w["passes"] = object{"free_calls": freeCalls}
	}
	path := filepath.Join(*out, "workload.json")
	must(os.WriteFile(path, get(json.Marshal(w)), 0o600))
	return path
}

// nameIssuer takes effect at each operator's next start, or sooner.
func (n *network) nameIssuer() {
	writeWorkload(true)
	issuers := n.scene.Issuers()
	for _, p := range n.operators {
		p.write("issuers.toml", fmt.Appendf(nil, "free_calls = %d\n[[issuer]]\nkey = \"%v\"\ncalls = 1000000\n", freeCalls, issuers.List[0].Key))
	}
}

func (n *network) nodes() []*process { return slices.Concat(n.operators, n.doors, n.followers) }

func (n *network) startAll() {
	if *old == "" {
		n.nameIssuer()
	}
	for _, p := range n.nodes() {
		p.start()
	}
}

func (n *network) killAll() {
	for _, p := range slices.Concat(n.books, n.nodes()) {
		p.end(syscall.SIGKILL)
	}
}

// awaitHonest waits for every node but the liar.
func (n *network) awaitHonest(r *record) {
	deadline := time.Now().Add(30 * time.Second)
	for _, p := range n.nodes()[1:] {
		for why := p.unready(); why != ""; why = p.unready() {
			if time.Now().After(deadline) {
				r.fail("every node is ready within 30 s", "%s: %s", p.name, why)
				break
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
}
