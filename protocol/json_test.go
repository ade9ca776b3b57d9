package protocol

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestKeysThatReadersDifferOnAreRefused(t *testing.T) {
	g := sampleGenesis(5)
	genesis, _ := json.Marshal(g)
	receipt, _ := json.Marshal(Receipt{Path: []Hash{}, Certificate: certify(g, Commit{})})
	for _, c := range []struct {
		text           []byte
		into           any
		old, new, says string
	}{
		{receipt, new(Receipt), `"position":0`, `"position":99,"POSITION":0`, "not lower-case"},
		{receipt, new(Receipt), `"position":0`, `"position":99,"po\u017fition":0`, "not lower-case"},
		{receipt, new(Receipt), `"position":0`, `"position":99,"\u0070osition":0`, "repeated"},
		{receipt, new(Receipt), `"path"`, `"entry":{"batch":0},"path"`, "repeated"},
		{receipt, new(Receipt), `"operator"`, `"Operator"`, "not lower-case"},
		{genesis, new(Genesis), `"key"`, `"Key"`, "not lower-case"},
		{genesis, new(Genesis), `"tick_ms"`, `"tick_ms":77,"tick_ms"`, "repeated"},
		{genesis, new(Genesis), `"version"`, `"version":2,"version"`, "repeated"},
	} {
		if err := json.Unmarshal(c.text, c.into); err != nil {
			t.Fatal(err)
		}
		edited := strings.Replace(string(c.text), c.old, c.new, 1)
		if err := json.Unmarshal([]byte(edited), c.into); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s: want %q, got %v", c.new, c.says, err)
		}
	}
}
