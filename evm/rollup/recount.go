package rollup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/core/types"
)

// uncountedError means that the ration needs the credit from a position on, which an earlier release executed without counting it.
type uncountedError struct{ from uint64 }

func (e uncountedError) Error() string {
	return fmt.Sprintf("junk is rationed from position %d, but an earlier release took this folder past that", e.from)
}

var errRecounted = errors.New("the recount has reached the cursor")

// recount executes the chain again from a position up to its cursor, and stores only the credit. It fails if any block comes out differently.
func (c *Chain) recount(ctx context.Context, feed source, observer Observer, lack uncountedError) error {
	slog.Warn("the executor reads the feed again, to count the credit that an earlier release did not", "from", lack.from, "to", c.Cursor())
	e := newExecutor(c, func(position uint64) (bool, error) { return feed.rations(ctx, position) }, nil)
	if err := e.rewind(lack.from); err != nil {
		return err
	}
	d := c.newDecoder(observer, feed.seams)
	err := feed.follow(ctx, e.cursor, func(page entries) error {
		items := slices.DeleteFunc(d.decode(page), func(it item) bool { return it.entry.Position >= c.Cursor() })
		if err := e.apply(items); err != nil || e.next < c.Cursor() {
			return err
		}
		if err := e.cut(); err != nil {
			return err
		}
		return errRecounted
	}, nil)
	if errors.Is(err, errRecounted) {
		if err = c.match(e.head, c.CurrentHeader().Number.Uint64()); err == nil {
			return c.write(c.Cursor(), &e.ration, nil, nil)
		}
	}
	return fmt.Errorf("%s, and its credit cannot be counted: %w; if another executor goes on, copy its folder; once all have stopped so, give their rollup file the highest value that they name, with its check, here \"rationOnlyFrom\": %d, \"rationOnlyCheck\": %q",
		lack.Error(), err, c.Cursor(), c.rationCheck(c.Cursor()))
}

// rewind makes e a recount that starts after the last block that ends by a position.
func (e *executor) rewind(position uint64) (err error) {
	c := e.chain
	number := sort.Search(int(e.head.Number.Int64()), func(before int) bool {
		header, err := c.Header(uint64(before) + 1) // the store remembers a failure
		return err != nil || binary.BigEndian.Uint64(header.Extra) > position
	})
	if e.head, err = c.Header(uint64(number)); err != nil {
		return err
	}
	if e.cursor = c.from; number > 0 {
		e.cursor = binary.BigEndian.Uint64(e.head.Extra)
	}
	e.ration.recounting = true
	e.ration.countFrom(e.cursor)
	return nil
}

// match checks that a header is the chain's own of that number.
func (c *Chain) match(header *types.Header, number uint64) error {
	own, err := c.Header(number)
	if err == nil && (own == nil || own.Hash() != header.Hash()) {
		return fmt.Errorf("the ration would change block %d", number)
	}
	return err
}
