package cli

import (
	"encoding/hex"
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"tidewater/protocol"
)

func TestFeedLinesAreJSON(t *testing.T) {
	key, payload := protocol.KeyFromSeed([32]byte{}), []byte("\"<a>\n\xff")
	tx, err := protocol.SignTx(protocol.Hash{}, key, 7, 0, payload)
	if err != nil {
		t.Fatal(err)
	}
	for text, printed := range map[bool]string{false: hex.EncodeToString(payload), true: "\"<a>\n\ufffd"} {
		lines := feedLines{text: text}
		for _, time := range []protocol.Stamp{0, 0, protocol.Second} {
			entry := protocol.Entry{Position: 5, Batch: 3, Time: time, ID: protocol.ID{1}}
			lines.buffer.Reset()
			lines.add(&entry, new(tx.Call()))
			var got map[string]any
			err := json.Unmarshal(lines.buffer.Bytes(), &got)
			if err != nil || strings.Index(lines.buffer.String(), "\n") != lines.buffer.Len()-1 || !maps.Equal(got, map[string]any{
				"position": 5.0, "batch": 3.0, "time": time.Time().Format(milliseconds), "id": entry.ID.String(),
				"account": key.Public().String(), "nonce": "7", "payload": printed,
			}) {
				t.Fatalf("%q: %v", lines.buffer.String(), err)
			}
		}
	}
}
