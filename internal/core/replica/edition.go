package replica

import (
	"sync/atomic"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// editionState is what follows from the editions that blocks name.
type editionState struct {
	// outdated holds once a block needs a later release. Nothing is ordered or signed after that.
	outdated bool
	// marked is the version that this process has given the data folder.
	marked int
	// pastReferences is that of the last final checkpoint.
	pastReferences atomic.Bool
}

// requireRules stops the node if it lacks the rules of a block, and reports whether it may go on. The
// block's edition must be certified, approved or inherited, or one liar could stop every operator.
func (r *Replica) requireRules(b *consensus.Block) bool {
	if err := r.Rules.Check(b); err != nil {
		r.edition.outdated = true
		r.Env.Fail(err)
	}
	return !r.edition.outdated
}

// CheckChange says why the replica would not yet take a change that has passed Verify. It is safe from any goroutine.
func (r *Replica) CheckChange(change *protocol.Change) error {
	if err := r.Rules.CheckEdition(change.Edition); err != nil {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "%v", err)
	}
	if change.Edition != 0 && !r.edition.pastReferences.Load() {
		return protocol.Errorf(protocol.CodeBehind, "new rules cannot begin while transactions that count by reference may be pending or unexpired; try again in a few minutes")
	}
	return nil
}

// markFolder keeps a release that could not read a block from opening the data folder. Call it before the block is logged.
func (r *Replica) markFolder(b *consensus.Block) {
	if version := r.Rules.DataVersion(b); version > r.edition.marked && r.MarkFolder != nil {
		r.edition.marked = version
		r.failOn(r.MarkFolder(version))
	}
}
