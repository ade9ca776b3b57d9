package workload

import (
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"
)

// The kinds of operator fault.
const (
	Kill            = "kill"
	Pause           = "pause"
	Partition       = "partition"
	WipeDisk        = "wipe_disk"
	OldDisk         = "old_disk"
	SlowDisk        = "slow_disk"
	ClockSkew       = "clock_skew"
	LieReverse      = "lie_reverse"
	LieScatter      = "lie_scatter"
	LieUnlink       = "lie_unlink"
	LieFrontrun     = "lie_frontrun"
	LieDelayCancels = "lie_delay_cancels"
	LieTwins        = "lie_twins"
	Censor          = "censor"
	Equivocate      = "equivocate"
	Withhold        = "withhold"
	Flood           = "flood"
	RotateKey       = "rotate_key"
)

// The modes of a Kill.
const (
	Graceful  = "graceful"
	Crash     = "crash"
	PowerLoss = "power_loss"
)

// The kinds of client fault.
const (
	Retry           = "retry"
	Reconnect       = "reconnect"
	ConnectStorm    = "connect_storm"
	ReceiptLookup   = "receipt_lookup"
	SlowReader      = "slow_reader"
	SubsetSend      = "subset_send"
	StaggeredSend   = "staggered_send"
	CraftedOrder    = "crafted_order"
	NonceConflict   = "nonce_conflict"
	NonceGap        = "nonce_gap"
	Replay          = "replay"
	BadSignature    = "bad_signature"
	Malformed       = "malformed"
	OneAccountFlood = "one_account_flood"
	FreshKeyFlood   = "fresh_key_flood"
	Spam            = "spam"
)

// Fault is something that befalls operators. Each kind uses only the fields that faultKeys gives it.
// An operator that has a PowerLoss or a SlowDisk anywhere in the file loses unsynced writes in a Crash too.
// Liars send their own trades and cycles in format 1, which wins ties.
type Fault struct {
	Period
	Kind           string `json:"kind"`
	Operators      []int  `json:"operators"`
	CountsAsFaulty *bool  `json:"counts_as_faulty,omitempty"`
	BeyondF        bool   `json:"beyond_f,omitempty"`

	Door       *int    `json:"door,omitempty"` // nil: the whole operator
	Mode       string  `json:"mode,omitempty"`
	On         Millis  `json:"on_ms,omitempty"`  // frozen
	Off        Millis  `json:"off_ms,omitempty"` // running
	Others     []int   `json:"others,omitempty"` // empty: everyone else
	OneWay     bool    `json:"one_way,omitempty"`
	SnapshotAt Seconds `json:"snapshot_at_s,omitempty"`
	IOPS       float64 `json:"iops,omitempty"`
	MiBPerS    float64 `json:"mib_s,omitempty"`
	Offset     Millis  `json:"offset_ms,omitempty"`

	Window                 Millis        `json:"window_ms,omitempty"`
	React                  Range[Millis] `json:"react_ms,omitzero"` // from seeing a victim's call to sending the taker
	RacesPerS              float64       `json:"races_per_s,omitempty"`
	VictimMakers           []int         `json:"victim_makers,omitempty"`
	GrindTries             int           `json:"grind_tries,omitempty"`
	Shadow                 bool          `json:"shadow,omitempty"`       // a client beside each operator hands it the taker, React after the victim's call arrives there
	ChainsPerS             float64       `json:"chains_per_s,omitempty"` // planted chains of up to 20 links for each victim's site, whatever the rate scale
	Delay                  Millis        `json:"delay_ms,omitempty"`
	VictimAccountShare     float64       `json:"victim_account_share,omitempty"`
	FakeAck                bool          `json:"fake_ack,omitempty"` // takes requests for victims' receipts, and never answers
	What                   []string      `json:"what,omitempty"`
	Groups                 [][]int       `json:"groups,omitempty"`
	ServeOnly              []int         `json:"serve_only,omitempty"`
	DelayFractionOfTimeout float64       `json:"delay_fraction_of_timeout,omitempty"` // sends late, by this share of the leader's allowance, instead of never
	TxPerS                 float64       `json:"tx_per_s,omitempty"`
}

var faultKeys = map[string]string{
	Kill:            "mode door",
	Pause:           "on_ms off_ms door",
	Partition:       "others one_way door",
	WipeDisk:        "",
	OldDisk:         "snapshot_at_s",
	SlowDisk:        "iops mib_s",
	ClockSkew:       "offset_ms door",
	LieReverse:      "window_ms",
	LieScatter:      "window_ms",
	LieUnlink:       "what delay_ms",
	LieFrontrun:     "react_ms races_per_s victim_makers grind_tries shadow chains_per_s",
	LieDelayCancels: "delay_ms victim_makers",
	LieTwins:        "delay_ms races_per_s victim_makers",
	Censor:          "victim_makers victim_account_share fake_ack",
	Equivocate:      "what groups",
	Withhold:        "what serve_only delay_fraction_of_timeout",
	Flood:           "what tx_per_s",
	RotateKey:       "",
}

// UnmarshalJSON refuses keys that belong to no kind or to another kind.
func (f *Fault) UnmarshalJSON(data []byte) error {
	type plain Fault
	if err := decodeStrictly(data, (*plain)(f)); err != nil {
		return fmt.Errorf("faults: %w", err)
	}
	return checkKeys("faults", data, f.Kind, faultKeys, "operators counts_as_faulty beyond_f")
}

// Faulty tells whether the fault's operators count as faulty while it lasts. A fault of one door leaves its
// operator honest to the clients of the other doors.
func (f Fault) Faulty() bool {
	return f.Kind != RotateKey && f.Door == nil && (f.CountsAsFaulty == nil || *f.CountsAsFaulty)
}

// Lying tells whether the fault needs an operator that breaks the protocol.
func (f Fault) Lying() bool {
	return slices.Contains([]string{LieReverse, LieScatter, LieUnlink, LieFrontrun, LieDelayCancels, LieTwins, Censor, Equivocate, Withhold, Flood}, f.Kind)
}

// Hits tells whether the fault strikes the operator itself, and not just a door of it.
func (f Fault) Hits(operator int) bool {
	return f.Door == nil && slices.Contains(f.Operators, operator)
}

// HitsDoor tells whether the fault strikes one door of the operator.
func (f Fault) HitsDoor(operator, door int) bool {
	return f.Door != nil && *f.Door == door && slices.Contains(f.Operators, operator)
}

// Freezes yields the start and the end of each time for which a Pause holds its operators.
func (f Fault) Freezes() iter.Seq2[time.Duration, time.Duration] {
	on, off := f.On.Duration(), f.Off.Duration()
	if on == 0 {
		on = f.End() - f.Start()
	}
	return func(yield func(from, to time.Duration) bool) {
		for from := f.Start(); from < f.End() && yield(from, min(from+on, f.End())); {
			from += on + off
		}
	}
}

// FaultyAt tells whether a fault that counts as one is in force for the operator.
func (w *Workload) FaultyAt(operator int, t time.Duration) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Covers(t) && f.Faulty() && f.Hits(operator) })
}

// ClientFault is something that clients do. Each kind uses only the fields that clientFaultKeys gives it.
type ClientFault struct {
	Period
	Kind   string  `json:"kind"`
	TxPerS float64 `json:"tx_per_s,omitempty"`

	Share              float64        `json:"share,omitempty"`
	After              Millis         `json:"after_ms,omitempty"`
	MaxTries           int            `json:"max_tries,omitempty"`
	SameBytes          *bool          `json:"same_bytes,omitempty"`   // false: each try has new signatures
	Every              Seconds        `json:"every_s,omitempty"`      // how often each session is dropped, with the chance Share
	NewSessions        int            `json:"new_sessions,omitempty"` // they open evenly, and carry a tenth of the retail orders
	PerS               float64        `json:"per_s,omitempty"`
	SubmittedBetween   Range[Seconds] `json:"submitted_between_s,omitzero"`
	Role               string         `json:"role,omitempty"` // trader asks for receipts, and any other for the feed
	Count              int            `json:"count,omitempty"`
	ReadBytesPerS      float64        `json:"read_bytes_per_s,omitempty"`
	HonestTargets      int            `json:"honest_targets,omitempty"`
	Pick               string         `json:"pick,omitempty"` // random or farthest
	AlsoTo             []int          `json:"also_to,omitempty"`
	FirstTargets       int            `json:"first_targets,omitempty"` // how many random operators get it first
	LateTo             []int          `json:"late_to,omitempty"`
	RestAfter          Range[Millis]  `json:"rest_after_ms,omitzero"` // log-uniform
	CycleLen           int            `json:"cycle_len,omitempty"`
	Gap                Millis         `json:"gap_ms,omitempty"`       // between a set's members. Operator i gets member i mod CycleLen first
	Chained            bool           `json:"chained,omitempty"`      // the sets overlap in time
	PlantedFrom        []int          `json:"planted_from,omitempty"` // a client beside each plants the same, and nobody lies
	AlliedWith         []int          `json:"allied_with,omitempty"`  // liars that report the sets 1 s late. While they front-run, they also plant 200 × CycleLen a second
	Split              []int          `json:"split,omitempty"`        // the sizes of the groups that get each payload
	Accounts           int            `json:"accounts,omitempty"`
	Age                Range[Seconds] `json:"age_s,omitzero"`
	ResignFraction     float64        `json:"resign_fraction,omitempty"`
	ClaimMakerIdentity float64        `json:"claim_maker_identity,omitempty"` // the share that copy a maker's next call, 20 ms ahead of it
	Payload            uint16         `json:"payload,omitempty"`
	Apart              bool           `json:"apart,omitempty"` // each operator is sent other calls
	Forms              []string       `json:"forms,omitempty"` // truncated, wrong_network, expired, expiry_too_far, one_byte_over_limit, wrong_version, wrong_scheme or garbage
}

var clientFaultKeys = map[string]string{
	Retry:           "share after_ms max_tries same_bytes",
	Reconnect:       "share every_s",
	ConnectStorm:    "new_sessions",
	ReceiptLookup:   "per_s submitted_between_s",
	SlowReader:      "role count read_bytes_per_s",
	SubsetSend:      "tx_per_s honest_targets pick also_to",
	StaggeredSend:   "tx_per_s first_targets late_to rest_after_ms accounts",
	CraftedOrder:    "tx_per_s cycle_len gap_ms chained planted_from allied_with",
	NonceConflict:   "tx_per_s split",
	NonceGap:        "tx_per_s accounts",
	Replay:          "tx_per_s age_s resign_fraction",
	BadSignature:    "tx_per_s claim_maker_identity",
	Malformed:       "tx_per_s forms",
	OneAccountFlood: "tx_per_s payload",
	FreshKeyFlood:   "tx_per_s payload",
	Spam:            "tx_per_s payload count apart every_s",
}

// UnmarshalJSON refuses keys that belong to no kind or to another kind.
func (f *ClientFault) UnmarshalJSON(data []byte) error {
	type plain ClientFault
	if err := decodeStrictly(data, (*plain)(f)); err != nil {
		return fmt.Errorf("client_faults: %w", err)
	}
	return checkKeys("client_faults", data, f.Kind, clientFaultKeys, "")
}

func checkKeys(list string, data []byte, kind string, keysByKind map[string]string, common string) error {
	own, known := keysByKind[kind]
	if !known {
		return fmt.Errorf("%s: unknown kind %q (known: %s)", list, kind, strings.Join(slices.Sorted(maps.Keys(keysByKind)), ", "))
	}
	var present map[string]json.RawMessage
	if err := json.Unmarshal(data, &present); err != nil {
		return err
	}
	allowed := strings.Fields("kind at_s for_s " + common + " " + own)
	for _, key := range slices.Sorted(maps.Keys(present)) {
		if !slices.Contains(allowed, key) {
			return fmt.Errorf("%s: kind %s takes no key %q", list, kind, key)
		}
	}
	return nil
}
