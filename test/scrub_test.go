package test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// rot zeroes some bytes wherever a running operator's log has them, and counts the places.
func (n *network) rot(t *testing.T, operator int, text []byte) (places int) {
	t.Helper()
	file, err := os.OpenFile(filepath.Join(n.data(operator), "0000000000000001.log"), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	for content := []byte(readText(t, file.Name())); bytes.Contains(content, text); places++ {
		at := bytes.Index(content, text)
		clear(content[at:][:len(text)])
		_, err := file.WriteAt(content[at:][:len(text)], int64(at))
		must(t, errors.Join(err, file.Sync()))
	}
	return places
}

// Nobody reads the position until every operator's first copy is gone.
func TestTheSameStretchRotsAtOneOperatorAfterAnother(t *testing.T) {
	t.Parallel()
	n, payload := startNetwork(t), []byte("an old transaction")
	n.submitOld(t, string(payload))
	for operator := range n.Genesis.N() {
		if n.rot(t, operator, payload) == 0 {
			t.Fatalf("operator %d never held it", operator)
		}
		eventually(t, "the operator has a good copy again", func() bool {
			return strings.Contains(readText(t, n.data(operator), "0000000000000001.log"), string(payload))
		})
		n.awaitLog(t, operator, "ERROR", "the scrub found damage")
		if n.scrape(t, operator)["tidewater_damaged_stretches_total"].Metric[0].Counter.GetValue() == 0 {
			t.Errorf("operator %d counts no damage", operator)
		}
		must(t, n.WaitReady(within(t), operator))
	}
	must(t, n.StopAll())
	must(t, n.StartAll(within(t)))
	for operator := range n.Genesis.N() {
		if status, body := n.get(operator, "/v1/positions/0"); status != http.StatusOK || !strings.Contains(body, hex.EncodeToString(payload)) {
			t.Errorf("operator %d says of position 0: %s", operator, body)
		}
	}
}

func TestAnOperatorWhoseFolderIsDeletedStops(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	l := startLoad(t, n)
	_ = os.RemoveAll(n.data(2)) // it fails if the operator makes a file meanwhile
	select {
	case err := <-n.Failures():
		if !strings.Contains(err.Error(), "deleted, replaced or unmounted") {
			t.Fatal(err)
		}
	case <-within(t).Done():
		t.Fatal("an operator runs on without its data")
	}
	n.restart(t, 2)
	l.finish(t, n)
}
