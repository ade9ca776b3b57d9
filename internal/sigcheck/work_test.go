package sigcheck

import "testing"

func TestSettleWorksOffWaitingSharesOnlyWhileMuchIsOpen(t *testing.T) {
	const shares, size = 12, 8
	for _, want := range []struct {
		name              string
		from, to          int // the block, in shares
		queued            int
		waiting, leftover int
	}{
		{"an eighth is left to check", 0, 8, shares, shares - 7, size},
		{"earlier shares go first", 2, 4, shares, shares - 4, 0},
		{"the shares run out", 0, 8, 3, 0, 5 * size},
		{"none is waiting", 0, 8, 0, 0, 8 * size},
	} {
		g := testGenesis(t, 5)
		c, all := New(Config{Genesis: g}), samples(t, g, shares*size, 0.1)
		c.urgent = make(chan func(*verifier), maxChunks) // with no worker to take from it
		txs := txsOf(all)
		for i := range want.queued {
			c.urgent <- func(v *verifier) { v.check(txs[i*size:][:size]) }
		}
		c.Settle(txs[want.from*size : want.to*size])
		if leftover := int(c.Stats().Leftover); len(c.urgent) != want.waiting || leftover != want.leftover {
			t.Errorf("%s: %d shares wait and %d were left over, want %d and %d", want.name, len(c.urgent), leftover, want.waiting, want.leftover)
		}
		for i := want.from * size; i < want.to*size; i++ {
			if got := txs[i].Check.Verdict(); got != all[i].verdict() {
				t.Errorf("%s: transaction %d has verdict %d", want.name, i, got)
			}
		}
	}
}
