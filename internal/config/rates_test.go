package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/protocol"
)

func TestReservedRatesAreReadOrRefusedByName(t *testing.T) {
	account := protocol.KeyFromSeed([32]byte{1}).Public()
	for text, complaint := range map[string]string{
		"# makers\nKEY = 500 # the first": "",
		"KEY = 0":                         "not from 1 to",
		"KEY 500":                         "PUBLIC_KEY = WHOLE_NUMBER",
		"KEY = 1\nKEY = 2":                "already defined",
		"abc = 500":                       "64 hex digits",
	} {
		path := filepath.Join(t.TempDir(), "rates.toml")
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(text, "KEY", account.String())), 0o600); err != nil {
			t.Fatal(err)
		}
		rates, err := readRates(path)
		if complaint == "" && (err != nil || rates[account] != 500) || complaint != "" && (err == nil || !strings.Contains(err.Error(), complaint)) {
			t.Errorf("%q gave %v, %v", text, rates, err)
		}
	}
}
