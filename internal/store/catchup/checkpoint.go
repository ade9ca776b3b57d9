package catchup

import (
	"crypto/sha256"
	"errors"
	"time"
)

// checkpoint is the job of fetching one offered checkpoint's chunks.
type checkpoint struct {
	*offer
	peers    []bool // Who has made this same offer.
	parts    [][]byte
	lacking  []span
	progress time.Duration // When a chunk last came.
}

func newCheckpoint(o *offer, peers int, now time.Duration) *checkpoint {
	return &checkpoint{
		offer: o, peers: make([]bool, peers), parts: make([][]byte, len(o.chunks)),
		lacking: []span{{To: uint64(len(o.chunks))}}, progress: now,
	}
}

func (c *checkpoint) makers() (count int) {
	for _, made := range c.peers {
		if made {
			count++
		}
	}
	return count
}

func (c *checkpoint) wanted() []span { return c.lacking }

func (c *checkpoint) offeredBy(peer int) bool { return c.peers[peer] }

func (c *checkpoint) request(_ time.Duration, id uint64, free span) (message, span) {
	asked := lastPart(free, 1)
	return &getChunk{id, c.height(), asked.From}, asked
}

func (c *checkpoint) check(asked span, answer message) (uint64, error) {
	m, ok := answer.(*chunk)
	if !ok || m.index != asked.From {
		return 0, errWrongAnswer
	}
	if sha256.Sum256(m.data) != c.chunks[m.index] {
		return 0, errors.New("a checkpoint's chunk is not the one that was offered")
	}
	return asked.To, nil
}

func (c *checkpoint) accept(now time.Duration, answer message) {
	if m := answer.(*chunk); len(c.lacking) > 0 {
		c.parts[m.index], c.progress = m.data, now
		c.lacking = subtract(c.lacking, span{From: m.index, To: m.index + 1})
	}
}
