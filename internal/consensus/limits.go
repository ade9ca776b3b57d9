package consensus

import "time"

const (
	// maxUncertified is how many blocks a leader may propose past the highest
	// certificate, and maxUnfinal how many past the last final block.
	maxUncertified = 128
	maxUnfinal     = 512
	// maxTrail is how far past the highest certificate a block may get an early vote.
	// An opening with a full trail from every operator must fit in a message.
	maxTrail = 48
	// maxVotes is how many of each operator's latest votes of each kind are counted.
	maxVotes = 512
	// maxAwaited is how many certificates of each kind may wait for their blocks.
	maxAwaited = 256
	// maxFetchBlocks bounds one answer to a Fetch, as does MaxMessage.
	maxFetchBlocks = 256
	// maxWanted is how many fetches may be outstanding.
	maxWanted = 64

	// Final blocks are kept for peers for keepTime, and at least minKept of them.
	keepTime = 10 * time.Second
	minKept  = 2 * maxUnfinal
)
