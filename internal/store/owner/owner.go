// Package owner ties a data folder to one operator of one network, so that a
// mix-up cannot make a node take another's promises for its own, and to the
// releases that understand all of it.
package owner

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Version is the latest of a data folder as a whole. Raise it whenever a release can store something that the
// one before would misread or pass over, and Mark a folder only when that is about to be written to it.
// In version 5, blocks name their edition. In version 6, segments have marks.
var Version = 6

// leastVersion is that of what this release writes in any case.
const leastVersion = 4

// VolumesVersion is the first whose releases all read volumes.
const VolumesVersion = 5

// Every version of the file must begin with these lines.
const header = "version %d\nnetwork %s\noperator %d\n"

// remark is for the first release, which refuses a file that is not its own and quotes it.
const remark = "A LATER RELEASE HAS USED THIS DATA, AND A DOWNGRADE IS NOT SAFE: start that release again\n"

// Owner is an operator of a network.
type Owner struct {
	Network  protocol.Hash
	Operator int
}

// Check returns the version of o's data in dir, or 0 if nobody has claimed dir.
// It fails if this program must not touch the folder, and changes nothing.
func (o Owner) Check(fsys disk.FS, dir string) (version int, err error) {
	version, err = o.read(fsys, dir)
	if err == nil && version > Version {
		err = fmt.Errorf("%s has been used by a later release (data version %d, and this program knows %d); a downgrade is not safe, so start that release again",
			dir, version, Version)
	}
	return version, err
}

func (o Owner) read(fsys disk.FS, dir string) (version int, err error) {
	name := filepath.Join(dir, wal.OwnerFile)
	text, err := disk.ReadFile(fsys, name, 1024)
	// A restored copy that lost power before it was synced has an empty file.
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	var network string
	var operator int
	if _, err := fmt.Fscanf(strings.NewReader(string(text)), header, &version, &network, &operator); err != nil || version < 1 {
		return 0, fmt.Errorf("%s is damaged: it says %q; if the folder is this operator's for certain, delete that one file", name, text)
	}
	if network != o.Network.String() || operator != o.Operator {
		return 0, fmt.Errorf("%s belongs to another operator or network: it is operator %d's of %s, and this is operator %d of %s",
			dir, operator, network, o.Operator, o.Network)
	}
	return version, nil
}

// CheckFeed fails if a log that nobody has claimed, such as a follower's, holds the feed of another network.
func CheckFeed(log *wal.Log, g *protocol.Genesis) error {
	feed, err := archive.Open(log, g, archive.Options{})
	if err != nil || feed.Head() == nil {
		return err
	}
	if err := feed.Head().Verify(g); err != nil {
		return fmt.Errorf("it holds the feed of another network, so give the operator a folder of its own: %w", err)
	}
	return nil
}

// Claim marks dir as o's, and as used by this release. The caller must hold its lock.
func (o Owner) Claim(fsys disk.FS, dir string) error { return o.Mark(fsys, dir, leastVersion) }

// Mark is Claim for at least the given version.
func (o Owner) Mark(fsys disk.FS, dir string, least int) error {
	version, err := o.Check(fsys, dir)
	if err != nil || version >= least {
		return err
	}
	name := filepath.Join(dir, wal.OwnerFile)
	err = disk.Replace(fsys, name, func(w io.Writer) error {
		_, err := fmt.Fprintf(w, header+remark, least, o.Network, o.Operator)
		return err
	})
	if version == 0 || !disk.IsFull(err) {
		return err
	}
	// Retention cannot free a full disk before the claim. In place only the version's digit changes, which no crash can tear.
	file, err := fsys.Open(name)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(io.NewOffsetWriter(file, 0), header, least, o.Network, o.Operator)
	return errors.Join(err, file.Sync(), file.Close())
}

// Holds reports whether dir has o's data, of any version.
func (o Owner) Holds(fsys disk.FS, dir string) bool {
	version, _ := o.read(fsys, dir)
	return version > 0
}
