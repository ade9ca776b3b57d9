package node

import (
	"testing"

	"tidewater/internal/clock"
	"tidewater/internal/gateway"
)

func TestTheDoorShutsOnceWhatWaitsWouldFillTheLane(t *testing.T) {
	in := intake{clock: clock.New(clock.Config{Operators: 5})}
	send := func(admitted, refused int) {
		txs := make([]gateway.Item, admitted+refused)
		for i := range admitted {
			txs[i].Admit = true
		}
		in.receive().Done(gateway.Submission{Source: new(gateway.Source), Txs: txs})
	}
	in.allow(100)
	if send(100, 500); in.full() {
		t.Fatal("refused transactions used up the room")
	}
	if send(1, 0); !in.full() {
		t.Fatal("the door is open with more waiting than the lane has room for")
	}
	if in.allow(100); !in.full() {
		t.Fatal("room was offered twice while the same transactions waited")
	}
	in.take(nil)
	if in.allow(10); in.full() {
		t.Fatal("the door stays shut though nothing waits")
	}
}
