package sim

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/knownbug"
)

// straggle has a surge begin as one operator dies, and another keeps a ninth of its core. The rest have no queue,
// and so outvote that one's wish, though every block waits for it. It fails if the feed trails by over 5 s.
func straggle(t *testing.T, slowness int) (seen error) {
	t.Helper()
	const from, to = 4 * second, 11 * second
	s := story(to, Fault{Kind: Surge, Who: everyone[:1], At: from, For: to - from}, Fault{Kind: Kill, Who: []int{4}, At: from, For: to - from})
	s.Slowness, s.MaxExpiry = slowness, 12*second
	direct(t, s, func(w *world) {
		w.runUntil(from)
		slow, fast := w.machines[3].process, w.machines[0].process
		for slow.processor.rivals = 8; w.now < to; w.runUntil(w.now + 10*ms) {
			if lag := (fast.clock.Now() - fast.replica.Status().Result.Time).Duration(); lag > 5*second {
				seen = fmt.Errorf("the feed trailed by %v", lag)
			}
		}
		slow.processor.rivals = 0
	})
	return seen
}

// This passed while admission refused bursts: see journal/allowances.md.
func TestASurgeIsFinalInTimeWithOneDeadAndOneSlow(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, straggle(t, 7))
}

// To read the surge and its peers' messages takes nearly all that is left to this one.
func TestASurgeIsFinalInTimeThoughANeededOperatorCanHardlyReadIt(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, straggle(t, 14))
}

// Six of nine restart, two of them on empty disks.
func TestReceiptsResumeInTimeThoughTheQuorumNeedsSeveralJoiners(t *testing.T) {
	t.Parallel()
	var seen error
	if violation := Run(Draw(21001139), nil).Violation; violation != nil {
		if seen = violation; !strings.Contains(seen.Error(), "receipts resume") {
			t.Fatal(seen)
		}
	}
	knownbug.Sometimes(t, seen)
}
