package follower

import (
	"net/http"
	"slices"
	"testing"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/door/pass"
	"tidewater/protocol"
)

var issuer = protocol.KeyFromSeed([32]byte{'i'})

// pastFree is more calls than the free part of startWithIssuer ever takes at once.
const pastFree = 200

func startWithIssuer(t *testing.T, reserved map[protocol.PublicKey]float32) *doortest.Sequencer {
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		c.Admission.Passes = pass.NewBook(pass.Config{Network: c.Genesis.Network(), Operators: c.Genesis.N(), Reserved: reserved, Memory: 256 << 20})
		c.Admission.Passes.SetIssuers(&protocol.Issuers{Free: protocol.LeastFree, List: []protocol.Issuer{{Key: issuer.Public(), Total: protocol.Quota{Calls: 1e6, Bytes: 1e9}}}})
	})
	network.KeepSealing()
	return network
}

func (r *running) sendPastFree(t *testing.T, key *protocol.PrivateKey) error {
	stream, err := r.client.Stream(client.StreamConfig{})
	if err != nil {
		t.Fatal(err)
	}
	calls := make([]client.Call, pastFree)
	for i := range calls {
		calls[i].Key = key
	}
	_, err = stream.Submit(t.Context(), calls...)
	return err
}

func TestAnUpstreamThatIsNotReadyTurnsNoPassesOff(t *testing.T) {
	network, nowhere := startWithIssuer(t, nil), doortest.Listen(t)
	defer nowhere.Close()
	idle := start(t, Config{Genesis: network.Genesis, Upstreams: []string{"http://" + nowhere.Addr().String()}})
	open := doortest.Start(t, nil) // of the same name and keys, and so of the same network
	for name, other := range map[string]string{"is not ready": idle.url, "names none": open.URL()} {
		c, err := client.New(client.Config{Genesis: network.Genesis, Relays: []string{network.URL(), other}})
		if err != nil {
			t.Fatal(err)
		}
		doortest.Eventually(t, "both are heard", func() bool { return c.Status()[0].Head.Ready && !c.Status()[1].Heard.IsZero() })
		if issuers := c.Issuers(); issuers == nil || !issuers.Names(issuer.Public()) {
			t.Errorf("beside a node that %s, the issuers are %v", name, issuers)
		}
		c.Close()
	}
	doortest.Eventually(t, "the idle one is heard", func() bool { return !idle.client.Status()[0].Heard.IsZero() })
	if issuers := idle.client.Issuers(); issuers != nil {
		t.Errorf("a node that is not ready is believed about %v", issuers)
	}
}

func TestAFollowerLearnsTheReservedRates(t *testing.T) {
	maker := protocol.GenerateKey()
	network := startWithIssuer(t, map[protocol.PublicKey]float32{maker.Public(): 5000})
	first := start(t, Config{Genesis: network.Genesis})
	second := start(t, Config{Genesis: network.Genesis, Upstreams: []string{first.url}})
	second.awaitReady(t)
	doortest.Eventually(t, "a follower's follower has the rate", func() bool {
		var reserved protocol.Reserved
		second.ask(t, http.MethodGet, protocol.ReservedPath, "", &reserved)
		return reserved.Rates[maker.Public()] == 5000
	})
	if err := second.sendPastFree(t, maker); err != nil {
		t.Error(err)
	}
}

func TestOneOfTwoUpstreamsCannotMakeAFollowerAskForPasses(t *testing.T) {
	liar, open := startWithIssuer(t, nil), doortest.Start(t, nil) // of the same name and keys, and so of the same network
	c, err := client.New(client.Config{Genesis: open.Genesis, Relays: []string{liar.URL(), open.URL()}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	open.KeepSealing()
	doortest.Eventually(t, "both are ready", func() bool { return c.Status()[0].Head.Ready && c.Status()[1].Head.Ready })
	book := pass.NewBook(pass.Config{Network: open.Genesis.Network(), Operators: open.Genesis.N(), Memory: 256 << 20})
	book.SetIssuers(c.Issuers())
	book.Advance(c.Now())
	calls := slices.Repeat([]protocol.UnsignedCall{{Key: protocol.GenerateKey()}}, pastFree)
	bundle, err := protocol.SignBundle(open.Genesis.Network(), c.Now(), protocol.ID{}, calls)
	if err != nil {
		t.Fatal(err)
	}
	source := new(pass.Source)
	for nth := range byte(200) {
		if v := book.Take(pass.Offer{Body: protocol.Unit(bundle), Ref: protocol.Ref{nth}, From: source}); v.Code != 0 {
			t.Fatalf("bundle %d gets %v", nth, v.Code)
		}
	}
}

// Its own followers would take an empty list for the truth, until they next asked.
func TestAFollowerGivesNoReservedRatesBeforeItHasLearntThem(t *testing.T) {
	network, nowhere := startWithIssuer(t, nil), doortest.Listen(t)
	defer nowhere.Close()
	idle := start(t, Config{Genesis: network.Genesis, Upstreams: []string{"http://" + nowhere.Addr().String()}})
	c, err := client.New(client.Config{Genesis: network.Genesis, Relays: []string{network.URL(), idle.url}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if list, err := c.Reserved(t.Context(), 0); err != nil || len(list.Rates) > 0 {
		t.Errorf("an operator with no rates gives %v, %v", list, err)
	}
	if list, err := c.Reserved(t.Context(), 1); protocol.CodeOf(err) != protocol.CodeNotFound {
		t.Errorf("a follower that has heard nobody gives %v, %v", list, err)
	}
}
