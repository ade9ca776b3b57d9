// Package scrub reads a node's log back from the disk, over and over, so that
// damage is found while other nodes still have a good copy.
//
// It checks every record's checksum, which costs little. Only where one fails does
// the archive verify what depends on that stretch. What is spoilt becomes a hole,
// which the node fetches like any other.
package scrub

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/internal/wait"
)

const (
	// The rate is that at which a pass takes passTime, and at least minRate bytes a second.
	// Past gentleRate it takes at most one part in busyParts of the disk's time.
	minRate    = 4 << 20
	gentleRate = 32 << 20
	busyParts  = 4
	passTime   = 24 * time.Hour

	// stepBytes is how much is read between two looks at the rate and the saved state.
	stepBytes = 4 << 20
	// burstBytes is at least the largest read.
	burstBytes = 256 << 10
	// rest is the pause after a pass, or after a failure that may go away.
	rest = time.Second
	// saveInterval bounds the progress that a crash loses.
	saveInterval = 30 * time.Second
)

// Config is what a Scrubber is built from.
type Config struct {
	// FS and Dir are where Log is.
	FS      disk.FS
	Dir     string
	Log     *wal.Log
	Archive *archive.Archive
	Logger  *slog.Logger
	// OnDamage, if set, is told of each damaged stretch on every pass, since the bytes stay
	// in place, and whether it is new. It runs on the goroutine of Run, and may block.
	OnDamage func(damage *wal.DamageError, fresh bool)
}

// Status is a Scrubber's progress.
type Status struct {
	// Covered is when the last finished pass began, or else the first pass.
	Covered time.Time
	// ReadBytes counts from the start, and Found the damaged stretches ever found in the folder.
	ReadBytes, Found uint64
	// Stuck says that the last read failed in a way that proves no damage, such as a
	// file that may not be opened. It is tried again until it succeeds.
	Stuck bool
}

// Scrubber checks one log. Status and Damage are safe for concurrent use.
type Scrubber struct {
	config  Config
	path    string
	limiter *rate.Limiter
	read    atomic.Uint64
	stuck   atomic.Bool
	notices rate.Sometimes

	mu    sync.Mutex // Run takes it only to change state.
	state state

	saved   state
	savedAt time.Time
}

// Open resumes from where the last run stopped. It first reads again the positions
// that were then damaged, and looks for files that are short or missing, so call it before the node says that it holds them.
func Open(config Config) (*Scrubber, error) {
	s := &Scrubber{config: config, path: filepath.Join(config.Dir, stateFile), limiter: rate.NewLimiter(minRate, burstBytes),
		notices: rate.Sometimes{Interval: time.Minute}, savedAt: time.Now()}
	var damage, err error
	if s.state, damage, err = load(config.FS, s.path); err != nil {
		return nil, fmt.Errorf("read the scrub's progress: %w", err)
	} else if damage != nil {
		config.Logger.Warn("the scrub starts over, as the record of its progress is damaged", "error", damage)
	}
	if s.saved = s.state; s.state.Covered.IsZero() || s.state.Goal > config.Log.Synced() && s.state.Goal < wal.FirstVolume {
		s.state.Covered = time.Now()
		s.beginPass()
	}
	for _, hole := range s.state.Holes {
		if err := config.Archive.Recheck(hole); err != nil {
			return nil, err
		}
	}
	gaps, err := config.Log.Gaps()
	for i := 0; err == nil && i < len(gaps); i++ {
		_, err = s.found(gaps[i])
	}
	if config.Archive.Vanished() && s.state.Found == s.saved.Found { // No pass would meet a file that is gone.
		s.state.Found++
	}
	return s, err
}

// Status reports progress.
func (s *Scrubber) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Status{Covered: s.state.Covered, ReadBytes: s.read.Load(), Found: s.state.Found, Stuck: s.stuck.Load()}
}

// Damage returns, in order, stretches that cover all the damage found and not yet pruned.
func (s *Scrubber) Damage() []Stretch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.Damage
}

// Run scrubs until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	defer s.save()
	for ctx.Err() == nil {
		err := s.step(ctx)
		if s.stuck.Store(err != nil && ctx.Err() == nil); s.stuck.Load() {
			s.notices.Do(func() { s.config.Logger.Error("the scrub cannot read the log, and will try again", "error", err) })
		}
		finished := s.state.Next >= s.state.Goal && !s.turnToVolumes()
		if finished {
			s.endPass()
		}
		// Readers find damage too.
		if time.Since(s.savedAt) >= saveInterval || s.state.Found != s.saved.Found || !slices.Equal(s.holes(), s.saved.Holes) {
			s.save()
		}
		if err != nil || finished {
			wait.Sleep(ctx, rest)
		}
	}
}

// RateFor returns the bytes a second at which to scrub a total, given how long some took to read.
func RateFor(total, read int64, took time.Duration) rate.Limit {
	bearable := max(float64(read)/max(took, 1).Seconds()/busyParts, gentleRate)
	return rate.Limit(min(max(float64(total)/passTime.Seconds(), minRate), bearable))
}

func (s *Scrubber) step(ctx context.Context) error {
	log := s.config.Log
	if err := log.Reread(); err != nil {
		return err
	}
	from := max(s.state.Next, log.First())
	began, read, paused := time.Now(), int64(0), time.Duration(0)
	next, err := log.Scrub(from, min(from+stepBytes, s.state.Goal), func(bytes int) error {
		defer func(since time.Time) { paused += time.Since(since) }(time.Now())
		read += int64(bytes)
		s.read.Add(uint64(bytes))
		return s.limiter.WaitN(ctx, bytes)
	})
	s.limiter.SetLimit(RateFor(log.Size(), read, time.Since(began)-paused))
	if damage, ok := errors.AsType[*wal.DamageError](err); ok {
		fresh, inspectErr := s.found(damage)
		if s.config.OnDamage != nil {
			s.config.OnDamage(damage, fresh)
		}
		if err = inspectErr; err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Next = next
	return err
}

func (s *Scrubber) found(damage *wal.DamageError) (fresh bool, err error) {
	s.mu.Lock()
	fresh = s.state.note(Stretch{damage.At, damage.Resume})
	s.mu.Unlock()
	if fresh {
		s.config.Logger.Error("the scrub found damage; check the disk", "error", damage, "bytes", damage.Resume-damage.At)
	}
	return fresh, s.config.Archive.Inspect(damage.At, damage.Resume)
}

// beginPass fixes the pass's end, since the log may grow faster than it is read.
func (s *Scrubber) beginPass() {
	s.state.Next, s.state.Goal, s.state.Began = 0, s.config.Log.Synced(), time.Now()
}

// turnToVolumes makes a pass that has read the log go on to the volumes, and reports whether there are any.
func (s *Scrubber) turnToVolumes() bool {
	volumes := s.config.Log.Volumes()
	if s.state.Goal >= wal.FirstVolume || len(volumes) == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Next, s.state.Goal = wal.FirstVolume, volumes[len(volumes)-1].To
	return true
}

func (s *Scrubber) endPass() {
	pruned := func(d Stretch) bool {
		_, from := s.config.Log.Limit(d.From)
		_, to := s.config.Log.Limit(d.To - 1)
		return errors.Is(from, wal.ErrPruned) && errors.Is(to, wal.ErrPruned)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Covered = s.state.Began
	s.state.Damage = slices.DeleteFunc(slices.Clone(s.state.Damage), pruned)
	s.beginPass()
}

// holes returns at most maxListed ranges that cover the archive's damage.
func (s *Scrubber) holes() []archive.Range {
	holes := s.config.Archive.Damaged()
	if len(holes) > maxListed {
		holes[maxListed-1].To = holes[len(holes)-1].To
		holes = holes[:maxListed]
	}
	return holes
}

func (s *Scrubber) save() {
	s.saved, s.savedAt = s.state, time.Now()
	s.saved.Holes = s.holes()
	// A hole is not filled for good until its new copy is synced. A log that
	// has failed may no longer own the folder.
	_, err := s.config.Log.Sync()
	if err == nil {
		err = s.saved.store(s.config.FS, s.path)
	}
	if err != nil {
		s.notices.Do(func() { s.config.Logger.Warn("the scrub cannot save its progress", "error", err) })
	}
}
