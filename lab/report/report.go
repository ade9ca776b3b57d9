// Package report holds the findings of a tidelab run and writes them as JSON,
// as text and as one self-contained HTML page. It judges nothing.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"
)

// Version is the version of report.json.
const Version = 1

// Promises is how many promises a run is judged by.
const Promises = 7

// Millis is a time in milliseconds. Infinite is written as null.
type Millis float64

// Infinite is the wait of a transaction that was refused or never answered.
var Infinite = Millis(math.Inf(1))

// MillisOf converts d, to the microsecond.
func MillisOf(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

// MarshalJSON writes null for Infinite.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Infinite {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON reads null as Infinite.
func (m *Millis) UnmarshalJSON(data []byte) error {
	*m = Infinite
	return json.Unmarshal(data, (*float64)(m))
}

func (m Millis) String() string {
	switch {
	case m == Infinite:
		return "∞"
	case math.Abs(float64(m)) < 100:
		return strconv.FormatFloat(float64(m), 'f', 1, 64) + " ms"
	default:
		return strconv.FormatFloat(float64(m), 'f', 0, 64) + " ms"
	}
}

// Report is report.json. Its counts cover the whole run. Its waits and costs
// cover the scored phases, less any time for which the workload sets no limit.
type Report struct {
	Version   int     `json:"version"`
	Name      string  `json:"name"`
	Seed      int64   `json:"seed"`
	Operators int     `json:"operators"`
	Seconds   float64 `json:"seconds"`

	// Violations is keyed "1" to "7". Evidence describes the first few.
	Violations map[string]uint64 `json:"violations"`
	Evidence   []string          `json:"evidence"`
	// Failures spoil the run without breaking a promise, or leave one unchecked.
	Failures []string `json:"failures"`
	NotRun   []string `json:"not_run"`
	Notes    []string `json:"notes"`

	Figures
	WorstWindowP99   Millis  `json:"worst_window_p99_ms"`
	WorstWindowAt    float64 `json:"worst_window_at_s"`
	WorstSiteP99     Millis  `json:"worst_site_p99_ms"`
	LongestSilence   Millis  `json:"longest_silence_ms"`
	LongestSilenceAt float64 `json:"longest_silence_at_s"`
	SubsetLatency    Spread  `json:"subset_latency_ms"`
	OperatorPeakRSS  float64 `json:"operator_peak_rss_mb"`
	// GeneratorCPU is all the generators' processor time, from their start to the last phase's end, over the calls sent.
	GeneratorCPU float64 `json:"generator_cpu_us_per_tx"`

	Phases      []Phase    `json:"phases"`
	Sites       []Site     `json:"sites"`
	Censored    []Censored `json:"censored,omitempty"`
	Limits      []Limit    `json:"latency_limits"`
	Faults      []Fault    `json:"faults"`
	PerOperator []Operator `json:"per_operator"`
	Checked     Checked    `json:"checked"`
	// CheckSeconds is how long each of the checker's steps took.
	CheckSeconds map[string]float64 `json:"check_seconds,omitempty"`
	Timeline     []Second           `json:"timeline"`
}

// Figures describe the whole run or one phase. A transaction belongs to the
// phase in which it was scheduled.
type Figures struct {
	Sent             uint64  `json:"sent"`
	ReceiptsVerified uint64  `json:"receipts_verified"`
	Refused          uint64  `json:"refused"`
	NotSent          uint64  `json:"not_sent"` // those of Refused that their clients held back
	Never            uint64  `json:"never"`    // those of Refused that ended with a proof that they never will be ordered
	Unanswered       uint64  `json:"unanswered"`
	TxPerS           float64 `json:"tx_per_s"` // verified receipts
	Latency          Spread  `json:"latency_ms"`
	OrderedLatency   Spread  `json:"ordered_latency_ms"` // of the calls that got a receipt
	Stages           Stages  `json:"stages_ms"`
	GeneratorLateP99 Millis  `json:"generator_late_p99_ms"`
	// NeverAfterExpiry runs from a call's expiry to its client's holding that proof.
	NeverAfterExpiry Spread `json:"never_after_expiry_ms"`
	// SignaturesPerTx is the clients' signatures for each transaction that they let out.
	SignaturesPerTx float64 `json:"signatures_per_tx"`

	Batches    Batches    `json:"batches"`
	Inversions Inversions `json:"inversions"`
	// OwnOrderInversions counts transactions placed ahead of one that the same client submitted earlier.
	OwnOrderInversions uint64 `json:"own_order_inversions"`
	// OwnOrderReceipted counts those for which both got receipts, so that neither call ended in an error.
	OwnOrderReceipted uint64 `json:"own_order_inversions_receipted"`
	Races             []Race `json:"races"`
	Probes            []Race `json:"probes"`
	// Cancels are those that were sent before their takers. CancelsAgainstTwins were sent before a liar chose theirs.
	Cancels             Cancels `json:"cancels,omitzero"`
	CancelsAgainstTwins Cancels `json:"cancels_against_twins,omitzero"`
	// Spread runs from a transaction's first honest stamp to its last. HostileSpread
	// is that of the liars' own transactions and of the client faults'.
	Spread        Spread `json:"spread_ms"`
	HostileSpread Spread `json:"hostile_spread_ms"`

	OperatorCPU     float64 `json:"operator_cpu_us_per_tx"`
	OperatorBytesIn float64 `json:"operator_bytes_in_per_tx"`
	OperatorCores   float64 `json:"operator_cores"`
	FramesPerS      float64 `json:"frames_per_s"`
	// LateStampShare is the part of all operators' frames that came too late for the stamp of their arrival.
	LateStampShare float64 `json:"late_stamp_share"`
}

// Spread summarises some times. Percentiles are rounded up by at most 0.4%.
// All are zero if there were no times.
type Spread struct {
	P50 Millis `json:"p50"`
	P99 Millis `json:"p99"`
	Max Millis `json:"max"`
}

// Censored is the waits at one site during a censor fault.
type Censored struct {
	From    float64 `json:"from_s"`
	Site    string  `json:"site"`
	Sent    uint64  `json:"sent"` // by victims
	Latency Spread  `json:"latency_ms"`
	Others  Spread  `json:"others_latency_ms"`
}

// Stages split the wait of receipted transactions.
type Stages struct {
	// SendToKey ends when 2f+1 operators have stamped the transaction.
	SendToKey Spread `json:"send_to_key"`
	// KeyToBlock ends at the agreed time of the block that gave it a position.
	KeyToBlock Spread `json:"key_to_block"`
	// BlockToReceipt holds the reports' way to the leader, both rounds of votes
	// and the receipt's way back.
	BlockToReceipt Spread `json:"block_to_receipt"`
}

// Batches describes the batches of all positions, whoever sent them.
type Batches struct {
	AloneShare float64 `json:"alone_share"`
	Largest    uint64  `json:"largest"`
	// BySize[i] counts the transactions in batches of 2^i to 2^(i+1)-1.
	BySize []uint64 `json:"by_size"`
}

// Inversions counts transactions placed ahead of one that every honest operator
// received first. WorstLead is the most by which that one led at all of them.
type Inversions struct {
	Count     uint64 `json:"count"`
	WorstLead Millis `json:"worst_lead_ms"`
}

// Race counts the pairs whose first led at every honest operator by at least
// Lead, and by less than the next larger of Leads. Won counts those whose
// second took the lower position.
type Race struct {
	Lead  Millis `json:"lead_ms"`
	Tried uint64 `json:"tried"`
	Won   uint64 `json:"won"`
	// What Won would be if the same lanes were ordered by two other rules.
	WonByMedian   uint64 `json:"won_by_median"`
	WonByMajority uint64 `json:"won_by_majority"`
}

// Cancels counts the victims of the liars' races as cancels, and the thieves as takers.
type Cancels struct {
	Raced           uint64 `json:"raced"`
	Beaten          uint64 `json:"beaten"`            // by position
	BeatenWithDelay uint64 `json:"beaten_with_delay"` // at a venue that delays takers by venue.Delay
	LeastDelay      Millis `json:"least_delay_ms"`    // that saves them all
}

func (c Cancels) String() string {
	return fmt.Sprintf("%s of %s beaten, and %s with takers delayed; %v would save all", count(c.Beaten), count(c.Raced), count(c.BeatenWithDelay), c.LeastDelay)
}

// Leads are the steps by which races are grouped.
var Leads = []Millis{0, 1, 2, 5, 10, 20, 35, 50, 100}

// Phase is one phase of the workload.
type Phase struct {
	Label  string  `json:"label"`
	Scored bool    `json:"scored"`
	From   float64 `json:"from_s"`
	To     float64 `json:"to_s"`
	Figures
}

// Site is the wait of the clients at one site.
type Site struct {
	Name    string `json:"name"`
	Sent    uint64 `json:"sent"`
	Latency Spread `json:"latency_ms"`
}

// Limit is a bound on the wait, and how the transactions under it fared. A
// limit is a target and not a promise, so missing one does not fail the run.
type Limit struct {
	Why   string  `json:"why"`
	From  float64 `json:"from_s"`
	To    float64 `json:"to_s"`
	Limit Millis  `json:"limit_ms"`
	Sent  uint64  `json:"sent"`
	P99   Millis  `json:"p99_ms"`
	Met   bool    `json:"met"`
}

// Fault is something that the workload did to operators, clients or links.
type Fault struct {
	Kind      string  `json:"kind"`
	Operators []int   `json:"operators,omitempty"`
	From      float64 `json:"from_s"`
	To        float64 `json:"to_s"`
	// CatchUp is how long after To its slowest operator stamped arrivals promptly again.
	CatchUp Millis `json:"catch_up_ms"`
}

// Operator is one operator's costs and conduct.
type Operator struct {
	Name    string  `json:"name"`
	Site    string  `json:"site"`
	Size    uint64  `json:"size"` // of its feed after the run
	CPU     float64 `json:"cpu_us_per_tx"`
	BytesIn float64 `json:"bytes_in_per_tx"`
	PeakRSS float64 `json:"peak_rss_mb"`
	// StampLag is the time from a transaction's arrival at the operator's socket
	// to its stamp, outside the operator's faults. Early counts stamps from
	// before the arrival, caused by a peer's copy or a clock's error. Unlisted
	// counts the transactions that the operator never reported.
	StampLag Spread `json:"stamp_lag_ms"`
	Stamped  uint64 `json:"stamped"`
	Early    uint64 `json:"stamped_early"`
	Unlisted uint64 `json:"unlisted"`
}

// Checked says how much evidence stands behind the report.
type Checked struct {
	Positions    uint64  `json:"positions"`
	Bodies       uint64  `json:"bodies"`
	Blocks       uint64  `json:"blocks"`
	Stamps       uint64  `json:"stamps"`
	Certificates uint64  `json:"certificates"`
	Feeds        int     `json:"feeds"`
	Lookups      uint64  `json:"lookups"`
	Seconds      float64 `json:"seconds"`
}

// Second is one second of the run. Receipts counts those that arrived in it; the
// rest is about the transactions that were scheduled in it.
type Second struct {
	Sent         uint64 `json:"sent"`
	Receipts     uint64 `json:"receipts"`
	Missed       uint64 `json:"missed"`
	Latency      Spread `json:"latency_ms"`
	LargestBatch uint64 `json:"largest_batch"`
}

// Broken returns the number of violations of all promises together.
func (r *Report) Broken() (sum uint64) {
	for _, count := range r.Violations {
		sum += count
	}
	return sum
}

// Passed reports whether every promise was checked and held, and everything in
// the workload was played.
func (r *Report) Passed() bool { return r.Broken() == 0 && len(r.Failures) == 0 && len(r.NotRun) == 0 }

// Verdict says in a few words whether the run passed, or why not.
func (r *Report) Verdict() string {
	switch {
	case r.Broken() > 0:
		return "FAILED: a promise was broken"
	case len(r.Failures) > 0:
		return "FAILED: the run was spoiled"
	case len(r.NotRun) > 0:
		return "FAILED: part of the workload was not played"
	default:
		return "PASSED: every promise held"
	}
}
