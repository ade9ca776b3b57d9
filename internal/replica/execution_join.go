package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/join"
	"tidewater/internal/core/ledger"
	"tidewater/internal/net/peer"
	"tidewater/internal/store/catchup"
	"tidewater/protocol"
)

const (
	// joinBuffer is how much of the lanes is kept while a checkpoint is fetched.
	joinBuffer = 8 * protocol.Second
	// After a start, old data waits until the node is in step, for up to startYield. After
	// a blackout its peers need their processors too, and all receipts wait for them.
	// It waits as long after a join, while nothing becomes final.
	startYield = 10 * time.Second
	// catchupTick is how often catch-up is driven.
	catchupTick = 20 * time.Millisecond
	shareEvery  = 500 * time.Millisecond
)

// joining is the way back for a node that is too far behind to replay. The machine decides, and the service fetches.
type joining struct {
	join.Machine
	service *catchup.Service
	now     atomic.Int64 // the replica's time, for other goroutines
	ticked  time.Duration
	shared  time.Duration // see shareDoubted
	polling atomic.Bool   // the Find stage is driving the service

	// target is what the service last said of this search, which is fresh until the service has heard of it.
	target catchup.Target
	asked  []protocol.Result // the blocks that it had been told to prove by then
	fresh  bool

	// hollow is the last stored checkpoint, if the ledger began from nothing because the archive lacks part of its window.
	hollow *storedCheckpoint
}

type storedCheckpoint struct {
	*ledger.Checkpoint
	certificate *protocol.Certificate // or nil
}

// hasCheckpoint reports whether ordering waits for one.
func (ex *execution) hasCheckpoint() bool { return ex.joining.Phase().Waits() }

// worthParking reports whether the log ends in a busy network that was making blocks final. After a halt the relays must not wait.
func (ex *execution) worthParking() bool {
	halted := ex.machine.Status().Certified.Height > ex.head.Height+uint64(maxLag/ex.tick())
	return !halted && ex.joining.Busy(ex.chain.result, ex.head, 0)
}

func (ex *execution) mayJump() bool { return ex.joining.MayJump(ex.joinFacts()) }

func (ex *execution) stuck() bool { return ex.joining.Stuck(ex.now.Since) }

func (ex *execution) fetchingCheckpoint() bool {
	return ex.hasCheckpoint() && ex.joining.Phase() != join.Restoring
}

// needlessUntil is Status.NeedlessUntil. The blocks after a checkpoint read a late lane from further back.
func (ex *execution) needlessUntil() protocol.Stamp {
	until := ex.joining.NeedlessUntil()
	if until == 0 {
		return 0
	}
	return max(until-ex.exchange.slowestLane(), 0)
}

// catchesUp reports whether it has final blocks to order, and can. In a halt it does not trail, but the quorum may need its vote.
func (ex *execution) catchesUp() bool {
	return !ex.stuck() && (ex.state.leftBehind() || ex.chain.result.Height < ex.head.Height)
}

func (ex *execution) pause() catchup.Pause {
	halted := ex.finalLag() > maxLag
	switch {
	case halted && !ex.catchesUp() && ex.joining.service.Awaited(ex.now.Since):
		return catchup.PauseNothing // all receipts may be waiting for a peer that finds no offer
	case ex.now.Since < startYield && ex.state != InStep:
		return catchup.PauseAll
	case halted && ex.now.Since < ex.joining.LandedAt()+startYield: // all receipts may be waiting for this node
		return catchup.PauseAll
	case ex.state.leftBehind():
		return catchup.PauseMost
	}
	return catchup.PauseNothing
}

func (ex *execution) openJoining() {
	ex.joining.fresh = true
	ex.joining.Config = join.Config{RetainFor: retainFor, BusyCalls: ex.BusyCalls}
	ex.joining.service = catchup.New(catchup.Config{Genesis: ex.Genesis, Self: ex.Self, Archive: ex.Archive, Current: ex.Current, Nonce: ex.Nonce, Shrink: ex.Shrink,
		Fail: func(err error) { ex.Env.Fail(err) }, Send: func(to int, message []byte) { ex.Env.Send(to, peer.Bulk, append([]byte{tagCatchup}, message...)) }})
}

func (ex *execution) catchup() *catchup.Service { return ex.joining.service }

func (ex *execution) decodeCatchup(from int, message []byte) error {
	return ex.joining.service.Handle(time.Duration(ex.joining.now.Load()), from, message)
}

// offer lets peers join from a checkpoint, once its own block has a certificate.
func (ex *execution) offer(checkpoint []byte, certificate *protocol.Certificate) {
	if certificate == nil {
		ex.joining.service.Hold(checkpoint)
		return
	}
	ex.joining.service.Offer(time.Duration(ex.joining.now.Load()), certificate, checkpoint)
}

// certify takes a certificate that agreement has no use for. It is safe from any goroutine.
func (ex *execution) certify(certificate *protocol.Certificate) error {
	return ex.joining.service.Certify(time.Duration(ex.joining.now.Load()), certificate)
}

// shareDoubted lets the peers offer this operator's newest checkpoint too, if a joiner needs that and no later one is coming.
func (ex *execution) shareDoubted() {
	j := &ex.joining
	if ex.finalLag() <= maxLag || ex.now.Since-j.shared < shareEvery {
		return
	}
	j.shared = ex.now.Since
	if certificate := j.service.Doubted(); certificate != nil {
		ex.Env.Send(Everyone, peer.Urgent, consensus.Encode([]byte{TagConsensus}, &consensus.Finalized{Certificate: certificate}))
	}
}

// joinFacts gives all but the offer.
func (ex *execution) joinFacts() join.Facts {
	c := &ex.chain
	return join.Facts{Now: ex.now.Since, Clock: ex.now.Clock, Trail: ex.now.Trail, Tick: ex.tick().Duration(), InStep: ex.state == InStep,
		Head: ex.head, Published: c.result, Sealed: c.parentOf(c.sealed).Height, Pledged: ex.pledged, Working: c.working,
		Waited: ex.waitingToExecute(), Stuck: ex.now.Since - c.moved, Starved: c.starved,
		Behind: ex.machine.Status().Behind, Overfull: ex.UnprovenCalls > 0 && c.unproven() > ex.UnprovenCalls, Hollow: ex.joining.hollow != nil}
}

// tickJoining steps the machine, and has the Find stage drive catch-up. The links hold catch-up's
// lock while they hash and write, and the own lane and votes must never wait for that.
func (ex *execution) tickJoining() {
	j := &ex.joining
	if ex.now.Since-j.ticked < catchupTick {
		return
	}
	j.ticked = ex.now.Since
	j.now.Store(int64(ex.now.Since))
	ex.shareDoubted()
	if ex.stepJoin(); j.polling.Swap(true) {
		return
	}
	now, pause, searches, fresh, hollow := ex.now.Since, ex.pause(), j.Phase().Searches(), j.fresh, j.hollow
	lowest, outlook := ex.chain.result.Height+1, catchup.Outlook{Size: ex.head.Size, Base: ex.chain.base, AwaitNext: j.AwaitsNext(), Unproven: ex.toProve()}
	j.fresh = !searches
	ex.Env.Go(Find, func() Event {
		if fresh || !searches {
			j.service.Cancel()
		}
		if searches && fresh && hollow != nil {
			j.service.Recover(now, hollow.Checkpoint)
		}
		if searches {
			j.service.Join(now, lowest)
			j.service.Expect(now, outlook)
		}
		j.service.Yield(pause)
		if j.service.Tick(now); !searches {
			j.polling.Store(false)
			return nil
		}
		target := j.service.Target(now)
		return func() {
			if j.polling.Store(false); j.Phase().Searches() && !j.fresh {
				if j.target, j.asked = target, outlook.Unproven; !target.Own {
					j.hollow = nil
				}
				ex.stepJoin()
			}
		}
	})
}

// stepJoin gives the machine the facts, and does what its phase says.
func (ex *execution) stepJoin() {
	j, before := &ex.joining, ex.joining.Phase()
	if before.Searches() {
		if j.hollow != nil { // the peers may need it before they can supply the window
			ex.prove(j.hollow.certificate)
		}
		ex.prove(j.target.Certificate)
		ex.execute()
	}
	facts := ex.joinFacts()
	facts.Offer = j.target.Offer
	facts.Offer.Proved = facts.Offer.Proved && slices.Equal(j.asked, ex.toProve())
	j.Step(facts)
	switch phase := j.Phase(); {
	case phase == join.Restoring && before != phase:
		ex.restoreJoined(j.target.Joined)
	case phase == join.Searching && before == join.Following:
		ex.Logger.Info("looking for a checkpoint", "reason", j.Reason())
	}
	if !j.Phase().Searches() {
		j.target, j.fresh = catchup.Target{}, true
	}
	if j.Phase() == join.Restoring {
		return
	}
	needless := ex.needlessUntil()
	if ex.exchange.skipBefore(func(int) protocol.Stamp { return needless }); ex.hasCheckpoint() {
		spared := facts.Offer.Time
		if facts.Working || j.Halted(ex.now.Since) { // it may yet order what it has voted for, and hold the last copies
			spared = facts.Published.Time + 1
		}
		ex.lanes.PruneArrivals(ex.now.Clock-joinBuffer, spared, ex.lastPledged().Cut)
	}
}

// toProve is catchup.Outlook.Unproven.
func (ex *execution) toProve() (blocks []protocol.Result) {
	if certificate := ex.joining.target.Certificate; certificate != nil && !ex.chain.working {
		for _, s := range ex.unproven(certificate.Result) {
			blocks = append(blocks, s.sealed.Result)
		}
	}
	return blocks
}
