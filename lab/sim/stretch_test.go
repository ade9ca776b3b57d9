package sim

import (
	"fmt"
	"testing"
)

func TestStretchedSeeds(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mustPass(t, Stretch(Draw(seed)))
		})
	}
}
