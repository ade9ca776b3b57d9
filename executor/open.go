package executor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

const (
	snapshotFile = "snapshot"
	logFile      = "events.log"
	mailFile     = "events.by-owner"
	shelfFile    = "grants.db"
	// runningFile exists unless the snapshot has all that was ever published. If the log has lines that were
	// not printed, its name ends with their offset. A full disk still has room for that.
	runningFile = "running"
	// tooEarlyFile is its name after errTooEarly. The folder has then told nothing under the new rules, so it may get another position.
	tooEarlyFile = runningFile + ".too-early"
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
	names, err := x.config.files.List(x.config.Dir)
	if err != nil {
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
	x.findRunning(names)
	// The program of a past had not published the log's tail. One that only starts late had no log, and none had a mailFile.
	cutsTail := x.saver.imported && (kept.Logged > 0 || x.state.Next == 0) && !slices.Contains(names, mailFile)
	changed := !reflect.DeepEqual(stored, wanted)
	switch {
	case !found && x.log.end() > kept.Logged && !cutsTail:
		return fmt.Errorf("it has an event log but has lost its %s: restore the folder, or empty it to replay the feed", snapshotFile)
	case changed && x.mayHaveTold:
		return fmt.Errorf("it may have events past its snapshot, which the settings %+v made: run it with those until it has caught up, and stop it cleanly", stored)
	case stored.Version > wanted.Version, stored.Version < wanted.Version && x.config.Upgrade == nil:
		return fmt.Errorf("version %d of the venue's rules made it, and this program has version %d", stored.Version, wanted.Version)
	case x.config.StopAt > 0 && x.config.StopAt < x.state.Next:
		return fmt.Errorf("it has reached position %d, so it cannot stop at %d", x.state.Next, x.config.StopAt)
	}
	if err := x.chooseOldRules(found, x.mayHaveTold); err != nil {
		return err
	}
	if x.grants.Recorded, err = x.shelf.open(x.path(shelfFile), kept.Records, kept.Shelved); err != nil {
		return fmt.Errorf("%s: %w", shelfFile, err)
	}
	x.refusedRevocation = kept.RefusedRevocation || x.saver.isOld && x.grants.Recorded >= stored.Grants
	if cutsTail {
		if err := x.log.cutTail(); err != nil {
			return err
		}
	}
	if err := x.mail.open(kept.Mail, &x.state); err != nil {
		return fmt.Errorf("%s: %w", mailFile, err)
	}
	if changed {
		if err := x.change(wanted); err != nil {
			return err
		}
	}
	if stored.Version < wanted.Version {
		if err := x.config.Upgrade(stored.Version); err != nil {
			return err
		}
	}
	if x.oldRules != nil && x.oldRules.Until == 0 {
		slog.Warn("this folder is of release 0.7.0, and will stop where the rules first differ: give every copy the same "+nameNewRulesFrom, "folder", x.config.Dir)
	}
	return x.start(changed || cutsTail && kept.Logged > 0, !found || x.oldRules != kept.OldRules)
}

// start begins to publish. New rules get a snapshot before their first event, so a log without one means damage.
func (x *Executor) start(newHistory, unsaved bool) error {
	if len(x.batch) > 0 {
		return errors.New("a venue can emit no event in Begin or Upgrade")
	}
	if x.publisher, x.saver.at = x.newPublisher(), x.progress(); newHistory {
		x.beginHistory()
	}
	if newHistory || unsaved {
		x.save()
		x.saver.waitUntilTold()
	}
	err := x.usable()
	if err == nil {
		err = x.markRunning(runningFile)
	}
	if err != nil {
		x.publisher.stop()
		x.publisher = nil
	}
	return err
}

func (x *Executor) findRunning(names []string) {
	for _, name := range names {
		suffix, has := strings.CutPrefix(name, runningFile+".")
		if printed, err := strconv.ParseInt(suffix, 10, 64); has && err == nil {
			x.running, x.log.printed = name, min(printed, x.log.printed)
		} else if name == runningFile || name == tooEarlyFile {
			x.running = name
		}
	}
	x.mayHaveTold = x.running != ""
}

// markRunning gives the folder a runningFile of a name.
func (x *Executor) markRunning(name string) error {
	files, before := x.config.files, x.running
	if x.running = name; before == "" {
		return disk.Replace(files, x.path(name), func(io.Writer) error { return nil })
	} else if before == name {
		return nil
	}
	return errors.Join(files.Rename(x.path(before), x.path(name)), files.SyncDir(x.config.Dir))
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
