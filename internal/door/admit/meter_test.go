package admit

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Prompt doors admit all of it, so a late one's node would have to fetch whatever it refused.
func TestALateDoorAdmitsAConnectionThatIsFarWithinItsAllowance(t *testing.T) {
	const offered = 1000
	for allowance, whole := range map[float32]bool{10 * offered: true, offered / 2: false} {
		meter, lots, refused := NewMeter(0), rand.New(rand.NewPCG(1, 2)), 0
		meter.SetBacklog(400 * time.Millisecond)
		for now := time.Duration(0); now < 2*time.Second; now += time.Second / offered {
			if !meter.Take(now, allowance, 1, lots.Float64) {
				refused++
			}
		}
		if (refused == 0) != whole {
			t.Errorf("with an allowance of %v, it refused %d of %d", allowance, refused, 2*offered)
		}
	}
}
