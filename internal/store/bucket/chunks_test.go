package bucket

import (
	"context"
	"testing"
)

type zeros struct{ Place }

func (zeros) ReadAt(context.Context, string, []byte, int64) error { return nil }

func TestWhatWasReadFitsASmallMemoryAndGoesWhenNobodyReads(t *testing.T) {
	const memory = 256 << 20
	c := newChunks(zeros{}, memory)
	for i := range int64(100) {
		if _, err := c.get(t.Context(), chunk{"volume", i * largeChunk, largeChunk}); err != nil {
			t.Fatal(err)
		}
	}
	if c.forgetIfIdle(); c.cache.Len() == 0 || c.cache.Len()*largeChunk > memory/16 {
		t.Errorf("just after the reads it has %d chunks", c.cache.Len())
	}
	if c.forgetIfIdle(); c.cache.Len() > 0 {
		t.Errorf("later it has %d chunks", c.cache.Len())
	}
}
