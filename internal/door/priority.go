package door

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

// A round of Heads and refusals to a crowd can take seconds on full processors. Receipts and pages do not wait
// for it: a late receipt is a broken promise to its client, which then asks every other operator too.

// yieldEvery is how many streams an outlet writes to between two looks for new proofs.
const yieldEvery = 64

// priority is under its outlet's writing lock.
type priority struct {
	yielding bool // in this round, which may be long
	written  int
	searched int // the posted letters that are known not to be proofs
	proofs   []letter
	resumed  time.Duration // when the last of those had been sent
}

// isProof includes an error that may end a Follow, which no later page may pass.
func (l *letter) isProof() bool {
	return l.certificate != nil || len(l.frame) > 0 && protocol.FrameKind(l.frame[0]) == protocol.KindError && !l.last
}

// takeProofs moves the proofs among some letters to o.proofs, and returns the rest.
func (o *outlet) takeProofs(letters []letter) []letter {
	return slices.DeleteFunc(letters, func(l letter) bool {
		if l.isProof() {
			o.proofs = append(o.proofs, l)
		}
		return l.isProof()
	})
}

func (o *outlet) sendProofs() {
	slices.SortStableFunc(o.proofs, func(a, b letter) int { return cmp.Compare(a.to, b.to) })
	for i := range o.proofs {
		s := o.find(o.proofs[i].to)
		if s == nil {
			continue
		}
		if o.carryOut(s, &o.proofs[i]); i+1 == len(o.proofs) || o.proofs[i+1].to != s.id {
			o.write(s)
		}
	}
	o.proofs, o.resumed = empty(o.proofs), o.door.config.Now()
}

// yield comes between two writes, and now and then sends the proofs that were posted since the round began.
// The round then gets as many writes as those took, so that it ends.
func (o *outlet) yield() {
	if o.written++; !o.yielding || o.written < yieldEvery {
		return
	}
	o.door.sockets.Rest(o.door.config.Now() - o.resumed)
	o.mu.Lock()
	o.searched += len(o.takeProofs(o.posted[o.searched:]))
	o.posted = o.posted[:o.searched]
	o.mu.Unlock()
	o.written = -len(o.proofs)
	o.sendProofs()
}
