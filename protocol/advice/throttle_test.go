package advice

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestEachAccountKeepsToItsUsualRatePlusTheAdvice(t *testing.T) {
	const light, heavy, maker, bulky, fresh = 1, 2, 3, 4, 5
	const step = 10 * time.Millisecond
	var throttle Throttle
	passed := map[uint64]int{}
	offer := func(now time.Duration, advice float64, account uint64, count int) {
		tx := make(protocol.Tx, 200)
		if account == bulky {
			tx = make(protocol.Tx, 4*UnitBytes)
		}
		binary.BigEndian.PutUint64(tx[10:], account)
		for range count {
			if throttle.Pass(now, advice, tx, new(protocol.ID)) {
				passed[min(account, fresh)]++
			}
		}
	}
	for now := step; now < 5*time.Second; now += step {
		offer(now, math.Inf(1), maker, 4)
		offer(now, math.Inf(1), 1000+uint64(now), 1)
	}
	clear(passed)
	for now := 5 * time.Second; now < 15*time.Second; now += step {
		for account, count := range map[uint64]int{light: 1, heavy: 10, maker: 10, bulky: 10, 1000 + uint64(now): 1} {
			offer(now, 200, account, count)
		}
	}
	for account, want := range map[uint64][2]int{light: {1000, 1000}, heavy: {2000, 2060}, maker: {7000, 7800}, bulky: {500, 515}, fresh: {1000, 1000}} {
		if passed[account] < want[0] || passed[account] > want[1] {
			t.Errorf("account %d passed %d, not %v", account, passed[account], want)
		}
	}
	if len(throttle.paid) > 60 || len(throttle.sent) > 60 {
		t.Errorf("%d and %d accounts are remembered", len(throttle.paid), len(throttle.sent))
	}
}
