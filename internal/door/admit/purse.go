package admit

import (
	"math"
	"time"

	"tidewater/internal/door/deskapi"
)

// Anyone can find a winning chain by trying, and send only on that. Where under one chain in doorError wins, a stream's
// winners therefore spend what all its bundles have earned by their chances. So it gets its share, however it picks its chains.

const (
	// A stream may owe smallLoan calls, so that a light one is served as soon as it wins.
	smallLoan = 16
	// It may also owe a turn at floodTimes its usual rates, so that a maker who surges is served for a whole turn.
	floodTimes = 16
)

// Purse is what one stream's chains may still get in an overload. It belongs to whoever reads the stream.
type Purse struct {
	Stream deskapi.Stream

	credit float32 // in calls
	usual  float32 // the calls within usual rates that it has sent in about a turn
	urgent float32 // the urgent calls that it has sent beyond its share
	read   time.Duration

	cancels cancels
}

// Advance takes the door's time of the next bundle. Expiries would not do, since the client picks them.
func (p *Purse) Advance(read time.Duration) {
	if p.usual > 0 {
		p.usual *= float32(math.Exp((p.read - read).Seconds() / meanTurn.Duration().Seconds()))
	}
	p.read = read
}

func (p *Purse) earn(calls, usualPart, mesh float32) {
	p.usual += calls * usualPart
	p.urgent = max(p.urgent-calls*mesh/(1+margin), 0)
	if mesh < 1.0/doorError {
		p.credit += calls * mesh / (1 + margin)
	}
}

// hurries reports whether a stream's urgent calls, with these, are within its share and smallLoan. Those that do
// not pass count too. Otherwise each door would pick other bundles from a stream that sends too many, and all would be ordered.
func (p *Purse) hurries(calls float32) bool {
	if calls > smallLoan {
		return false
	}
	p.urgent = min(p.urgent+calls, 2*smallLoan)
	return p.urgent <= smallLoan
}

// pay spends a bundle's calls, if anything is left or they are hurried. Urgent calls have a loan of their own.
func (p *Purse) pay(calls float32, hurried bool) bool {
	left := hurried || p.credit+min(p.urgent, smallLoan)+smallLoan+floodTimes*p.usual > 0
	if left {
		p.credit -= calls
	}
	return left
}
