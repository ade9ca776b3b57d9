package executor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

const (
	snapshotFile = "snapshot"
	logFile      = "events.log"
	mailFile     = "events.by-owner"
	shelfFile    = "grants.db"
	// runningFile exists unless the snapshot has all that was ever published.
	runningFile = "running"
)

// ErrDamaged means that a file of the folder is not as it was written.
var ErrDamaged = errors.New("the file is damaged: restore the folder, or empty it to replay the feed")

func (x *Executor) path(name string) string { return filepath.Join(x.config.Dir, name) }

// Open takes the folder and loads its state. The executor will give execute each call that is not a grant
// or a revocation, with its owner. Anybody can send any bytes, so execute must ignore what makes no sense.
func (x *Executor) Open(execute func(*Call)) (err error) {
	switch c := &x.config; {
	case x.execute != nil:
		return errors.New("an executor opens only once")
	case execute == nil || c.Dir == "" || c.Venue.Network == protocol.Hash{}:
		return errors.New("an executor needs a Dir, a Venue with its Network, and a function that executes calls")
	case c.Keys < firstKeys:
		return fmt.Errorf("an executor needs room for at least %d keys", firstKeys)
	case c.Grants < 0:
		return errors.New("an executor's limit of grants cannot be negative")
	case c.KeepBytes < leastKeep:
		return fmt.Errorf("an executor keeps at least %d MiB of events", leastKeep>>20)
	case x.store.Err != nil:
		return x.store.Err
	}
	x.execute = execute
	if err := x.config.files.MkdirAll(x.config.Dir); err != nil {
		return err
	}
	if x.lock, err = x.config.files.Lock(x.config.Dir); err != nil {
		return err
	}
	if err := x.openFiles(); err != nil {
		x.closeFiles()
		return fmt.Errorf("%s: %w", x.config.Dir, err)
	}
	return nil
}

func (x *Executor) openFiles() error {
	if err := x.config.files.SyncDir(x.config.Dir); err != nil { // a kill may have left the snapshot's name unsynced
		return err
	}
	wanted := x.state.Rules
	found, err := x.load()
	if err != nil {
		return fmt.Errorf("%s: %w", snapshotFile, err)
	}
	stored, kept := x.state.Rules, &x.saver.kept
	if !found && x.config.Begin != nil {
		if err := x.config.Begin(); err != nil {
			return err
		}
	}
	if err := x.log.open(kept.Logged); err != nil {
		return fmt.Errorf("%s: %w", logFile, err)
	}
	changed := !reflect.DeepEqual(stored, wanted)
	names, err := x.config.files.List(x.config.Dir)
	switch {
	case err != nil:
		return err
	case x.log.printed > 0 && !found && !x.saver.imported:
		return errors.New("it has an event log but has lost its state: restore the folder, or empty it to replay the feed")
	case changed && slices.Contains(names, runningFile):
		return fmt.Errorf("it may have events past its snapshot, which the settings %+v made: run it with those until it has caught up, and stop it cleanly", stored)
	case stored.Version > wanted.Version, stored.Version < wanted.Version && x.config.Upgrade == nil:
		return fmt.Errorf("version %d of the venue's rules made it, and this program has version %d", stored.Version, wanted.Version)
	}
	if x.grants.Recorded, err = x.shelf.open(x.path(shelfFile), kept.Records, kept.Shelved); err != nil {
		return fmt.Errorf("%s: %w", shelfFile, err)
	}
	if x.grants.Recorded >= stored.Grants && wanted.Grants > stored.Grants {
		return fmt.Errorf("it has reached its limit of %d grants, and may since have refused revocations, so that limit cannot rise", stored.Grants)
	}
	if err := x.mail.open(kept.Mail, x.state.Next); err != nil {
		return fmt.Errorf("%s: %w", mailFile, err)
	}
	if x.state.Rules = wanted; stored.Version < wanted.Version {
		if err := x.config.Upgrade(stored.Version); err != nil {
			return err
		}
	}
	return x.start(!found || changed)
}

// start begins to publish. New rules get a snapshot before their first event, so a log without one means damage.
func (x *Executor) start(newRules bool) error {
	if len(x.batch) > 0 {
		return errors.New("a venue can emit no event in Begin or Upgrade")
	}
	if x.saver.imported { // the earlier program had not published the rest
		if err := x.log.cutTail(); err != nil {
			return err
		}
	}
	x.publisher, x.saver.at = x.newPublisher(), x.progress()
	if newRules {
		x.save()
		x.saver.wait()
	}
	err := x.usable()
	if err == nil {
		err = disk.Replace(x.config.files, x.path(runningFile), func(io.Writer) error { return nil })
	}
	if err != nil {
		x.publisher.stop()
		x.publisher = nil
	}
	return err
}

func openOrCreate(files disk.FS, path string) (file disk.File, size int64, err error) {
	if file, err = files.Open(path); errors.Is(err, fs.ErrNotExist) {
		file, err = files.Create(path)
	}
	if err != nil {
		return nil, 0, err
	}
	size, err = file.Size()
	return file, size, err
}

// closeFiles reports no error, since all that counts is synced.
func (x *Executor) closeFiles() {
	x.mail.close()
	x.log.file.close()
	if x.shelf.db != nil {
		_ = x.shelf.db.Close()
	}
	_ = x.lock.Close()
}
