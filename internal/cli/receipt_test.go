package cli

import (
	"strings"
	"testing"

	"tidewater/internal/config"
	"tidewater/internal/door/doortest"
)

func TestVerifyCannotTellOfACommitteeThatItDoesNotKnow(t *testing.T) {
	t.Chdir(t.TempDir())
	save := func(name string, value any) {
		if err := config.WriteJSON(name, value); err != nil {
			t.Fatal(err)
		}
	}
	network := doortest.Start(t, nil)
	save("first.json", network.Genesis)
	network.Seal()
	network.Rotate()
	save("fetched.json", network.Genesis)
	tx := network.Sign(1, 8)
	network.Seal(tx)
	found, err := network.Archive.Lookup(network.ID(tx))
	if err != nil {
		t.Fatal(err)
	}
	receipt, err := found.Receipt(0)
	if err != nil {
		t.Fatal(err)
	}
	save("true.json", receipt)
	receipt.Entry.Batch++
	save("forged.json", receipt)
	save("error.json", map[string]any{"error": map[string]string{"code": "not_found", "message": "it has no position"}})
	save("page.json", map[string]any{"entries": []any{receipt.Entry}})
	for _, c := range []struct {
		genesis, receipt, says string
		status                 int
	}{
		{"first.json", "true.json", "cannot tell", 1},
		{"first.json", "forged.json", "NOT a valid receipt", 1},
		{"first.json", "error.json", "it has no position", 1},
		{"first.json", "page.json", "has no version", 1},
		{"fetched.json", "true.json", "valid: ", 0},
	} {
		if status, output := runCommand(t, "verify", "--genesis", c.genesis, c.receipt); status != c.status || !strings.Contains(output, c.says) {
			t.Errorf("%s by %s gave status %d and %s", c.receipt, c.genesis, status, output)
		}
	}
}
