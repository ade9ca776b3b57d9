package cli

import (
	"strings"
	"testing"

	"tidewater/internal/localnet"
)

func TestNoVariableIsIgnoredInSilence(t *testing.T) {
	network, err := localnet.Create("", t.TempDir(), localnet.Options{Operators: 5})
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(network.Dir(0))
	for entry, want := range map[string]struct {
		status int
		named  bool
	}{
		"TIDEWATER_DATADIR=/srv":                 {2, true},
		"TIDEWATER_PORT=7100":                    {2, true},
		"TIDEWATER_LISTEN=:7103":                 {0, true}, // a follower's
		"TIDEWATER_RETAIN=2TB":                   {0, false},
		"TIDEWATER_PORT=tcp://10.0.0.1:7100":     {0, false}, // the rest are from Kubernetes
		"TIDEWATER_CORE_SERVICE_HOST=10.0.0.1":   {0, false},
		"TIDEWATER_SERVICE_PORT_PEERS=7100":      {0, false},
		"TIDEWATER_DOOR_PORT_7101_TCP_PROTO=tcp": {0, false},
	} {
		t.Run(entry, func(t *testing.T) {
			name, value, _ := strings.Cut(entry, "=")
			t.Setenv(name, value)
			if status, output := runCommand(t, "start", "--check"); status != want.status || strings.Contains(output, name) != want.named {
				t.Errorf("status %d and:\n%s", status, output)
			}
		})
	}
}
