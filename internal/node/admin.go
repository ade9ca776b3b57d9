package node

import (
	"tidewater/internal/core/rules"
	"tidewater/internal/door/doorlink"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// Summary is what an operator says of itself, to anyone who asks.
type Summary struct {
	Operator int `json:"operator"`
	// State is a replica.State. It is absent in earlier releases.
	State  string `json:"state,omitempty"`
	View   uint64 `json:"view"`
	Leader int    `json:"leader"`
	Voting bool   `json:"voting"`
	// NextKey is the key that the operator is ready to use in a new committee.
	NextKey *protocol.PublicKey `json:"next_key,omitempty"`
	// Edition is the edition of the rules in force, and NewestEdition the latest
	// that this release knows.
	Edition       protocol.Edition `json:"edition"`
	NewestEdition protocol.Edition `json:"newest_edition"`
	// AwaitsReferences says that the operator would refuse new rules for now,
	// because transactions that an earlier edition named by Ref may still be
	// pending.
	AwaitsReferences bool `json:"awaits_references,omitempty"`
	// History is absent in earlier releases.
	History *History `json:"history,omitempty"`
	// Peers counts the operators connected.
	Peers int `json:"peers"`
	// Doors counts the live doors in other processes. EarlierDoors counts those
	// among them that speak an older version of the link.
	Doors        int `json:"doors"`
	EarlierDoors int `json:"earlier_doors,omitempty"`
	// LaneLagMs says how far each operator's reports trail the clock here.
	LaneLagMs []int64 `json:"lane_lag_ms"`
	// Forked lists the operators that signed two versions of their lane.
	Forked []int `json:"forked,omitempty"`
	// These count the final positions that the operator lacks. It is still
	// fetching the Missing ones, and no peer offers the Lost ones. Peers have
	// deleted PrunedByPeers on purpose; those also count as Lost if this operator
	// is set to keep everything.
	Missing       uint64 `json:"missing"`
	Lost          uint64 `json:"lost"`
	PrunedByPeers uint64 `json:"pruned_by_peers"`
	// These count the blocks whose reports are lacking in the same three ways.
	MissingReports       uint64 `json:"missing_reports"`
	LostReports          uint64 `json:"lost_reports"`
	ReportsPrunedByPeers uint64 `json:"reports_pruned_by_peers"`
}

func (n *node) summary() Summary {
	status, now := n.status.Load(), n.clock.Now()
	s := Summary{Operator: n.self, State: status.State.String(), View: status.Consensus.View, Leader: status.Consensus.Leader, Voting: status.Consensus.Voting,
		Edition: rules.Reached(status.Consensus.Edition), NewestEdition: rules.Known.Newest(),
		NextKey: n.nextKey.Load(), Forked: status.Forked, History: n.history()}
	s.Doors, s.EarlierDoors = n.liveDoors()
	s.AwaitsReferences = s.Edition < s.NewestEdition && n.replica.CheckChange(&protocol.Change{Edition: s.NewestEdition}) != nil
	for operator, frontier := range status.Frontiers {
		s.LaneLagMs = append(s.LaneLagMs, (now - frontier).Duration().Milliseconds())
		if n.mesh.Stats(operator, peer.Urgent).Connected {
			s.Peers++
		}
	}
	holes := n.holes()
	s.Missing, s.Lost, s.PrunedByPeers = holes.Fetching, holes.Lost, holes.Pruned
	holes = n.reportHoles()
	s.MissingReports, s.LostReports, s.ReportsPrunedByPeers = holes.Fetching, holes.Lost, holes.Pruned
	return s
}

// staffSummary adds what clients should not learn, such as the URL of a reserved door.
func (n *node) staffSummary() any {
	return struct {
		Summary
		DoorLinks []doorlink.DoorStatus `json:"door_links,omitempty"`
	}{n.summary(), n.doors.Doors()}
}
