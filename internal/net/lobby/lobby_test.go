package lobby

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen(t *testing.T, places int) net.Listener {
	l := Limit(must(net.Listen("tcp", "127.0.0.1:0")), places)
	t.Cleanup(func() { l.Close() })
	return l
}

func dial(t *testing.T, l net.Listener) net.Conn {
	conn := must(net.Dial("tcp", l.Addr().String()))
	t.Cleanup(func() { conn.Close() })
	must(0, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func TestTheOldestThatIsNotKeptMakesRoom(t *testing.T) {
	l := listen(t, 2)
	reader, stream := dial(t, l), must(l.Accept())
	defer stream.Close()
	Keep(tls.Server(stream, nil))
	for range 3 {
		idle := dial(t, l)
		defer must(l.Accept()).Close()
		dial(t, l)
		must(l.Accept()).Close()
		must(io.ReadAll(idle))
	}
	must(io.WriteString(reader, "x"))
	must(io.ReadFull(stream, make([]byte, 1)))
}

func TestANewcomerStopsWaitingWhenTheListenerCloses(t *testing.T) {
	l := listen(t, 1)
	dial(t, l)
	stream := must(l.Accept())
	defer stream.Close()
	Keep(stream)
	dial(t, l)
	time.AfterFunc(lastWords, func() { l.Close() })
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("past the limit, Accept gives %v", err)
	}
}
