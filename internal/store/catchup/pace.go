package catchup

import (
	"math"
	"time"
)

const (
	// maxBoost is how many times BackfillRate a node with room may fetch.
	maxBoost = 8
	// The boost falls faster than it rises, since the lack of room is noticed late.
	boostDoubles, boostHalves = time.Second, time.Second / 4
)

// Room is what trading leaves for old data.
type Room uint8

const (
	// SomeRoom keeps to the configured rates.
	SomeRoom Room = iota
	// NoRoom means that traders need the processors. Old data is then served and fetched slowly.
	// What a node needs in order to vote again is not.
	NoRoom
	// AmpleRoom means that processors and links are to spare, so old data may go faster.
	AmpleRoom
)

// SetRoom says how much room there is now. It takes no lock.
func (s *Service) SetRoom(room Room) {
	s.server.crowded.Store(room == NoRoom)
	s.server.ample.Store(room == AmpleRoom)
}

// pace is the rate of backfill.
type pace struct {
	bucket
	base    int
	boost   float64
	limited bool // The rate has held a request back since the last steering.
	steered time.Duration
}

func (p *pace) allows(now time.Duration) bool {
	open := p.open(now, int(float64(p.base)*p.boost))
	p.limited = p.limited || !open
	return open
}

// steer raises the rate only while it binds, so that a new hole never starts with a rush.
func (p *pace) steer(now time.Duration, crowded, ample bool) {
	elapsed := float64(min(now-p.steered, boostHalves))
	switch {
	case crowded:
		p.boost = 1.0 / crowdedCost
	case ample && p.limited:
		p.boost = min(max(p.boost, 1)*math.Exp2(elapsed/float64(boostDoubles)), maxBoost)
	default:
		p.boost = max(p.boost/math.Exp2(elapsed/float64(boostHalves)), 1)
	}
	p.steered, p.limited = now, false
}
