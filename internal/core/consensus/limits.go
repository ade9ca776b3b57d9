package consensus

import "time"

const (
	// maxUncertified is how many blocks a leader may propose past the highest
	// certificate, and maxUnfinal how many past the last final block.
	maxUncertified = 128
	maxUnfinal     = 512
	// maxVotes is how many of each operator's latest votes of each kind are counted.
	maxVotes = 512
	// maxAwaited is how many certificates of each kind may wait for their blocks, besides the newest: see enqueue.
	maxAwaited = 256
	// maxFetchBlocks bounds one answer to a Fetch, as does MaxMessage.
	maxFetchBlocks = 256
	// maxWanted is how many fetches may be outstanding.
	maxWanted = 64

	// Final blocks are kept for peers for keepTime, and at least minKept of them.
	keepTime = 10 * time.Second
	minKept  = 2 * maxUnfinal
)

// limits has the limits on blocks and certificates as one machine applies them: see Config.Shrink.
type limits struct {
	uncertified, awaited, kept int
	unfinal                    uint64
	keepTime                   time.Duration
}

func limitsShrunkBy(divisor int) limits {
	divisor = max(divisor, 1)
	return limits{uncertified: maxUncertified / divisor, awaited: maxAwaited / divisor, kept: minKept / divisor,
		unfinal: uint64(maxUnfinal / divisor), keepTime: keepTime / time.Duration(divisor)}
}
