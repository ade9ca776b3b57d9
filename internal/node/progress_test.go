package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tidewater/protocol"
)

func TestProgressWakesThoseItHasReachedAndAllIfItGoesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p progress
		var woken atomic.Int32
		for _, until := range []protocol.Stamp{0, 10, 20, 30, 40} {
			go func() {
				p.await(until)
				woken.Add(1)
			}()
		}
		for _, step := range []struct {
			now  protocol.Stamp
			want int32
		}{{5, 1}, {20, 3}, {29, 3}, {3, 5}} {
			synctest.Wait()
			p.reach(step.now)
			if synctest.Wait(); woken.Load() != step.want {
				t.Errorf("at %d, %d were woken, want %d", step.now, woken.Load(), step.want)
			}
		}
	})
}
