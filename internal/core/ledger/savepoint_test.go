package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestARewindToASavepointChangesNothing(t *testing.T) {
	t.Parallel()
	rewinds := 0
	for seed := uint64(0); seed < 90; seed += 5 {
		config, s := bundleRiot(t, seed, 300)
		config.maxLonely, config.patience = 10<<(seed%7), 20+5*seed
		want, n, random := runStraight(t, config, s), newNode(t, config, s), rand.New(rand.NewPCG(seed, 2))
		for i, step := range s.steps {
			if random.IntN(8) == 0 {
				n.orderer.unsaved = 1 << 30 // so that they also come while much is pending
			}
			_, sealed := n.run(step)
			if sealed.Result != want[i].Result || sealed.Checkpoint != nil && !bytes.Equal(sealed.Checkpoint.Bytes(), want[i].Checkpoint.Bytes()) {
				t.Fatalf("seed %d, block %d: result %+v, want %+v", seed, i+1, sealed.Result, want[i].Result)
			}
			if sealed.Checkpoint != nil {
				n.forget(sealed.Checkpoint)
			} else if sealed.Savepoint != nil && random.IntN(3) == 0 {
				rival := s.rival(sealed.Block)
				rival.riot(sealed.Result.Time, 10)
				for _, step := range rival.steps {
					n.run(step)
				}
				n.rewind(sealed.Savepoint)
				rewinds++
			}
		}
	}
	if rewinds < 100 {
		t.Errorf("only %d rewinds", rewinds)
	}
}
