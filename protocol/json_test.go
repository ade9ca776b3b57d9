package protocol

import (
	"encoding/json"
	"errors"
	"os"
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

func TestReceiptTextsGetTheirVerdicts(t *testing.T) {
	var v vectors
	var edits []struct {
		Name, Old, New string
		Fill           [][2]any
		Valid          bool
	}
	if err := errors.Join(json.Unmarshal(must(os.ReadFile(vectorsPath)), &v), json.Unmarshal(must(os.ReadFile("testdata/receipt-texts.json")), &edits)); err != nil {
		t.Fatal(err)
	}
	for _, edit := range edits {
		var fill strings.Builder
		for _, part := range edit.Fill {
			fill.WriteString(strings.Repeat(part[0].(string), int(part[1].(float64))))
		}
		text := strings.Replace(string(must(json.Marshal(v.Receipts[0]))), edit.Old, strings.Replace(edit.New, "FILL", fill.String(), 1), 1)
		var receipt Receipt
		if err := json.Unmarshal([]byte(text), &receipt); (err == nil) != edit.Valid || err == nil && receipt.Verify(v.Genesis) != nil {
			t.Errorf("%s: got %v", edit.Name, err)
		}
	}
}
