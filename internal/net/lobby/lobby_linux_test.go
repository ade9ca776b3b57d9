package lobby

import (
	"io"
	"testing"
	"time"
)

// Other systems drop what has not been read.
func TestARequestThatHasComeIsAnsweredThoughItsCallerMustGo(t *testing.T) {
	l := listen(t, 1)
	l.(*listener).grace = time.Minute
	prober, served := dial(t, l), must(l.Accept())
	must(io.WriteString(prober, "ready?"))
	dial(t, l)
	admitted := make(chan struct{})
	go func() { must(l.Accept()).Close(); close(admitted) }()
	time.Sleep(20 * leastStay) // a server that is slow to get to it
	must(served.Write(must(io.ReadAll(served))))
	served.Close()
	if <-admitted; string(must(io.ReadAll(prober))) != "ready?" {
		t.Error("it got no whole answer")
	}
}
