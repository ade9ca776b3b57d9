package executor

import (
	"bytes"
	"cmp"
	"errors"
	"io"
)

// syncBytes is about the most of the log that one sync covers.
const syncBytes = 16 << 20

// eventLog is the file of lines. After a kill it is longer than the snapshot says, and the replay writes the same bytes over
// that tail, which also mends a torn write. So each event stands in it once, and a program that follows the file sees no cut.
type eventLog struct {
	file    parts
	size    int64  // of what this state has written
	printed int64  // where the lines begin that the output has not had
	lines   []byte // not yet written
}

func (l *eventLog) open(size int64) (err error) {
	if l.printed, err = l.file.open(); err == nil && l.printed < size {
		return errLostEnd
	}
	l.size = size
	return err
}

func (l *eventLog) end() int64 { return l.file.newest().end }

func (l *eventLog) cutTail() error {
	last := l.file.newest()
	l.printed, last.end = l.size, l.size
	return errors.Join(last.Truncate(l.size-last.start), last.Sync())
}

// add makes lines durable, and then prints those that have not been printed whole. If more are coming, it may wait for them.
func (l *eventLog) add(lines []byte, more bool, output io.Writer) error {
	if l.lines = append(l.lines, lines...); len(l.lines) == 0 || more && len(l.lines) < syncBytes {
		return nil
	}
	for rest, offset := l.lines, l.size; len(rest) > 0; {
		size := int(min(l.file.room(offset), int64(len(rest))))
		size += max(bytes.IndexByte(rest[size-1:], '\n'), 0) // to the end of that line
		if err := l.file.write(rest[:size], offset); err != nil {
			return err
		}
		rest, offset = rest[size:], offset+int64(size)
	}
	if err := l.file.sync(); err != nil {
		return err
	}
	old := l.lines[:min(max(l.printed-l.size, 0), int64(len(l.lines)))]
	news := l.lines[bytes.LastIndexByte(old, '\n')+1:]
	if l.size, l.lines = l.size+int64(len(l.lines)), l.lines[:0]; len(news) == 0 {
		return nil
	}
	written, err := cmp.Or(output, io.Discard).Write(news)
	l.printed = max(l.printed, l.size-int64(len(news)-written))
	return err
}
