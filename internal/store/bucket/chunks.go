package bucket

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/internal/tune"
)

const (
	// A lookup reads a few scattered bytes of several volumes. All else reads on in one.
	smallChunk = 32 << 10
	largeChunk = 1 << 20
	// The cache has up to 64 MiB. With little memory it still has a chunk for each reader.
	cachedChunks, leastCachedChunks = 64, 16
	// It is emptied once nobody has read for chunksIdle.
	chunksIdle = 5 * time.Second
)

// chunk is a part of an object.
type chunk struct {
	name         string
	offset, size int64
}

// chunks turns a volume's many small reads into few requests.
type chunks struct {
	place    Place
	cache    *lru.Cache[chunk, []byte]
	received atomic.Uint64
	used     atomic.Bool // since the last call of forgetIfIdle
}

func newChunks(place Place, memory int64) *chunks {
	cache, _ := lru.New[chunk, []byte](max(tune.TableSize(cachedChunks, memory), leastCachedChunks)) // The size is positive.
	return &chunks{place: place, cache: cache}
}

// fetch asks the place itself.
func (c *chunks) fetch(ctx context.Context, part chunk) ([]byte, error) {
	data := make([]byte, part.size)
	if err := c.place.ReadAt(ctx, part.name, data, part.offset); err != nil {
		return nil, err
	}
	c.received.Add(uint64(part.size))
	return data, nil
}

func (c *chunks) get(ctx context.Context, part chunk) ([]byte, error) {
	c.used.Store(true)
	if data, ok := c.cache.Get(part); ok {
		return data, ctx.Err()
	}
	data, err := c.fetch(ctx, part)
	if err == nil {
		c.cache.Add(part, data)
	}
	return data, err
}

func (c *chunks) forget(name string) {
	for _, part := range c.cache.Keys() {
		if part.name == name {
			c.cache.Remove(part)
		}
	}
}

// forgetIfIdle gives the memory back, since admission goes by what is alive.
func (c *chunks) forgetIfIdle() {
	if !c.used.Swap(false) {
		c.cache.Purge()
	}
}

var errPlace = errors.New("the place failed")

// source is a volume's bytes, for the length of one call. It keeps the place's own error, which the volume's reader could take for damage.
type source struct {
	ctx         context.Context //nolint:containedctx // ReadAt has no other way to get it.
	chunks      *chunks
	name        string
	size, chunk int64

	mu      sync.Mutex
	failure error
}

func (s *source) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= s.size {
			return n, io.EOF
		}
		start := at - at%s.chunk
		data, err := s.chunks.get(s.ctx, chunk{s.name, start, min(s.chunk, s.size-start)})
		if err != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.failure = cmp.Or(s.failure, err)
			return n, errPlace
		}
		n += copy(p[n:], data[at-start:])
	}
	return n, nil
}

// result carries both of a function's results through ahead.Map.
type result[T any] struct {
	value T
	err   error
}

func resultOf[T any](value T, err error) result[T] { return result[T]{value, err} }
