//go:build amd64 || arm64

package flat

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAReservationThatWouldLeaveTheRuntimeNoAddressesIsRefused(t *testing.T) {
	const size = 16 << 30
	var before unix.Rlimit
	var pages uint64
	statm, err := os.ReadFile("/proc/self/statm")
	if _, scanErr := fmt.Sscan(string(statm), &pages); err != nil || scanErr != nil || unix.Getrlimit(unix.RLIMIT_AS, &before) != nil {
		t.Fatal(err, scanErr)
	}
	limit := unix.Rlimit{Cur: pages*uint64(os.Getpagesize()) + size + spareAddresses/2, Max: before.Max}
	if err := unix.Setrlimit(unix.RLIMIT_AS, &limit); err != nil {
		t.Skip("addresses are limited already:", err)
	}
	defer func() { _ = unix.Setrlimit(unix.RLIMIT_AS, &before) }()
	if _, err := reserve(new([64]byte), size); err == nil {
		t.Error("it took nearly all the addresses")
	}
}
