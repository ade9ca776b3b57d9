package executor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"tidewater/internal/store/disk"
)

// writeLines writes the same lines from the start, as a replay does, in groups of a size.
func writeLines(files disk.FS, group int) (*parts, []byte, error) {
	p := &parts{files: files, path: "venue/log", keep: partsKept * 20}
	err := files.MkdirAll("venue")
	if err == nil {
		_, err = p.open()
	}
	var all []byte
	for line, written := 1, 0; line <= 120 && err == nil; line++ {
		if all = fmt.Appendln(all, 1000+line); line%group == 0 {
			if err = p.write(all[written:], int64(written)); err == nil {
				written, err = len(all), p.sync()
			}
		}
	}
	return p, all, err
}

func TestPartsKeepTheirEndWholeThroughAnyFault(t *testing.T) {
	t.Parallel()
	sound := disk.NewMemory(0)
	_, want, err := writeLines(sound, 2)
	must(0, err)
	for step := 1; step <= sound.Steps(); step++ {
		files := disk.NewMemory(uint64(step))
		files.FailAt(step)
		if _, _, err := writeLines(files, 2); !errors.Is(err, disk.ErrInjected) {
			t.Fatalf("step %d gives %v", step, err)
		}
		if step%2 == 0 {
			files.Crash()
		} else {
			files.Kill()
		}
		p, _, err := writeLines(files, 3)
		must(0, err)
		var kept []byte
		for _, name := range append(must(files.List("venue"))[1:], "log") {
			kept = append(kept, must(disk.ReadFile(files, filepath.Join("venue", name), 1000))...)
		}
		if size := int64(len(kept)); !bytes.Equal(kept, want[p.start():]) || size < p.keep || size > p.keep*5/4 {
			t.Fatalf("step %d: from %d it keeps %q", step, p.start(), kept)
		}
	}
}

func TestOldEventsGoAndAReaderIsToldSo(t *testing.T) {
	t.Parallel()
	const keep, end = 2 * blockBytes, 8000
	dir := t.TempDir()
	var s *sums
	must(0, os.WriteFile(filepath.Join(dir, logFile), nil, 0o640))
	for range 2 {
		s = newSums(dir, nil, func(c *Config) { c.KeepBytes = keep })
		s.padding = MaxEvent
		must(0, s.open())
		for range 20 {
			must(0, errors.Join(s.feed(int(s.Next())+end/40, unevenCall), s.Sync()))
		}
		if s.Next() < end {
			must(0, s.Close())
		}
	}
	defer s.Close()
	for _, name := range []string{logFile, mailFile} {
		var size int64
		for _, path := range must(filepath.Glob(filepath.Join(dir, name+"*"))) {
			info := must(os.Stat(path))
			if size += info.Size(); name == logFile && info.Mode() != 0o640 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
		}
		if size < keep || size > keep+blockBytes {
			t.Errorf("it keeps %d bytes of %s", size, name)
		}
	}
	_, _, err := dial(t, s, fmt.Sprintf("owner=%v&from=0", keyOf(0))).Read(t.Context())
	var closed websocket.CloseError
	if !errors.As(err, &closed) || closed.Code != StatusGone {
		t.Fatalf("a reader of events that are gone gets %v", err)
	}
	oldest := closed.Reason[strings.LastIndexByte(closed.Reason, ' ')+1:]
	socket := dial(t, s, fmt.Sprintf("owner=%v&from=%s", keyOf(0), oldest))
	var next uint64
	for must(fmt.Sscan(oldest, &next)); next < end; {
		for _, e := range receive(t, socket).Events {
			for unevenCall(int(next)).Account != keyOf(0) {
				next++
			}
			if next++; e.Number != next-1 {
				t.Fatalf("it got event %d for %d", e.Number, next-1)
			}
		}
	}
}

func TestNoFileKeepsOverAnEighthMore(t *testing.T) {
	t.Parallel()
	const keep = 9 << 20
	files, dir := disk.NewMemory(1), t.TempDir()
	s := newSums(dir, files, func(c *Config) { c.KeepBytes = keep })
	s.padding = MaxEvent
	must(0, s.open())
	defer s.Close()
	for end := 1000; end <= 6000; end += 1000 {
		must(0, errors.Join(s.feed(end, unevenCall), s.Sync()))
		for _, p := range []*parts{&s.log.file, &s.mail.file} {
			if size := p.newest().end - p.start(); size > keep+keep/8 {
				t.Errorf("it keeps %d bytes of %s", size, p.path)
			}
		}
	}
	if size := s.log.end() - s.log.file.start(); size < keep {
		t.Errorf("it keeps only %d bytes of the log", size)
	}
}

func TestALowerKeepStillKeepsThatMuch(t *testing.T) {
	t.Parallel()
	const keep, line = partsKept * 10, 5
	for _, block := range []int64{0, line} {
		files := disk.NewMemory(0)
		must(0, files.MkdirAll("venue"))
		for _, limit := range []int64{100 * keep, keep} {
			p := &parts{files: files, path: "venue/log", keep: limit, block: block}
			for end, written := must(p.open()), int64(0); written < 3*keep; end, written = end+line, written+line {
				must(0, p.write(make([]byte, line), end))
				if kept := end + line - p.start(); kept < min(end, keep) || limit == keep && written > keep && kept > keep+keep/8 {
					t.Fatalf("with blocks of %d, it keeps %d bytes after %d more", block, kept, written)
				}
			}
		}
	}
}
