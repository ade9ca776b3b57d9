package replica

import (
	"time"

	"tidewater/internal/pool"
	"tidewater/protocol"
)

// To ask several peers for one run gets round a liar or a lost packet. But in a flood
// answers are late because links and processors are full, and every repeat makes them
// later. So repeats are rationed, and past the ration they only grow slowly with the wait.

var (
	// askAllowance bounds the bytes of references asked of each peer.
	askAllowance = allowance{perSecond: 1 << 17, burst: 1 << 17}
	// repeatAllowance bounds the bodies asked for again, of all peers together.
	repeatAllowance = allowance{perSecond: 1 << 13, burst: 1 << 14}
)

// maxAsks bounds the records made on one peer's word in each giveUp. Past it that peer
// is still asked for what it names, and another segment may ask for the same again.
const maxAsks = 1 << 15

// asks remembers what waiting segments have asked for. A run's record starts afresh after giveUp.
type asks struct {
	young, older map[pool.Key]ask
	made         []int // records in young, by peer
	turned       time.Duration

	refs    []ration // by peer
	repeats ration
}

type ask struct {
	since  time.Duration
	bodies bool     // were asked for
	holder int      // of whom
	refs   pool.Set // who was asked for references
}

func newAsks(n int) asks {
	return asks{young: map[pool.Key]ask{}, made: make([]int, n), refs: make([]ration, n)}
}

func (a *asks) tick(now time.Duration) {
	if now-a.turned > giveUp {
		a.young, a.older, a.turned = map[pool.Key]ask{}, a.young, now
		clear(a.made)
	}
}

func (a *asks) note(key pool.Key, record ask, namer int) {
	if _, held := a.young[key]; !held {
		if a.made[namer] == maxAsks {
			return
		}
		a.made[namer]++
	}
	a.young[key] = record
}

func (a *asks) of(key pool.Key, now time.Duration) (record ask, asked bool) {
	if record, asked = a.young[key]; !asked {
		record, asked = a.older[key]
	}
	if !asked || now-record.since > giveUp {
		record = ask{since: now}
	}
	return record, asked
}

// askBodies reports whether no waiting segment has asked for a run's bodies, and if so records that one does.
func (a *asks) askBodies(key pool.Key, of int, now time.Duration) bool {
	record, _ := a.of(key, now)
	if record.bodies {
		return false
	}
	record.bodies, record.holder = true, of
	a.note(key, record, of)
	return true
}

// mayAsk returns how many peers may now be asked for the bodies of a run that waits to be relayed.
// While the ration is gone and the feed is late, the requests for one run may double every longGrace.
func (r *Replica) mayAsk(next *relayed) int {
	if !r.asks.repeats.dry(r.now.Since) || r.secondRoutes() {
		return r.Genesis.N()
	}
	return max(1<<(time.Duration(next.tries)*relayRetry/longGrace)-next.requests, 0)
}

// askRefs reports whether to ask a peer that named a run for its references, and if so records it.
// Past that peer's ration, it is enough to have asked f+1, since one of them is honest.
func (r *Replica) askRefs(key pool.Key, of int) bool {
	a, now := &r.asks, r.now.Since
	record, _ := a.of(key, now)
	if record.bodies && record.holder == of {
		return false
	}
	if !a.refs[of].take(askAllowance, now, key.Count()*len(protocol.Ref{})) && record.refs.Len() > r.Genesis.F() {
		return false
	}
	record.refs.Add(of)
	a.note(key, record, of)
	return true
}
