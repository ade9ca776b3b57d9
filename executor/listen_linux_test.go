package executor

import (
	"net"
	"testing"
	"time"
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
