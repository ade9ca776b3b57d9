package buckettest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater/internal/wait"
)

// The one key that a Server takes, and the text of its file.
const (
	KeyID   = "id-of-the-test"
	Secret  = "secret-of-the-test"
	KeyFile = "aws_access_key_id = " + KeyID + "\naws_secret_access_key = " + Secret + "\n"
)

// ServerPorts is how many ports a Server takes.
const ServerPorts = 8

// Server runs SeaweedFS on loopback until the test ends, and returns the URL of an empty bucket.
// It skips the test unless weed is on the PATH.
func Server(t testing.TB, firstPort int) string {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("SeaweedFS's weed is not installed")
	}
	dir := t.TempDir()
	arguments := []string{"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-volume.max=100", "-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", part, firstPort+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, firstPort+2*i+1))
		t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, firstPort+2*i+1)) }) // No flag moves these.
	}
	users := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, KeyID, Secret)
	var logs strings.Builder
	server := exec.Command("weed", arguments...) //nolint:noctx // It must outlive the test's context, as its clients do.
	server.Dir, server.Env, server.Stdout, server.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}, &logs, &logs
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "s3.json"), []byte(users), 0o600), server.Start()); err != nil {
		t.Fatal(err)
	}
	ctx, ended := context.WithTimeout(t.Context(), 2*time.Minute)
	done := make(chan error)
	go func() {
		err := server.Wait()
		ended()
		done <- err
	}()
	t.Cleanup(func() {
		_ = server.Process.Kill()
		if err := <-done; t.Failed() {
			t.Logf("SeaweedFS ended with %v, and logged:\n%s", err, logs.String()[max(0, logs.Len()-3000):])
		}
	})
	address := fmt.Sprint("127.0.0.1:", firstPort)
	for err := makeBucket(ctx, address); err != nil; err = makeBucket(ctx, address) {
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			t.Fatalf("SeaweedFS takes no object: %v", err)
		}
	}
	return "http://" + address + "/history"
}

func makeBucket(ctx context.Context, address string) error {
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(KeyID, Secret, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	_ = client.MakeBucket(ctx, "history", minio.MakeBucketOptions{}) // It may be there from the last try.
	// It takes one object at once, and no more until it has warmed up for 15 s.
	for i := 0; i < 2 && err == nil; i++ {
		_, err = client.PutObject(ctx, "history", "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{})
	}
	return err
}
