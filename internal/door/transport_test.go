package door_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestAMessageThatIsCutOffIsNotActedOn(t *testing.T) {
	network := doortest.Start(t, nil)
	conn, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", strings.TrimPrefix(network.URL(), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "GET "+protocol.StreamPath+" HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	input := bufio.NewReader(conn)
	response, err := http.ReadResponse(input, nil)
	if err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(response, err)
	}
	defer response.Body.Close()

	// A binary fragment that promises another, under a mask of zeros.
	frame := (&protocol.Submit{Txs: []protocol.Tx{network.Sign(1, 8)}}).AppendFrame(nil)
	_, _ = conn.Write(append([]byte{0x02, 0x80 | 126, 0, byte(len(frame)), 0, 0, 0, 0}, frame...))
	_ = conn.(*net.TCPConn).CloseWrite()
	_, _ = io.Copy(io.Discard, input)
	if len(network.Pending()) > 0 {
		t.Fatal("the start of a message was taken for the whole")
	}
}

// timedListener fails a test if anything is written without a deadline.
type timedListener struct {
	net.Listener
	t *testing.T
}

type timedConn struct {
	net.Conn
	t     *testing.T
	timed bool
}

func (l timedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &timedConn{Conn: conn, t: l.t}, err
}

func (c *timedConn) SetWriteDeadline(deadline time.Time) error {
	c.timed = !deadline.IsZero()
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *timedConn) Write(b []byte) (int, error) {
	if !c.timed {
		c.t.Errorf("a client that does not read could hold %.30q for ever", b)
	}
	return c.Conn.Write(b)
}

func TestEveryAnswerHasADeadline(t *testing.T) {
	network := doortest.Start(t, nil)
	server := door.New(door.Config{Genesis: network.Genesis, Calls: network.Desks[0].Handler()})
	door.Beside(server, network.Desks[0].Attach)
	listener := doortest.Listen(t)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = server.Serve(t.Context(), timedListener{listener, t}) })
	for path, method := range map[string]string{"/v1/transactions": "OPTIONS", "//v1/status": "GET", protocol.StreamPath: "GET"} {
		request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+listener.Addr().String()+path, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
	}
}
