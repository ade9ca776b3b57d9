package audit

import (
	"fmt"
	"maps"

	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// links checks that bundles keep their order and respect the horizon. It reads
// only the positions and the headers, so it does not depend on the ledger being
// right.
type links struct {
	horizon protocol.Stamp // of the block before
	// followed maps each predecessor's ID to the placed bundle that names it,
	// until the horizon passes the predecessor.
	followed map[protocol.ID]protocol.ID
}

// check takes the next block, and says what is wrong with it, if anything is.
func (l *links) check(sealed *ledger.Sealed) (breach string) {
	for _, tx := range sealed.Txs {
		if !tx.IsBundle() {
			continue
		}
		if tx.Expiry() < l.horizon {
			return fmt.Sprintf("bundle %s has a position, although the horizon had passed its expiry", tx.ID)
		}
		if follower, found := l.followed[tx.ID]; found {
			return fmt.Sprintf("bundle %s follows %s, and has an earlier position", follower, tx.ID)
		}
		if after, linked := tx.After(); linked {
			l.followed[after] = tx.ID
		}
	}
	if l.horizon = max(l.horizon, sealed.Horizon); sealed.Checkpoint != nil {
		maps.DeleteFunc(l.followed, func(id, _ protocol.ID) bool { return id.UnitExpiry() < l.horizon })
	}
	return ""
}
