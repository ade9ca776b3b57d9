package cli

import (
	"os"
	"strings"
	"testing"

	"tidewater/internal/config"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

func runCommand(t *testing.T, arguments ...string) (status int, output string) {
	var out, errs strings.Builder // apart, since a node's log has a goroutine of its own
	status = Run(t.Context(), arguments, strings.NewReader(""), &out, &errs)
	return status, errs.String() + out.String()
}

func TestHelpHasExamples(t *testing.T) {
	for command := range strings.SplitSeq(",demo,localnet,submit,receipt,verify,feed,status,keygen,card,genesis assemble,genesis show,start,follow", ",") {
		status, output := runCommand(t, strings.Fields(command+" --help")...)
		if _, shown, _ := strings.Cut(output, "Examples:"); status != 0 || !strings.Contains(shown, "tidewater "+command) {
			t.Errorf("%s --help gave status %d and:\n%s", command, status, output)
		}
	}
}

func TestFlagBeatsEnvironmentBeatsFile(t *testing.T) {
	network, err := localnet.Create("", t.TempDir(), localnet.Options{Operators: 5})
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(network.Dir(0))
	file := "genesis = '../genesis.json'\nretain = '1TB'\nlog_level = 'warn'\nlog_format = 'text'\n"
	if err := os.WriteFile("tidewater.toml", []byte(file), 0o644); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TIDEWATER_RETAIN", "2TB")
	t.Setenv("TIDEWATER_LOG_LEVEL", "error")
	status, output := runCommand(t, "start", "--check", "--retain", "3TB")
	for _, want := range []string{"retain = '3TB'", "log_level = 'error'", "log_format = 'text'", "admin_listen = '127.0.0.1:7102'"} {
		if status != 0 || !strings.Contains(output, want) {
			t.Errorf("want %s, got status %d and:\n%s", want, status, output)
		}
	}
}

func TestACeremonyHasTheProtocolsDefaultsAndWarnsOfPlainHTTP(t *testing.T) {
	t.Chdir(t.TempDir())
	assemble := []string{"genesis", "assemble"}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		runCommand(t, "keygen", name+".key")
		_, output := runCommand(t, "card", "--key", name+".key", "--network", "venue", "--name", name,
			"--peer-address", name+".example:7100", "--client-url", "http://"+name+".example:7101")
		warning, card, _ := strings.Cut(output, "\n")
		if !strings.Contains(warning, "no TLS") {
			t.Fatalf("no warning in:\n%s", output)
		}
		if err := os.WriteFile(name, []byte(card), 0o644); err != nil {
			t.Fatal(err)
		}
		assemble = append(assemble, name)
	}
	_, output := runCommand(t, assemble...)
	if g, err := config.ReadGenesis("genesis.json"); err != nil || g.Params != protocol.DefaultParams() {
		t.Errorf("got %v, and:\n%s", err, output)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	enterNetwork(t)
	for line, cause := range map[string]string{
		"frobnicate":                       "frobnicate",
		"start --datadir x":                "--datadir",
		"start --config missing.toml":      "missing.toml",
		"submit -g missing.json x":         "no genesis file at missing.json",
		"submit --expiry 1h x":             "cap of 30s",
		"submit --hex xyz":                 "not hex",
		"submit --signed 00":               "malformed",
		"submit --via nowhere x":           "URL",
		"submit --key genesis.json x":      "private key",
		"receipt 1234":                     "64",
		"verify genesis.json":              "genesis.json is",
		"keygen genesis.json":              "already exists",
		"genesis assemble --tick 0s card":  "--tick",
		"genesis assemble genesis.json":    "card genesis.json",
		"localnet --operators 6 --dir new": "4f+1",
		"follow --retain 5":                "retain",
	} {
		if status, output := runCommand(t, strings.Fields(line)...); status == 0 || !strings.Contains(output, cause) {
			t.Errorf("%s: want a failure that says %q, got status %d and: %s", line, cause, status, output)
		}
	}
}
