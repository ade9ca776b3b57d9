package audit

import (
	"fmt"
	"maps"

	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// links holds the sequence to what bundles are promised. It reads only the positions and the
// headers, so it does not rest on the ledger's gate being right.
type links struct {
	horizon protocol.Stamp // of the block before
	// followed has each ID that a placed bundle comes after, with that bundle's, until the horizon passes it.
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
