package executor

import (
	"net"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/knownbug"
)

func TestAReaderThatStopsHoldsLittleOfTheKernelsMemory(t *testing.T) {
	t.Parallel()
	listener := must(Listen("127.0.0.1:0"))
	defer listener.Close()
	reader := must(net.Dial("tcp", listener.Addr().String()))
	defer reader.Close()
	writer := must(listener.Accept())
	defer writer.Close()
	must(0, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if taken, _ := writer.Write(make([]byte, 8<<20)); taken > 1<<20 { // that includes the reader's own buffer
		t.Errorf("the kernel took %d bytes", taken)
	}
}

// It changes the process's limit, so it is not parallel.
func TestReadersLeaveFilesForTheFolder(t *testing.T) {
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	defer func() { must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	const files = 1024
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: limit.Max}))
	if _, connections := readerLimits(); connections > files-ownFiles || New(Config{}).mail.room >= connections {
		t.Errorf("it takes %d connections, and %d streams", connections, New(Config{}).mail.room)
	}
}

// It changes the process's limit, so it is not parallel.
func TestIdleCallersKeepNoReaderWaiting(t *testing.T) {
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	defer func() { must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: ownFiles, Max: limit.Max}))
	listener := must(Listen("127.0.0.1:0"))
	defer listener.Close()
	_, connections := readerLimits()
	for range connections {
		defer must(net.Dial("tcp", listener.Addr().String())).Close()
		defer must(listener.Accept()).Close()
	}
	defer must(net.Dial("tcp", listener.Addr().String())).Close()
	time.AfterFunc(200*time.Millisecond, func() { listener.Close() })
	reader, unanswered := listener.Accept()
	if unanswered == nil {
		reader.Close()
	}
	knownbug.Always(t, unanswered)
}
