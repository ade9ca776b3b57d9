package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/client"
	"tidewater/internal/localnet"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/protocol"
)

func setBucket(t *testing.T, n *localnet.Network, operator int, url, key string) (keyPath string) {
	keyPath = filepath.Join(n.Dir(operator), "bucket.key")
	must(t, os.WriteFile(keyPath, []byte(key), 0o600))
	appendLine(t, n.ConfigPath(operator), fmt.Sprintf("bucket = %q\nbucket_key = %q", url, "bucket.key"))
	return keyPath
}

func TestAnOperatorFillsARealBucketAndAFollowerServesFromIt(t *testing.T) {
	t.Parallel()
	port, err := localnet.FreePorts(1 + buckettest.ServerPorts)
	must(t, err)
	url, listen, key := buckettest.Server(t, port+1)+"/venue", fmt.Sprint("127.0.0.1:", port), ""
	n := startNetworkWith(t, localnet.Options{Operators: 5}, func(n *localnet.Network) {
		key = setBucket(t, n, 0, url, strings.TrimSpace(buckettest.KeyFile)+"-mistyped")
		appendLine(t, n.ConfigPath(0), `retain = "256MiB"`)
	})
	oldest, stream := submitted(t, n, "the oldest"), openStream(t, dial(t, n.Genesis))
	n.awaitLog(t, 0, "WARN", "SignatureDoesNotMatch")
	failWith(t, "SignatureDoesNotMatch", n.Dir(0), "start", "--check")
	failWith(t, "SignatureDoesNotMatch", n.dir, "follow", "--check", "--bucket", url, "--bucket-key", key)
	must(t, os.WriteFile(key, []byte(buckettest.KeyFile), 0o600))
	eventually(t, "a volume is full", func() bool {
		outcomes, err := stream.Submit(within(t), slices.Repeat([]client.Call{{Key: protocol.GenerateKey(), Payload: make([]byte, 4096)}}, 60)...)
		return err == nil && outcomes[0].Entry.Position > 32<<20/4096
	})
	eventually(t, "it is read back", func() bool {
		return n.scrape(t, 0)["tidewater_bucket_received_bytes_total"].Metric[0].Counter.GetValue() > 1<<20
	})

	follower := startBackground(t, n.dir, binary, "follow", "--listen", listen, "--from", "8000", "--bucket", url, "--bucket-key", key)
	for _, path := range []string{"/v1/positions/0", "/v1/receipts/" + oldest.ID.String()} {
		eventually(t, "the follower serves "+path, func() bool {
			status, body := fetch("http://" + listen + path)
			return status == http.StatusOK && strings.Contains(body, oldest.ID.String())
		})
	}
	follower.interrupt(t)
	printed := succeed(t, n.Dir(0), "start", "--check") + readText(t, n.LogPath(0)) + follower.output()
	if !strings.Contains(printed, "bucket = '"+url) || strings.Contains(printed, buckettest.Secret) || strings.Contains(printed, buckettest.KeyID) {
		t.Errorf("they print:\n%s", printed)
	}
}
