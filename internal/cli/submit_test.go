package cli

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"tidewater/internal/config"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// enterNetwork makes the files of a network that does not run, and goes to their folder.
func enterNetwork(t *testing.T) *localnet.Network {
	dir := t.TempDir()
	network, err := localnet.Create("", dir, localnet.Options{Operators: 5})
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir)
	return network
}

// writeGenesis replaces the genesis in the current folder.
func writeGenesis(t *testing.T, draft protocol.Genesis) *protocol.Genesis {
	g, err := protocol.NewGenesis(draft)
	if err == nil {
		err = errors.Join(os.Remove("genesis.json"), config.WriteJSON("genesis.json", g))
	}
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func signOnly(t *testing.T, arguments ...string) (tx protocol.Tx) {
	t.Helper()
	status, output := runCommand(t, append([]string{"submit", "--sign-only", "--key", "account.key"}, arguments...)...)
	if status != 0 || tx.UnmarshalText([]byte(strings.TrimSpace(output))) != nil {
		t.Fatalf("%q gave status %d and: %s", arguments, status, output)
	}
	return tx
}

func TestSubmitSignsWhatItWasGiven(t *testing.T) {
	enterNetwork(t)
	runCommand(t, "keygen", "account.key")
	const latin1 = "buy 10 Nestl\xe9 at \xa399"
	if tx := signOnly(t, "--nonce", "0000100", latin1); tx.Nonce() != 100 || string(tx.Payload()) != latin1 {
		t.Errorf("it signed nonce %d and %q", tx.Nonce(), tx.Payload())
	}
	if tx := signOnly(t, "--nonce", "18446744073709551615", ""); tx.Nonce() != 1<<64-1 || len(tx.Payload()) != 0 {
		t.Errorf("it signed nonce %d and %q", tx.Nonce(), tx.Payload())
	}
	for _, nonce := range []string{"0x10", "1_0", "", "18446744073709551616"} {
		if status, output := runCommand(t, "submit", "--sign-only", "--nonce", nonce, "x"); status != 2 || !strings.Contains(output, "not a decimal number") {
			t.Errorf("the nonce %q gave status %d and: %s", nonce, status, output)
		}
	}
}

func TestWhatComesSignedKeepsItsOwnExpiry(t *testing.T) {
	enterNetwork(t)
	runCommand(t, "keygen", "account.key")
	signed := signOnly(t, "x")
	if again := signOnly(t, "--signed", "--expiry", "1h", hex.EncodeToString(signed)); !bytes.Equal(again, signed) {
		t.Errorf("%x became %x", signed, again)
	}
}

func TestTheDefaultExpiryFitsAShortCap(t *testing.T) {
	g := enterNetwork(t).Genesis
	writeGenesis(t, protocol.Genesis{Name: g.Name, Operators: g.Operators, Leaders: g.Leaders, Params: protocol.Params{MaxExpiry: protocol.Second}})
	runCommand(t, "keygen", "account.key")
	signOnly(t, "x")
}

func TestSigningFailsIfItsInputOrOutputDoes(t *testing.T) {
	enterNetwork(t)
	reader, closed := io.Pipe()
	closed.Close()
	if status := Run(t.Context(), []string{"submit", "--sign-only", "x"}, reader, closed, io.Discard); status != 1 {
		t.Errorf("with its output closed the status is %d", status)
	}

	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	silent, writer := io.Pipe()
	defer writer.Close()
	for _, in := range []io.Reader{strings.NewReader("buy 10"), silent} {
		var out strings.Builder
		if status := Run(interrupted, []string{"submit", "--sign-only", "-"}, in, &out, io.Discard); status != 1 || out.Len() > 0 {
			t.Fatalf("after Ctrl-C the status is %d and the output %q", status, &out)
		}
	}
}

func TestAnEmptyVariableIsNotSet(t *testing.T) {
	enterNetwork(t)
	t.Setenv("TIDEWATER_LISTEN", "")
	if status, output := runCommand(t, "follow", "--check"); status != 0 || !strings.Contains(output, `listen = "127.0.0.1:7103"`) {
		t.Errorf("got status %d and:\n%s", status, output)
	}
}

func TestSubmitSignsByTheOperatorsClocks(t *testing.T) {
	operators := doortest.Start(t, func(_ *door.Config, inner *desk.Config) { // before any door has read the clock
		inner.Backend.(*doortest.Sequencer).SetState(desk.State{Clock: 3600 * protocol.Second})
	})
	operators.KeepSealing()
	t.Chdir(t.TempDir())
	if err := config.WriteJSON("genesis.json", operators.Genesis); err != nil {
		t.Fatal(err)
	}
	if status, output := runCommand(t, "submit", "--expiry", "25s", "from a machine that is an hour slow"); status != 0 {
		t.Errorf("got status %d and: %s", status, output)
	}
}

func TestSubmitWarnsIfItReachedTooFewOperatorsUnlessItChoseARelay(t *testing.T) {
	for _, test := range []struct {
		missed        int
		relay, warned bool
	}{{missed: 1}, {missed: 4, warned: true}, {missed: 4, relay: true}} {
		g, arguments := enterProxiedNetwork(t, test.missed), []string{"submit", "cancel 1"}
		if test.relay {
			arguments = append(arguments, "--via", g.Operators[4].ClientURL)
		}
		status, output := runCommand(t, arguments...)
		if status != 0 || strings.Contains(output, "may not be fair") != test.warned || strings.Contains(output, g.Operators[0].ClientURL) != test.warned {
			t.Errorf("%+v gave status %d and: %s", test, status, output)
		}
	}
}

func TestSubmitGetsItsReceiptOnceOperatorsThatRefusedItHaveRecovered(t *testing.T) {
	operators := doortest.Start(t, nil)
	operators.KeepSealing()
	t.Chdir(t.TempDir())
	if err := config.WriteJSON("genesis.json", operators.Genesis); err != nil {
		t.Fatal(err)
	}
	operators.SetState(desk.State{Behind: "the links are slow"})
	defer time.AfterFunc(resendEvery*3/2, func() { operators.SetState(desk.State{}) }).Stop()
	if status, output := runCommand(t, "submit", "cancel 1"); status != 0 {
		t.Errorf("got status %d and: %s", status, output)
	}
}

func TestSubmitWarnsIfWhatAllOperatorsRefusedIsOrdered(t *testing.T) {
	operators := doortest.Start(t, nil)
	t.Chdir(t.TempDir())
	if err := config.WriteJSON("genesis.json", operators.Genesis); err != nil {
		t.Fatal(err)
	}
	tx := operators.Sign(1, 8)
	operators.SetState(desk.State{Behind: "the links are slow"})
	defer time.AfterFunc(resendEvery*3/2, func() { operators.Seal(tx) }).Stop()
	status, output := runCommand(t, "submit", "--signed", hex.EncodeToString(tx))
	if status != 0 || strings.Contains(output, "may yet be ordered") != strings.Contains(output, "may not be fair") {
		t.Errorf("got status %d and: %s", status, output)
	}
}
