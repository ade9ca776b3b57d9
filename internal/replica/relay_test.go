package replica

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/pool"
	"tidewater/protocol"
)

func nineOperators(t *testing.T) *Replica {
	draft := protocol.Genesis{Name: "test"}
	for i := range 9 {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public()})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	return &Replica{Config: Config{Genesis: g}}
}

func TestLiarsThatListAndWithholdCostOneRetryInAll(t *testing.T) {
	r, next := nineOperators(t), &relayed{run: new(pool.Run), lane: 3}
	for _, lister := range []int{3, 4, 5, 6, 7} {
		next.run.Listers.Add(lister)
	}
	for _, want := range [][]int{{3}, {4, 5}, {5}, {6}} {
		if got := r.holders(next); !slices.Equal(got, want) {
			t.Errorf("try %d asks %v, want %v", next.tries, got, want)
		}
		next.tries++
	}
}
