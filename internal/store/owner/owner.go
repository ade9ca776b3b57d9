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
// one before would misread or pass over, and Mark a folder only once its blocks name the edition that does so.
// In version 5, blocks name their edition. In version 6, segments have marks. In version 7, blocks follow edition 8.
var Version = 7

// leastVersion is that of what this release writes in any case.
const leastVersion = 5

// copyFile stands in for an owner file that is unreadable or damaged. Every later release must keep it in step.
const copyFile = wal.OwnerFile + ".copy"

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
	c, _, err := o.check(fsys, dir)
	return c.version, err
}

// claim is what an owner file says. It is zero if the file is empty.
type claim struct {
	version  int
	network  string
	operator int
}

func (o Owner) claim(version int) claim { return claim{version, o.Network.String(), o.Operator} }

func (o Owner) made(c claim) bool { return c.version > 0 && c == o.claim(c.version) }

func (o Owner) check(fsys disk.FS, dir string) (c claim, fromCopy bool, err error) {
	switch c, fromCopy, err = readFolder(fsys, dir); {
	case err != nil || c.version == 0:
		return claim{}, false, err
	case !o.made(c):
		err = fmt.Errorf("%s belongs to another operator or network: it is operator %d's of %s, and this is operator %d of %s",
			dir, c.operator, c.network, o.Operator, o.Network)
		if other, _ := readFile(fsys, filepath.Join(dir, copyFile)); o.made(other) {
			err = fmt.Errorf("%w; but %s names this operator, so if the folder is this operator's for certain, %s is damaged: replace it with the copy",
				err, copyFile, wal.OwnerFile)
		}
		return claim{}, false, err
	case c.version > Version:
		err = fmt.Errorf("%s has been used by a later release (data version %d, and this program knows %d); a downgrade is not safe, so start that release again",
			dir, c.version, Version)
	}
	return c, fromCopy, err
}

// readFolder returns the claim on dir. A folder with no owner file has none, whatever the copy says.
func readFolder(fsys disk.FS, dir string) (c claim, fromCopy bool, err error) {
	c, err = readFile(fsys, filepath.Join(dir, wal.OwnerFile))
	if c.version > 0 || errors.Is(err, fs.ErrNotExist) {
		return c, false, nil
	}
	if c, _ = readFile(fsys, filepath.Join(dir, copyFile)); c.version > 0 {
		return c, true, nil
	}
	if err != nil {
		err = fmt.Errorf("%w, and there is no sound %s; if the disk works otherwise, and the folder is this operator's for certain, delete that one file, %s",
			err, copyFile, wal.OwnerFile)
	}
	return claim{}, false, err
}

func readFile(fsys disk.FS, name string) (c claim, _ error) {
	text, err := disk.ReadFile(fsys, name, 1024)
	// A restored copy that lost power before it was synced has an empty file.
	if err != nil || len(text) == 0 {
		return claim{}, err
	}
	if _, err := fmt.Fscanf(strings.NewReader(string(text)), header, &c.version, &c.network, &c.operator); err != nil || c.version < 1 {
		return claim{}, fmt.Errorf("%s is damaged: it says %q", name, text)
	}
	return c, nil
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

// Mark is Claim for at least the given version. It also mends the owner file or its copy.
func (o Owner) Mark(fsys disk.FS, dir string, least int) error {
	old, fromCopy, err := o.check(fsys, dir)
	if err != nil {
		return err
	}
	c := o.claim(max(old.version, least))
	if err := o.writeCopy(fsys, filepath.Join(dir, copyFile), c); err != nil || c == old && !fromCopy {
		return err
	}
	err = c.write(fsys, filepath.Join(dir, wal.OwnerFile), o.made(old) && !fromCopy)
	if c == old && disk.IsFull(err) {
		return nil // The copy serves until retention has made room.
	}
	return err
}

// writeCopy leaves no copy that says anything else. On a full disk it may leave none.
func (o Owner) writeCopy(fsys disk.FS, name string, c claim) error {
	old, _ := readFile(fsys, name)
	if old == c {
		return nil
	}
	err := c.write(fsys, name, o.made(old))
	if !disk.IsFull(err) {
		return err
	}
	if old.version == 0 {
		return nil
	}
	return errors.Join(fsys.Remove(name), fsys.SyncDir(filepath.Dir(name)))
}

// write stores c. sameOwner says that the file differs from it only in its version.
func (c claim) write(fsys disk.FS, name string, sameOwner bool) error {
	err := disk.Replace(fsys, name, func(w io.Writer) error {
		_, err := fmt.Fprintf(w, header+remark, c.version, c.network, c.operator)
		return err
	})
	if !sameOwner || !disk.IsFull(err) {
		return err
	}
	// Retention cannot free a full disk before the claim. In place only the version's digit changes, which no crash can tear.
	file, err := fsys.Open(name)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(io.NewOffsetWriter(file, 0), header, c.version, c.network, c.operator)
	return errors.Join(err, file.Sync(), file.Close())
}

// Holds reports whether dir has o's data, of any version.
func (o Owner) Holds(fsys disk.FS, dir string) bool {
	c, _, _ := readFolder(fsys, dir)
	return o.made(c)
}
