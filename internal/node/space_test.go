package node

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// shrinking is a disk that says it has no room, though writes still fit.
type shrinking struct {
	disk.FS
	full *atomic.Bool
}

func (s shrinking) Free(dir string) (int64, error) {
	if s.full.Load() {
		return 1, nil
	}
	return s.FS.Free(dir)
}

func TestNearlyFullDisksRefuseClientsAndGoOnServing(t *testing.T) {
	n, full := newNetwork(t), new(atomic.Bool)
	for operator := range n.operators {
		n.must(n.stop(operator))
		n.configs[operator].FS = shrinking{n.disks[operator], full}
		n.start(operator)
		n.awaitReady(operator)
	}
	held := n.submit()
	full.Store(true)
	for operator := range n.operators {
		for !strings.Contains(n.status(operator), "its disk is nearly full") {
			time.Sleep(20 * time.Millisecond)
		}
		n.await(operator, held)
	}
	expiry := protocol.StampOf(time.Now().Add(20 * time.Second).Truncate(time.Millisecond))
	tx, err := protocol.SignTx(n.configs[0].Genesis.Network(), protocol.KeyFromSeed([32]byte{8}), 1, expiry, nil)
	n.must(err)
	if _, err := n.client.Submit(n.ctx, tx); protocol.CodeOf(err) != protocol.CodeBehind {
		t.Fatalf("a submission ended with %v", err)
	}
	full.Store(false)
	n.await(0, n.submit())
}

func (n *network) status(operator int) string {
	request, err := http.NewRequestWithContext(n.ctx, http.MethodGet, "http://"+n.configs[operator].ClientListen+"/v1/status", nil)
	n.must(err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	n.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	n.must(err)
	return string(text)
}

// vanished is a disk whose folder has gone, which only the question for free space notices.
type vanished struct{ disk.FS }

func (vanished) Free(string) (int64, error) { return 0, fs.ErrNotExist }

func TestAnOperatorNamesADeletedFolderWhateverNoticesIt(t *testing.T) {
	n := newNetwork(t)
	n.must(n.stop(0))
	n.configs[0].FS = vanished{n.disks[0]}
	n.start(0)
	<-n.operators[0].done
	if err := n.stop(0); !errors.Is(err, disk.ErrDetached) {
		t.Errorf("it stopped with %v", err)
	}
	n.configs[0].FS = n.disks[0]
	n.start(0)
}
