package operator

import (
	"context"
	"time"

	"tidewater/internal/wait"
	"tidewater/lab/scene"
	"tidewater/protocol"
)

const rotateEvery = 100 * time.Millisecond

// laterKeys returns every key that the workload may give this operator.
func (c Config) laterKeys() (keys []*protocol.PrivateKey) {
	for i := range scene.Rotations(c.Scene.Workload) {
		keys = append(keys, c.Scene.TermKey(c.Self, i+1))
	}
	return keys
}

// rotate hands this operator each change from its time on, until it has taken effect. Every
// process does, so that it needs no particular one to be up.
func (c Config) rotate(ctx context.Context) {
	s := c.Scene
	for term, fault := range scene.Rotations(s.Workload) {
		for live := s.Clock.SleepUntil(ctx, fault.Start()); live; live = wait.Sleep(ctx, rotateEvery) {
			if scene.Learn(ctx, s.Workload, s.Genesis, c.Self); s.Genesis.Latest().Term() > term {
				break
			}
			if err := s.Rotate(ctx, c.Self, fault.Operators); err != nil {
				c.Logger.Debug("the change of committee was not taken", "cause", err)
			}
		}
	}
}
