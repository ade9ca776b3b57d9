package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// serve starts one more way to an operator, under a path prefix.
func (f *fakeNetwork) serve(t *testing.T, address string, doors *[]string) *httptest.Server {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Skip(err) // not every machine has IPv6, or all of 127/8
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/tw"+protocol.StreamPath, func(w http.ResponseWriter, r *http.Request) {
		f.stream(t.Context(), 0, w, r.WithContext(context.WithValue(r.Context(), doorsKey{}, *doors)))
	})
	routes.HandleFunc("/tw/v1/receipts/{id}", func(w http.ResponseWriter, r *http.Request) { f.receipt(0, w, r) })
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: routes}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func TestClientsSpreadOverTheListedDoors(t *testing.T) {
	f := newFakeNetwork(t, 5)
	doors := make([]string, 3)
	for i := range doors {
		doors[i] = f.serve(t, "127.0.0.1:0", &doors).URL + "/tw"
	}
	f.genesis.Operators[0].ClientURL = doors[0] + "/"
	used := map[string]bool{}
	eventually(t, "every door has a client", func() bool {
		c := f.dial(t, client.Config{})
		defer c.Close()
		used[c.Status()[0].Door] = true
		return len(used) == 3
	})
	for range 10 {
		if door := f.dial(t, client.Config{Relays: doors[:1]}).Status()[0].Door; door != doors[0] {
			t.Fatalf("a client left its relay for %s", door)
		}
	}
}

func TestADoorThatComesBackGetsClients(t *testing.T) {
	t.Parallel()
	f, doors := newFakeNetwork(t, 5), make([]string, 2)
	away := f.serve(t, "127.0.0.1:0", &doors)
	doors[0], doors[1] = f.serve(t, "127.0.0.1:0", &doors).URL+"/tw", away.URL+"/tw"
	f.genesis.Operators[0].ClientURL = doors[0]
	away.Close()
	var clients []*client.Client
	eventually(t, "a client's lot falls on the door that is away", func() bool {
		c := f.dial(t, client.Returning(client.Config{}, 20*time.Millisecond))
		eventually(t, "it is at the live door", func() bool { return c.Status()[0].Healthy })
		clients = append(clients, c)
		return len(clients) >= 8 && client.OwnDoor(c, 0) == doors[1]
	})
	f.serve(t, away.Listener.Addr().String(), &doors)
	for _, c := range clients {
		eventually(t, "each trades on, and comes to its own door", func() bool {
			f.mustSubmit(t, c, f.tx(t))
			return c.Status()[0].Door == client.OwnDoor(c, 0)
		})
	}
}

func TestAClientBacksOffFromItsOwnDoorWhileThatFails(t *testing.T) {
	t.Parallel()
	f, doors := newFakeNetwork(t, 5), make([]string, 2)
	var tries atomic.Int64
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { tries.Add(1) }))
	t.Cleanup(broken.Close)
	doors[0], doors[1] = f.serve(t, "127.0.0.1:0", &doors).URL+"/tw", broken.URL
	f.genesis.Operators[0].ClientURL = doors[0]
	began := time.Now()
	eventually(t, "a client's lot falls on the broken door", func() bool {
		began = time.Now()
		c := f.dial(t, client.Returning(client.Config{}, time.Millisecond))
		eventually(t, "it is at the live door", func() bool { return c.Status()[0].Healthy })
		return client.OwnDoor(c, 0) == broken.URL
	})
	eventually(t, "it keeps trying", func() bool { return tries.Load() > 70 })
	if took := time.Since(began); took < 400*time.Millisecond { // eight standard deviations below the mean
		t.Errorf("70 tries took %v", took)
	}
}

func TestAFullDoorLeadsToTheOthers(t *testing.T) {
	f := newFakeNetwork(t, 5)
	empty := f.serve(t, "127.0.0.1:0", new([]string)).URL + "/tw"
	full := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/doors" {
			fmt.Fprintf(w, `{"doors": ["http://%s", %q]}`, r.Host, empty)
			return
		}
		http.Error(w, `{"error": {"code": "limit", "message": "this door is full"}}`, http.StatusServiceUnavailable)
	}))
	t.Cleanup(full.Close)
	f.genesis.Operators[0].ClientURL = full.URL
	c := f.dial(t, client.Config{})
	eventually(t, "it is at the empty door", func() bool { return c.Status()[0].Door == empty })
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	for _, live := range []string{"127.0.0.3", "::1"} {
		t.Run(live, func(t *testing.T) {
			f := newFakeNetwork(t, 5)
			paused, err := net.Listen("tcp", "127.0.0.1:0") // the kernel accepts, and nobody answers
			if err != nil {
				t.Fatal(err)
			}
			defer paused.Close()
			_, port, _ := net.SplitHostPort(paused.Addr().String())
			f.serve(t, net.JoinHostPort(live, port), new([]string))
			config := client.Config{Relays: []string{"http://localhost:" + port + "/tw/"}}
			for range 4 { // each has its own order
				c := f.dial(t, client.Resolving(config, netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr(live)))
				f.mustSubmit(t, c, f.tx(t))
			}
		})
	}
}

func TestAFailureNamesItsCause(t *testing.T) {
	f := newFakeNetwork(t, 5)
	for cause, answer := range map[string]http.HandlerFunc{
		"limit: this door is full": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error": {"code": "limit", "message": "this door is full"}}`, http.StatusServiceUnavailable)
		},
		`403 Forbidden: "blocked by policy"`: func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "blocked by policy", http.StatusForbidden) },
		`308 Permanent Redirect to "/moved"`: func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, "/moved", http.StatusPermanentRedirect)
		},
		"certificate signed by unknown authority": nil,
	} {
		server := httptest.NewUnstartedServer(answer)
		if answer != nil {
			server.Start()
		} else {
			server.StartTLS()
		}
		c, _ := client.New(client.Config{Genesis: f.genesis, Relays: []string{server.URL}})
		_, lookup := c.Receipt(within(t), protocol.ID{})
		for _, err := range []error{c.Wait(within(t)), lookup} {
			if text := fmt.Sprint(err); !strings.Contains(text, cause) || !strings.Contains(text, server.URL) {
				t.Errorf("want %s, got %v", cause, err)
			}
		}
		c.Close()
		server.Close()
	}
}

func TestAGenesisSavedOnWindowsIsTheSameNetwork(t *testing.T) {
	g := newFakeNetwork(t, 5).genesis
	text, _ := g.MarshalJSON()
	read, err := protocol.ParseGenesis([]byte("\ufeff" + strings.ReplaceAll(string(text), ",", ",\r\n") + "\r\n"))
	if err != nil || read.Network() != g.Network() {
		t.Error(err)
	}
}

func TestTheClientImportsOnlyTheProtocol(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(string(out)) {
		if strings.HasPrefix(name, "tidewater/") && name != "tidewater/client" && name != "tidewater/client/sender" && !strings.HasPrefix(name, "tidewater/protocol") {
			t.Error("it imports", name)
		}
	}
}

func TestLookupsGoToTheAddressThatTheStreamChose(t *testing.T) {
	f := newFakeNetwork(t, 5)
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer hung.Close()
	_, port, _ := net.SplitHostPort(hung.Addr().String())
	f.serve(t, "127.0.0.2:"+port, new([]string))
	config := client.Config{Relays: []string{"http://localhost:" + port + "/tw"}}
	c, tx := f.dial(t, client.Resolving(config, netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"))), f.tx(t)
	f.mustSubmit(t, c, tx)
	if _, err := c.Receipt(t.Context(), tx.ID(f.genesis.Network())); err != nil {
		t.Error(err)
	}
}
