package main

import (
	"context"
	"crypto/ed25519"
	"syscall"
	"time"
)

// ballastBytes is a history that takes longer to fetch than a round of restarts takes.
const ballastBytes = 800 << 20

// replaceEveryDisk does what the runbook allows: it gives one operator after
// another an empty disk, each as soon as all are ready again.
var replaceEveryDisk = episode{"replace-every-disk", func(p *player, ctx context.Context) {
	p.must(p.sendBallast(ctx))
	for _, i := range p.all {
		if !p.awaitReady(ctx, "an empty disk") {
			return
		}
		p.restart(ctx, syscall.SIGKILL, []int{i}, 0, p.wipe)
	}
}}

// sendBallast sends transactions of the largest size, at up to 40 MiB a second.
func (p *player) sendBallast(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var streams []*stream
	for operator := range p.g.n {
		s, err := p.record.dial(ctx, door{operator, 0}, "")
		if err != nil {
			return err
		}
		defer s.close()
		// A door resets a stream that leaves its refusals unread.
		go func() {
			for err := error(nil); err == nil; {
				_, _, err = s.socket.Read(ctx)
			}
		}()
		streams = append(streams, s)
	}
	t, d, size := &traffic{record: p.record}, dice(p.dice.Uint64(), 0), int(p.g.Params["max_payload"])
	key := ed25519.NewKeyFromSeed(noise(d, ed25519.SeedSize))
	const frameBytes = 400 << 10
	ticker := time.NewTicker(10 * time.Millisecond)
	for range ballastBytes / frameBytes {
		var txs []*sent
		for range frameBytes / size {
			txs = append(txs, t.sign(d, key, "ballast", 3*time.Second, size, nil))
		}
		<-ticker.C
		frame := submitFrame(0, txs...)
		for _, s := range streams {
			if err := s.write(ctx, frame); err != nil {
				return err
			}
		}
	}
	// An operator that joins fetches unexpired entries before it is ready, and the rest after.
	sleep(ctx, lifetime)
	return nil
}
