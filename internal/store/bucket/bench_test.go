package bucket_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/localnet"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/bucket/s3"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// BenchmarkSeaweedFS uploads 500 MB of feed, confirms it, and refills a new disk from it. The server's processor time is not counted.
func BenchmarkSeaweedFS(b *testing.B) {
	port, err := localnet.FreePorts(buckettest.ServerPorts)
	if err != nil {
		b.Fatal(err)
	}
	address := buckettest.Server(b, port)
	for _, calls := range []int{1, 16} {
		b.Run(fmt.Sprint("calls=", calls), func(b *testing.B) {
			place, err := s3.New(s3.Config{URL: fmt.Sprint(address, "/", calls, "-", b.N), Key: func() (s3.Key, error) { return s3.ParseKey(buckettest.KeyFile) }})
			n := &node{TB: b, feed: feedtest.New(21, 1)}
			n.check(err)
			n.feed.PayloadBytes, n.feed.BundleCalls = 76, calls
			n.open(place, disk.OS{}, b.TempDir(), wal.DefaultFileBytes, 0)
			for n.log.Size() < 540e6 {
				n.check(n.archive.ImportVerified(n.feed.Next(3000).Proven()))
			}
			n.maintain()
			timed := func(name string, work func() error) {
				began, used := time.Now(), processorTime()
				n.check(work())
				megabytes := float64(n.Status().SentBytes+n.Status().ReceivedBytes) / 1e6
				b.ReportMetric(megabytes/time.Since(began).Seconds(), name+"-MB/s")
				b.ReportMetric(megabytes/(processorTime()-used).Seconds(), name+"-MB/core-s")
				n.check(n.log.Close())
			}
			head := n.archive.Head()
			timed("upload", n.upload)
			n.open(place, disk.OS{}, n.Dir, wal.DefaultFileBytes, archive.LeastRetainBytes)
			timed("confirm", n.prune)
			n.open(place, disk.OS{}, b.TempDir(), wal.DefaultFileBytes, 0)
			n.check(n.archive.Append(archive.Page{Certificate: head}))
			timed("refill", func() error { return n.Refill(b.Context(), nil) })
			b.ReportMetric(float64(n.Status().ReceivedBytes)/float64(n.log.Size()), "read/stored")
		})
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
