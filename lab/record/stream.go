package record

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// A file is this header, whose last byte is the version, and then items, each behind its length as a uvarint.
const header = "tidelab\x04"

const (
	maxItemBytes = 64 << 20
	bufferBytes  = 256 << 10
)

// Stream is one file of a folder and the type of its items.
type Stream[T any] struct {
	name string
	walk func(*codec, *T)
}

// The streams of a generator's folder, and from Samples on, of an operator's.
var (
	Txs          = Stream[Tx]{"txs.bin", walkTx}
	Frames       = Stream[Frame]{"frames.bin", walkFrame}
	Certificates = Stream[Certificate]{"certificates.bin", walkCertificate}
	Lookups      = Stream[Lookup]{"lookups.bin", walkLookup}
	Samples      = Stream[Sample]{"samples.bin", walkSample}
	Races        = Stream[Race]{"races.bin", walkRace}
)

// Feed is the stream of one feed reader's pages.
func Feed(reader int) Stream[Page] {
	return Stream[Page]{fmt.Sprintf("feed-%d.bin", reader), walkPage}
}

// Read calls visit for each item in turn, and stops at its first error. The item is reused after the call, but the
// slices in it are not. A stream that was never written is empty; one that is cut short is an error.
func (s Stream[T]) Read(ctx context.Context, source Source, visit func(*T) error) error {
	file, err := source.open(ctx, s.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		defer file.Close()
		err = s.decode(file, visit)
	}
	if err != nil {
		return fmt.Errorf("%s of %s: %w", s.name, source, err)
	}
	return nil
}

func (s Stream[T]) decode(file io.Reader, visit func(*T) error) error {
	in := bufio.NewReaderSize(file, bufferBytes)
	buf := make([]byte, len(header))
	if _, err := io.ReadFull(in, buf); err != nil || string(buf) != header {
		return errors.New("not a record, or one of another version")
	}
	item, c := new(T), &codec{reading: true}
	for {
		size, err := binary.ReadUvarint(in)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case size > maxItemBytes:
			return fmt.Errorf("an item of %d bytes is over the limit", size)
		case size > uint64(cap(buf)):
			buf = make([]byte, size)
		}
		c.buf = buf[:size]
		if _, err := io.ReadFull(in, c.buf); err != nil {
			return fmt.Errorf("an item is cut short: %w", err)
		}
		if s.walk(c, item); c.damaged || len(c.buf) > 0 {
			return errors.New("an item is damaged")
		}
		if err := visit(item); err != nil {
			return err
		}
	}
}
