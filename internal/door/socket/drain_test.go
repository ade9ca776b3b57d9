package socket

import (
	"testing"
	"time"
)

func TestADrainSendsStreamsAwayInTurnAndWaitsForNoSilentCaller(t *testing.T) {
	const streams = 200
	f := serve(t, kind{}, Config{Drain: time.Hour})
	var peers []*peer
	for range streams {
		_, p := f.raw(1)
		peers = append(peers, p)
	}
	silent, began := f.connect(1), time.Now()
	go f.stop()
	for _, p := range peers {
		eventually(t, "the stream is sent away", p.closing.Load)
	}
	if took := time.Since(began); took < (streams-1)*dismissEvery {
		t.Errorf("%d streams were sent away in %v", streams, took)
	}
	f.stop()
	expectEnd(t, silent)
}
