package executor

import (
	"fmt"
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

// saver has at most one snapshot under way. Its goroutine owns kept and rested until it closes done.
type saver struct {
	done     chan struct{}
	rested   time.Time
	at       Snapshot // the last that was begun, without its hash
	kept     kept
	imported bool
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
		state.Tables = append(state.Tables, region.Freeze())
	}
	var thaw sync.WaitGroup
	thaw.Go(func() {
		for _, region := range x.store.Regions {
			region.Thaw()
		}
	})
	records := x.grants.Records()
	x.grants.Shelved()
	done, snapshot := make(chan struct{}), x.progress()
	x.shelf.saving, s.done, s.at = records, done, snapshot
	x.publisher.send(job{then: func(logged int64, mail mailState) {
		defer close(done)
		if thaw.Wait(); x.sound.Err() != nil {
			return
		}
		s.kept = kept{Logged: logged, Mail: mail, Records: records, Shelved: s.kept.Shelved}
		if err := x.write(&state, &s.kept); err != nil {
			x.fail(fmt.Errorf("saving to %s: %w", x.config.Dir, err))
			return
		}
		s.rested = time.Now().Add(restFactor * time.Since(began))
		if snapshot.Hash = s.kept.Hash; x.config.Saved != nil {
			x.config.Saved(snapshot)
		}
	}})
}
