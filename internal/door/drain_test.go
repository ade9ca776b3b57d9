package door_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doortest"
	"tidewater/internal/wait"
)

// lapses is a desk that notes only the batches that are Lapsed.
type lapses chan struct{}

func (l lapses) Hand(batch *deskapi.Batch) {
	if batch.Lapsed {
		wait.Wake(l)
	}
}

// It has sent its makers away, so takers must wait for them.
func TestADoorThatWaitsForItsLastCallTellsTheDeskThatItIsStopping(t *testing.T) {
	asked, lapsed, listener := make(chan struct{}), make(lapses, 1), doortest.Listen(t)
	ctx, stop := context.WithCancel(t.Context())
	over, end := context.WithCancel(t.Context())
	d := door.New(door.Config{Genesis: doortest.Start(t, nil).Genesis, Drain: time.Hour, Now: func() time.Duration { return 1 },
		Calls: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { close(asked); <-over.Done() })})
	d.Join(lapsed).Deliver(&deskapi.Delivery{State: new(deskapi.State)})
	served := make(chan struct{})
	go func() { _ = d.Serve(ctx, listener); close(served) }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_, _ = conn.Write([]byte("GET /v1/status HTTP/1.1\r\nHost: door\r\n\r\n"))
	<-asked
	if d.Pulse(); len(lapsed) > 0 {
		t.Error("it has lapsed before it stops")
	}
	stop()
	defer func() { end(); conn.Close(); <-served }()
	doortest.Eventually(t, "the desk is told", func() bool { return len(lapsed) > 0 })
}
