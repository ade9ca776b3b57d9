// Package doorlink joins a door in a process of its own to its operator's core.
//
// A door makes two connections, both with mutual TLS 1.3: the core proves that it
// holds the operator's key, and the door that it holds one of the core's door keys.
// The link carries the values of package deskapi, and is one session of it. The other
// connection carries clients' HTTP calls, so that those never stand in line before a
// batch or a receipt.
//
// Each end gathers what it has to say, and writes at a pace that the core sets, so
// that the core's packets stay few however many doors it has.
package doorlink

import (
	"fmt"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// Version is the version of the link's protocol. Both ends must speak the same.
const Version = 5

// Limits.
const (
	// MaxDoors is how many doors a core takes, besides its own.
	MaxDoors = 64
	// MaxURL is the length of a door's URL, in bytes.
	MaxURL = 300
	// maxHandshakes bounds the connections that have yet to prove themselves.
	maxHandshakes = 2 * MaxDoors
	// A link with maxBacklog bytes waiting to be written is ended. So is one that has
	// more than its share when a core's links have maxBacklogs together.
	maxBacklog  = 32 << 20
	maxBacklogs = 128 << 20
	// maxCalls bounds the HTTP calls that a door has at its core, and callWindow what
	// each of them holds at the door for a client that does not read.
	maxCalls   = 512
	callWindow = 128 << 10
)

// Times.
const (
	// A door that has said nothing for quietAfter is not offered to clients, and a
	// link on which either end has said nothing for deadAfter is ended. Ending one
	// drops all of the door's clients, so that waits out a long stall.
	quietAfter = time.Second
	deadAfter  = 5 * time.Second
	// reviewEvery is how often a core looks over its doors and their keys.
	reviewEvery = 250 * time.Millisecond
	// A door that has no link tries again after redialAfter.
	redialAfter = 100 * time.Millisecond
)

// pace is the least time between two writes on a link. Up to 16 doors it keeps the
// core to 4,000 writes a second each way.
func pace(doors int) time.Duration {
	return min(max(time.Duration(doors)*250*time.Microsecond, time.Millisecond), 4*time.Millisecond)
}

// pulse is how long a door may say nothing. The core's lane waits for the slowest
// door, so this adds to every wait, and is kept small beside the tick.
func pulse(genesis *protocol.Genesis, pace time.Duration) time.Duration {
	return max(pace, min(genesis.Latest().Params.Tick.Duration()/5, deskapi.MaxTrail))
}

// The purposes of a connection.
const (
	forLink  = "link"
	forCalls = "calls"
)

// protocolName is what TLS negotiates, and so vouches for.
func protocolName(genesis *protocol.Genesis, purpose string) string {
	return fmt.Sprintf("tidewater-door/%d/%s/%s", Version, genesis.Network(), purpose)
}
