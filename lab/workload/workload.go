// Package workload reads the JSON files that describe a tidelab run: traffic, a map of the world and faults.
//
// Parse refuses unknown keys and impossible values by name, and fills in every default, so that the rest of
// the lab never meets a missing field. A Workload is read-only after Parse or Scale.
package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater/internal/config"
	"tidewater/protocol"
)

// Seconds is a time since the start of the first phase, or a length of time. Scale stretches it.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Millis is a length of time in milliseconds. Scale leaves it alone.
type Millis float64

// Duration converts m.
func (m Millis) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// Workload is one file.
type Workload struct {
	Name              string             `json:"name"`
	Seed              int64              `json:"seed"`
	Operators         int                `json:"operators"`
	Format            int                `json:"format,omitempty"` // of transactions
	Accounts          int                `json:"accounts"`
	ZipfS             float64            `json:"zipf_s,omitempty"`
	Makers            Makers             `json:"makers,omitzero"`
	PayloadBytes      [][2]float64       `json:"payload_bytes"` // size, weight
	Phases            []Phase            `json:"phases"`
	Sites             Sites              `json:"sites,omitempty"`
	RTT               map[string]Millis  `json:"rtt_ms,omitempty"`
	Jitter            Millis             `json:"jitter_ms,omitempty"`
	LossPercent       float64            `json:"loss_percent,omitempty"`
	Detour            Millis             `json:"detour_ms,omitempty"` // the most by which a client's round trip to an operator exceeds the map's
	ClientSites       map[string]float64 `json:"client_sites,omitempty"`
	Pulses            Pulses             `json:"pulses,omitzero"`
	SignatureMix      map[string]float64 `json:"signature_mix,omitempty"` // any scheme but ed25519 is replaced by it
	Submit            Submit             `json:"submit,omitzero"`
	FeedReaders       int                `json:"feed_readers,omitempty"`
	Probes            Probes             `json:"probes,omitzero"`
	Crowd             *Crowd             `json:"crowd,omitempty"`
	Passes            *Passes            `json:"passes,omitempty"`
	Doors             int                `json:"doors,omitempty"` // processes for each operator
	Machines          []Machine          `json:"machines,omitempty"`
	Faults            []Fault            `json:"faults,omitempty"`
	ClientFaults      []ClientFault      `json:"client_faults,omitempty"`
	NetworkEvents     []NetworkEvent     `json:"network_events,omitempty"`
	LatencyExceptions []LatencyException `json:"latency_exceptions,omitempty"`

	// LiarsLead puts the operators that ever lie first in the succession. It comes from a flag, not from the file.
	LiarsLead bool `json:"-"`
	// Leader, unless nil, is put first in the succession. It too comes from a flag.
	Leader *int `json:"-"`
	// NetworkTick, unless zero, replaces the default tick in the genesis. It too comes from a flag.
	NetworkTick time.Duration `json:"-"`
}

// Makers are the market makers, who quote, cancel and replace.
type Makers struct {
	Count          int                `json:"count"`
	Share          float64            `json:"share"`
	ReplaceAfter   Range[Millis]      `json:"replace_after_ms"` // log-uniform
	AccountsEach   int                `json:"accounts_each"`
	ZipfS          float64            `json:"zipf_s"`
	CancelFraction float64            `json:"cancel_fraction"` // of the quotes, which are cancelled and replaced
	Sites          map[string]float64 `json:"sites,omitempty"`
}

// Crowd gives every maker and every retail client connections and frames of its own.
type Crowd struct {
	RetailClients int    `json:"retail_clients"`
	MakerGather   Millis `json:"maker_gather_ms"`
	TLS           bool   `json:"tls"`
}

// Passes gives the network an issuer, and every account a pass but for those of spam and of liars.
type Passes struct {
	// FreeCalls is the free part, with the usual bytes for each call. Scale leaves it alone.
	FreeCalls uint32 `json:"free_calls"`
}

// UsesTLS tells whether clients reach the operators over TLS.
func (w *Workload) UsesTLS() bool { return w.Crowd != nil && w.Crowd.TLS }

// Phase is a stretch of the run at one rate.
type Phase struct {
	Seconds      Seconds  `json:"seconds"`
	TxPerS       float64  `json:"tx_per_s"`
	Label        string   `json:"label,omitempty"`
	Scored       *bool    `json:"scored,omitempty"`
	MakerShare   *float64 `json:"maker_share,omitempty"`
	CancelOnly   bool     `json:"cancel_only,omitempty"`
	ColdAccounts int      `json:"cold_accounts,omitempty"` // accounts that were silent so far, and each send once
}

// IsScored tells whether the phase counts towards the run's latency figures.
func (p Phase) IsScored() bool { return p.Scored == nil || *p.Scored }

// Pulses put Share of the flow in the first Width of each Period.
type Pulses struct {
	Period Millis  `json:"period_ms"`
	Width  Millis  `json:"width_ms"`
	Share  float64 `json:"share"`
}

// Submit splits the flow between clients that reach every operator and clients that use a relay.
type Submit struct {
	All        float64 `json:"all"`
	OneGateway float64 `json:"one_gateway"`
}

// Probes are pairs of a cancel and a later taking order.
type Probes struct {
	PairsPerS   float64  `json:"pairs_per_s"`
	Lead        []Millis `json:"lead_ms"`
	FirstSites  []string `json:"first_sites"`
	SecondSites []string `json:"second_sites"`
}

// SameSite in Probes.SecondSites stands for the site of the pair's first transaction.
const SameSite = "same"

// MinProbeRate is the phase rate, in transactions a second, below which probes are off.
const MinProbeRate = 1000

// NetworkEvent worsens every link between Sites and other sites.
type NetworkEvent struct {
	Period
	Sites       []string `json:"sites"`
	AddRTT      Millis   `json:"add_rtt_ms,omitempty"`
	LossPercent float64  `json:"loss_percent,omitempty"`
}

// LatencyException sets another latency limit for the transactions scheduled in [From, To).
type LatencyException struct {
	From Seconds `json:"from_s"`
	To   Seconds `json:"to_s"`
	P99  *Millis `json:"p99_ms"` // nil: no limit
	Why  string  `json:"why,omitempty"`
}

// Period is when a fault or an event is in force.
type Period struct {
	At  Seconds `json:"at_s"`
	For Seconds `json:"for_s"`
}

// Start is the time since the start of the run at which the period begins.
func (p Period) Start() time.Duration { return p.At.Duration() }

// End is the first time after the period.
func (p Period) End() time.Duration { return (p.At + p.For).Duration() }

// Covers tells whether t lies in the period.
func (p Period) Covers(t time.Duration) bool { return t >= p.Start() && t < p.End() }

// Range is a lowest and a highest value. In a file, a single number stands for both.
type Range[T ~float64] [2]T

// UnmarshalJSON reads a number or a list of two.
func (r *Range[T]) UnmarshalJSON(data []byte) error {
	var one T
	if json.Unmarshal(data, &one) == nil {
		data = fmt.Appendf(nil, "[%s,%[1]s]", data)
	}
	var two []T
	if json.Unmarshal(data, &two) != nil || len(two) != 2 || two[0] < 0 || two[0] > two[1] {
		return fmt.Errorf("%s is not a range: want [low, high] with 0 <= low <= high", data)
	}
	*r = Range[T](two)
	return nil
}

// Load reads and parses a file.
func Load(path string) (*Workload, error) {
	data, err := config.ReadText(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, config.ExplainJSON(data, err))
	}
	return w, nil
}

// Parse decodes and validates a workload, and fills in its defaults.
func Parse(data []byte) (*Workload, error) {
	w := new(Workload)
	if err := decodeStrictly(data, w); err != nil {
		return nil, err
	}
	var keys map[string]json.RawMessage
	if err := json.Unmarshal(data, &keys); err != nil {
		return nil, err
	}
	for _, key := range []string{"name", "seed", "operators", "accounts", "payload_bytes", "phases"} {
		if keys[key] == nil {
			return nil, fmt.Errorf("%s is required", key)
		}
	}
	w.fillDefaults()
	if err := w.validate(); err != nil {
		return nil, err
	}
	return w, nil
}

func decodeStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the JSON object")
	}
	return nil
}

// defaultFormat is that of a file which names none.
const defaultFormat = protocol.BundleFormat

// Bundles tells whether clients send bundles on a Stream, and not transactions that are each signed alone.
func (w *Workload) Bundles() bool { return w.Format == protocol.BundleFormat }

func (w *Workload) fillDefaults() {
	w.Format = cmp.Or(w.Format, defaultFormat)
	if len(w.Sites) == 0 {
		w.Sites = Sites{{Name: "local", Operators: w.Operators}}
	}
	if len(w.ClientSites) == 0 {
		w.ClientSites = map[string]float64{}
		for _, site := range w.Sites {
			w.ClientSites[site.Name] = float64(site.Operators) / float64(max(w.Operators, 1))
		}
	}
	if w.Makers.Count > 0 {
		w.Makers.AccountsEach = max(w.Makers.AccountsEach, 1)
		if len(w.Makers.Sites) == 0 {
			w.Makers.Sites = w.ClientSites
		}
	}
	if w.Submit == (Submit{}) {
		w.Submit.All = 1
	}
	if w.Probes.PairsPerS > 0 {
		if len(w.Probes.FirstSites) == 0 {
			w.Probes.FirstSites = w.Sites.Names()
		}
		if len(w.Probes.SecondSites) == 0 {
			w.Probes.SecondSites = []string{SameSite}
		}
	}
	for i := range w.Machines {
		m := &w.Machines[i]
		m.Speed, m.For = cmp.Or(m.Speed, 1), cmp.Or(m.For, Seconds(w.Duration().Seconds()))
	}
	for i := range w.Phases {
		if w.Phases[i].Label == "" {
			w.Phases[i].Label = fmt.Sprintf("phase_%d", i)
		}
	}
}

// F is the number of faulty operators that the network tolerates.
func (w *Workload) F() int { return (w.Operators - 1) / 4 }

// PhaseStart is when phase i begins; len(Phases) gives the end of the last.
func (w *Workload) PhaseStart(i int) time.Duration {
	var sum Seconds
	for _, phase := range w.Phases[:i] {
		sum += phase.Seconds
	}
	return sum.Duration()
}

// Duration is the length of all phases together.
func (w *Workload) Duration() time.Duration { return w.PhaseStart(len(w.Phases)) }

// PhaseAt is the index of the phase that holds t. Times outside the run go to the nearest phase.
func (w *Workload) PhaseAt(t time.Duration) int {
	var sum Seconds
	for i := range w.Phases {
		if sum += w.Phases[i].Seconds; t < sum.Duration() {
			return i
		}
	}
	return len(w.Phases) - 1
}

// PeakRate is the rate of the busiest phase.
func (w *Workload) PeakRate() (rate float64) {
	for _, phase := range w.Phases {
		rate = max(rate, phase.TxPerS)
	}
	return rate
}

// MakerShare is the makers' share of the flow in phase i.
func (w *Workload) MakerShare(i int) float64 {
	if share := w.Phases[i].MakerShare; share != nil {
		return *share
	}
	return w.Makers.Share
}
