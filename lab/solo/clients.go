package solo

import (
	"time"

	"tidewater/lab/load"
	"tidewater/lab/scene"
	"tidewater/lab/solo/standin"
	"tidewater/lab/traffic"
	"tidewater/protocol"
)

// askingStint is how long a client stays with one operator for its receipts.
const askingStint = 250 * time.Millisecond

// Clients fits a generator to a solo run. sessions is how many it has at each site for merged traffic.
func Clients(s *scene.Scene, sessions int, tap *standin.Tap) *load.Solo {
	w := s.Workload
	// connection tells apart those of one site.
	connection := func(tx *traffic.Tx) int {
		switch {
		case w.Crowd != nil:
			return tx.Client
		case tx.Relayed:
			return sessions
		}
		return tx.Client % sessions
	}
	return &load.Solo{
		// Clients take turns, so that operator 0 serves one in n of them at any moment, and gives one receipt
		// in n however much the busiest sends.
		Asks: func(first *traffic.Tx) bool {
			return (first.Site+connection(first)+int(first.Due/askingStint))%w.Operators == 0
		},
		Tap: func(last *traffic.Tx, count int, unit func(i int) (*protocol.Ref, protocol.Unit)) {
			tap.Tell(standin.Sent{Site: last.Site, Client: connection(last), At: s.Clock.Wall(max(last.Due, s.Clock.Now()))}, count, unit)
		},
	}
}
