package answer

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewater/protocol"
)

func TestTheManualGivesEveryCodeAsItIsSent(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/errors.md")
	if err != nil {
		t.Fatal(err)
	}
	words := map[bool]string{true: "yes", false: "no"}
	for code := protocol.CodeMalformed; code <= protocol.LastCode; code++ {
		row := fmt.Sprintf("| %d | `%s` | %d | %s | %s |", code, code, Status(code), words[code.Retry()], words[code.Final()])
		if !strings.Contains(string(manual), row) {
			t.Errorf("docs/errors.md lacks %s", row)
		}
	}
}
