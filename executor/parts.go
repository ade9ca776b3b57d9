package executor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"tidewater/internal/store/disk"
)

// partsKept is how many full parts make up what a file keeps.
const partsKept = 16

var (
	errLostEnd = errors.New("it has lost its end: restore the folder, or empty it to replay the feed")
	errGone    = errors.New("those events are no longer kept")
)

// parts is a file that grows at its end and forgets its start. The newest part has the file's name. A full one gets
// the offset at which it ends as a suffix, so one rename both closes it and records where the next begins.
// One goroutine writes, and any may read or sync.
type parts struct {
	files    disk.FS
	path     string
	keep     int64
	block    int64 // what it grows by, or zero for any amount
	uncached bool

	mu   sync.RWMutex
	list []part // oldest first
}

type part struct {
	disk.File
	start, end int64
}

func (p *parts) nameOf(end int64) string { return fmt.Sprintf("%s.%019d", p.path, end) }

func (p *parts) newest() *part { return &p.list[len(p.list)-1] }

// open returns the offset at which the file ends.
func (p *parts) open() (end int64, err error) {
	names, err := p.files.List(filepath.Dir(p.path))
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		partEnd, err := strconv.ParseInt(strings.TrimPrefix(filepath.Ext(name), "."), 10, 64)
		if err != nil || name != filepath.Base(p.nameOf(partEnd)) {
			continue
		}
		file, size, err := openOrCreate(p.files, p.nameOf(partEnd))
		if err != nil {
			return 0, err
		}
		if p.list = append(p.list, part{file, partEnd - size, partEnd}); len(p.list) > 1 && partEnd-size != end {
			return 0, fmt.Errorf("%s does not follow the part before it: %w", name, ErrDamaged)
		}
		end = partEnd
	}
	if err := p.openNewest(end); err != nil {
		return 0, err
	}
	return p.newest().end, nil
}

func (p *parts) openNewest(start int64) error {
	file, size, err := openOrCreate(p.files, p.path)
	if err != nil {
		return err
	}
	if p.list = append(p.list, part{file, start, start + size}); p.uncached {
		file.BypassCache()
	}
	return nil
}

// write cuts no data in two, so parts end at whole lines and blocks. A replay skips what a full part has, which was synced.
func (p *parts) write(data []byte, offset int64) error {
	if last := p.newest(); offset == last.end && last.end-last.start >= p.keep/partsKept {
		if err := p.roll(); err != nil {
			return err
		}
	}
	last := p.newest()
	skip := max(last.start-offset, 0)
	if skip >= int64(len(data)) {
		return nil
	}
	_, err := last.WriteAt(data[skip:], offset+skip-last.start)
	if last.end = max(last.end, offset+int64(len(data))); err != nil { // a failed write may have reached that far
		return err
	}
	return p.prune()
}

// room returns how much fills the part that a write at an offset goes to.
func (p *parts) room(offset int64) int64 {
	full := p.keep / partsKept
	if used := offset - p.newest().start; used >= 0 && used < full {
		return full - used
	}
	return full
}

func (p *parts) roll() error {
	if err := p.sync(); err != nil {
		return err
	}
	return p.closeNewest(p.newest().end)
}

// isSpare reports whether the oldest part is not needed to keep enough. One of a single block also gives way if it makes
// the file over an eighth too large. A longer one, from before keep was lowered, may hold nearly all that must stay.
func (p *parts) isSpare(oldest part) bool {
	end := p.newest().end
	return end-oldest.end >= p.keep || p.block > 0 && oldest.end-oldest.start <= p.block && end-oldest.start-p.keep > p.keep/8
}

// prune removes the spare parts. The last full one stays, to say where the newest begins.
func (p *parts) prune() error {
	for oldest := p.list[0]; len(p.list) > 2 && p.isSpare(oldest); oldest = p.list[0] {
		p.mu.Lock()
		p.list = p.list[1:]
		p.mu.Unlock()
		if err := errors.Join(oldest.Close(), p.files.Remove(p.nameOf(oldest.end)), p.files.SyncDir(filepath.Dir(p.path))); err != nil {
			return err
		}
	}
	return nil
}

func (p *parts) closeNewest(end int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.files.Rename(p.path, p.nameOf(end)); err != nil {
		return err
	}
	if err := p.files.SyncDir(filepath.Dir(p.path)); err != nil {
		return err
	}
	if err := p.openNewest(end); err != nil {
		return err
	}
	if full, err := os.Stat(p.nameOf(end)); err == nil { // whoever could read that part may read this one
		_ = os.Chmod(p.path, full.Mode())
	}
	return p.files.SyncDir(filepath.Dir(p.path))
}

// ReadAt reads within one part, and gives errGone below the oldest.
func (p *parts) ReadAt(to []byte, offset int64) (int, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for i := len(p.list) - 1; i >= 0; i-- {
		if start := p.list[i].start; offset >= start {
			return p.list[i].ReadAt(to, offset-start)
		}
	}
	return 0, errGone
}

// start returns the lowest offset that is kept.
func (p *parts) start() int64 {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.list[0].start
}

func (p *parts) sync() error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return errors.Join(p.newest().Sync(), p.newest().CheckName())
}

// close reports no error, since all that counts is synced.
func (p *parts) close() {
	for i := range p.list {
		_ = p.list[i].Close()
	}
}
