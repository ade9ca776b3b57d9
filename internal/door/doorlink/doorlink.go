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
	"cmp"
	"crypto/tls"
	"path"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/net/mutual"
	"tidewater/protocol"
)

// Versions are those of the link's protocol that this release speaks. They must include the newest
// of the release before, so that a core and its doors can be upgraded one at a time.
var Versions = mutual.Versions{Oldest: 5, Newest: 5}

// Limits.
const (
	// MaxDoors is how many doors a core takes, besides its own.
	MaxDoors = 64
	// MaxURL is the length of a door's URL, in bytes.
	MaxURL = 300
	// maxHandshakes bounds the connections that have yet to prove themselves.
	maxHandshakes = 2 * MaxDoors
	// A core ends a link with maxBacklog bytes waiting to be written. It also ends one that has
	// more than its share when a core's links have maxBacklogs together.
	maxBacklog  = 32 << 20
	maxBacklogs = 128 << 20
	// A door's credit ends maxUnwritten past the bodies that it has written, so a slow link
	// makes it refuse frames. Names and events are shorter than their bodies, so only
	// frames that need no credit can take it to maxDoorBacklog, where it ends the link.
	maxUnwritten   = 32 << 20
	maxDoorBacklog = 2 * maxUnwritten
	// maxCalls bounds the HTTP calls that a door has at its core, and callWindow what
	// each of them holds at the door for a client that does not read.
	maxCalls   = 512
	callWindow = 128 << 10
	// maxProbes bounds the health checks beside those.
	maxProbes = 64
	// maxOptional is the length of a message that may be skipped, in bytes.
	maxOptional = 64 << 10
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
	// A door that has no link tries again after redialAfter, and backs off to maxRedialGap.
	redialAfter  = 100 * time.Millisecond
	maxRedialGap = quietAfter / 2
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

// protocols are the names that TLS negotiates, and so vouches for.
func protocols(versions mutual.Versions, genesis *protocol.Genesis, purposes ...string) (names []string) {
	for _, purpose := range purposes {
		names = append(names, cmp.Or(versions, Versions).Protocols("tidewater-door", path.Join(genesis.Network().String(), purpose))...)
	}
	return names
}

// agreed returns what a finished handshake chose.
func agreed(secure *tls.Conn) (version uint8, purpose string) {
	version, purpose = mutual.Agreed(secure.ConnectionState())
	return version, path.Base(purpose)
}
