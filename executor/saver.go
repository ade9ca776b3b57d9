package executor

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"tidewater/protocol"
)

const (
	// saveEvery bounds the calls that a restart repeats, unless the disk is too slow for that.
	saveEvery = 1 << 22
	// mustSaveEvery bounds them even then, since execution waits. So all copies have these snapshots.
	mustSaveEvery = 4 * saveEvery
	// maxUnshelved bounds the grants and revocations in memory, since only a snapshot moves them to the shelf.
	maxUnshelved = 1 << 17
	// saveMinute and idleTime bring snapshots on a slower feed, which together take at most 1/restFactor of the time.
	saveMinute = 60 * protocol.Second
	idleTime   = protocol.Second
	restFactor = 20
)

// Snapshot describes a saved state. Copies that have the same Position and Released must have the same Hash.
type Snapshot struct {
	// Position is the first that the state lacks.
	Position uint64 `json:"position"`
	// Released counts the takers, cancels and deadlines that had come due.
	Released uint64 `json:"released"`
	// Hash covers the tables, the nonces, the grants and the settings on which results depend.
	Hash protocol.Hash `json:"hash"`
	// Grants counts the grants and revocations that are kept, towards Config.Grants.
	Grants int `json:"grants"`
}

func (s Snapshot) String() string {
	return fmt.Sprintf("position %d with %d released has the hash %v", s.Position, s.Released, s.Hash)
}

// saver has at most one snapshot under way. Its goroutine owns kept, took and rested until it closes done.
type saver struct {
	done     chan struct{}
	told     chan struct{} // closed once Config.Saved has had every snapshot so far
	took     time.Duration
	rested   time.Time
	at       Snapshot // the last that was begun, without its hash
	kept     kept
	imported bool
	isOld    bool // release 0.7.0 wrote the snapshot that was loaded
}

// waitUntilTold must not be called with the tables locked, since Config.Saved may read them.
func (s *saver) waitUntilTold() {
	if s.wait(); s.told != nil {
		<-s.told
	}
}

func (s *saver) wait() {
	if s.done != nil {
		<-s.done
		s.done = nil
	}
}

func (s *saver) isFree() bool {
	select {
	case <-s.done:
		s.done = nil
	default:
	}
	return s.done == nil
}

// rest follows a snapshot. One that was slow says little of the next.
func (s *saver) rest(took time.Duration) {
	s.took, s.rested = took, time.Now().Add(restFactor*min(took, s.took))
}

func (s *saver) isRested() bool { return s.isFree() && time.Now().After(s.rested) }

func (x *Executor) progress() Snapshot {
	return Snapshot{Position: x.state.Next, Released: x.state.Released, Grants: x.grants.Recorded}
}

func (x *Executor) hasChanged() bool { return x.progress() != x.saver.at }

func (x *Executor) saveBefore(entry *protocol.Entry) {
	must := entry.Position%mustSaveEvery == 0 || len(x.grants.Grants)+len(x.grants.Revoked) >= maxUnshelved
	if must {
		x.saver.wait()
	}
	due := must || entry.Position%saveEvery == 0 && x.saver.isFree() || entry.Time/saveMinute > x.state.Time/saveMinute && x.saver.isRested()
	if due && x.hasChanged() {
		x.save()
	}
}

func (x *Executor) saveIfIdle(settled protocol.Stamp) {
	if settled > x.state.Time+idleTime && x.hasChanged() && x.saver.isRested() {
		x.save()
	}
}

// save fixes the state, which takes microseconds. The publisher starts the writing once the events before it are on disk.
func (x *Executor) save() {
	if x.flush(); x.usable() != nil {
		return
	}
	state, s, began := x.state, &x.saver, time.Now()
	state.Tables = nil
	for _, region := range x.store.Regions {
		if shape := region.Freeze(); shape.Cells > 0 || !strings.HasPrefix(shape.Name, ownNoncesTable) { // release 0.7.0 has no such table to hash
			state.Tables = append(state.Tables, shape)
		}
	}
	var thaw sync.WaitGroup
	thaw.Go(func() {
		for _, region := range x.store.Regions {
			region.Thaw()
		}
	})
	records := x.grants.Records()
	x.grants.Shelved()
	done, told, earlier, snapshot := make(chan struct{}), make(chan struct{}), s.told, x.progress()
	k := kept{Records: records, Shelved: x.shelf.take(records), OldRules: x.oldRules, RefusedRevocation: x.refusedRevocation}
	s.done, s.told, s.at = done, told, snapshot
	x.publisher.send(job{then: func(logged int64, mail mailState) {
		defer close(told)
		thaw.Wait()
		k.Logged, k.Mail = logged, mail
		s.kept = k
		saved := x.sound.Err() == nil && x.writeOrFail(&state, began)
		snapshot.Hash = s.kept.Hash
		if close(done); earlier != nil {
			<-earlier
		}
		if saved && x.config.Saved != nil {
			x.config.Saved(snapshot)
		}
	}})
}

func (x *Executor) writeOrFail(frozen *state, began time.Time) bool {
	if err := x.write(frozen, &x.saver.kept); err != nil {
		x.fail(fmt.Errorf("saving to %s: %w", x.config.Dir, err))
		return false
	}
	x.saver.rest(time.Since(began))
	return true
}
