package handover

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"os"
	"testing"

	"tidewater/protocol"
)

func vectors(t *testing.T) (*protocol.Genesis, []*protocol.Handover) {
	t.Helper()
	var file struct {
		Epochs struct {
			Genesis   *protocol.Genesis
			Handovers []*protocol.Handover
		}
	}
	text, err := os.ReadFile("../../../protocol/testdata/vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil {
		t.Fatal(err)
	}
	return file.Epochs.Genesis, file.Epochs.Handovers
}

func TestEachEndLearnsWhatItLacks(t *testing.T) {
	g, handovers := vectors(t)
	for _, terms := range [][2]int{{0, 2}, {1, 2}, {2, 2}, {2, 0}} {
		asker, answerer := g.Keeping(nil), g.Keeping(nil)
		if asker.Learn(handovers[:terms[0]]...) != nil || answerer.Learn(handovers[:terms[1]]...) != nil {
			t.Fatal("the vectors do not verify")
		}
		near, far := net.Pipe()
		go func() {
			Answer(far, answerer)
			far.Close()
		}()
		if err := Ask(near, asker); err != nil || asker.Latest().Term() != 2 || answerer.Latest().Term() != 2 {
			t.Errorf("terms %v became %d and %d: %v", terms, asker.Latest().Term(), answerer.Latest().Term(), err)
		}
		near.Close()
	}
}

func TestABadAnswerTeachesNothing(t *testing.T) {
	g, handovers := vectors(t)
	good := handovers[0].Append(nil)
	framed := append([]byte{0, 0, byte(len(good) >> 8), byte(len(good))}, good...)
	changed := bytes.Clone(framed)
	changed[len(changed)-1]++
	for name, answer := range map[string][]byte{"huge": {255, 255, 255, 255}, "cut short": framed[:100], "changed": changed, "junk": {0, 0, 0, 1, 7}} {
		conn := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(answer), io.Discard}
		if err := Ask(conn, g); err == nil || g.Latest() != g {
			t.Errorf("%s: %v", name, err)
		}
	}
}
