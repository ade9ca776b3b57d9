package lanesim

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"tidewater/internal/core/order"
	"tidewater/internal/core/settle"
	"tidewater/protocol"
)

// Tick is the time between two blocks.
const Tick = 10 * protocol.Millisecond

// Params are the default hold and deadline, for Lanes lanes.
func Params() order.Params {
	return order.Params{Lanes: Lanes, Hold: 200 * protocol.Millisecond, Deadline: 300 * protocol.Millisecond}
}

// Outcome is what an Order made of some traffic.
type Outcome struct {
	Positions    []int            // by transaction
	Times        []protocol.Stamp // by position, as an entry gives it
	Waits        []protocol.Stamp // from the send to the cut that ordered it, sorted
	Alone        int              // transactions that are a batch by themselves
	LargestBatch int
	HighestFloor protocol.Stamp
	Advance      time.Duration // wall time in Advance
	SlowestBlock time.Duration
}

// Lags says how far behind the clock the leader's cut of each lane is, in milliseconds.
func (t *Traffic) Lags() (lags [Lanes]float64) {
	var honest []float64
	for lane := range lags {
		if lags[lane] = roundTrip[LeaderSite][siteOf[lane]]/2 + t.Stall; slices.Contains(t.Withheld(), lane) {
			lags[lane] += t.Withhold
		}
		if !t.Faulty[lane] {
			honest = append(honest, lags[lane])
		}
	}
	slices.Sort(honest)
	for lane, faulty := range t.Faulty {
		if faulty && t.Linger {
			lags[lane] = max(lags[lane], honest[Lanes-Lanes/4-1])
		}
	}
	return lags
}

// central has the lanes, nearest to the leader first.
var central = slices.SortedStableFunc(maps.Keys(maps.Collect(slices.All(siteOf[:]))), func(a, b int) int {
	return cmp.Or(cmp.Compare(Delay(LeaderSite, a), Delay(LeaderSite, b)), cmp.Compare(a, b))
})

// Withheld lists the honest lanes that the leader keeps behind.
func (t *Traffic) Withheld() (lanes []int) {
	for i := range Lanes {
		lane := i * 4 % Lanes
		if t.Central {
			lane = central[i]
		}
		if !t.Faulty[lane] && len(lanes) < Lanes/4 {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

// Run plays the traffic into a new Order, a block every Tick, until all of it is out.
// It returns a function that works out the Outcome, so that the caller can time the two apart.
func (t *Traffic) Run(o *order.Order) func() Outcome {
	const unseen, done = 0, -1
	slots := make([]order.Slot, len(t.Sent)) // by transaction, plus one
	outputs := make([]order.Output, 0, len(t.Sent))
	var blockEnds []int
	result := Outcome{Times: make([]protocol.Stamp, 0, len(t.Sent))}
	var settled protocol.Stamp
	sightings, lost := make([]settle.Sightings, Lanes), make([]protocol.Stamp, Lanes)
	var watermarks []protocol.Stamp // by block
	lanes, lags := t.lanes, t.Lags()
	frontiers := make([]protocol.Stamp, Lanes)
	for now := Epoch; len(outputs) < len(t.Sent); now += Tick {
		for lane, listings := range lanes {
			if t.Faulty[lane] && t.Liars == 0 {
				continue
			}
			frontiers[lane] = now - (stampOf(lags[lane]) - Epoch)
			for ; len(listings) > 0 && listings[0].at <= frontiers[lane]; listings = listings[1:] {
				tx := listings[0].tx
				if slots[tx] == unseen {
					var ref protocol.Ref
					binary.BigEndian.PutUint32(ref[:], uint32(tx))
					slots[tx] = o.Add(ref) + 1
				}
				if slots[tx] != done {
					o.Report(lane, slots[tx]-1, listings[0].at)
				}
			}
			lanes[lane] = listings
		}
		before, began := len(outputs), time.Now()
		outputs = o.Advance(frontiers, outputs)
		took := time.Since(began)
		result.Advance, result.SlowestBlock = result.Advance+took, max(result.SlowestBlock, took)
		result.HighestFloor = max(result.HighestFloor, o.Floor())
		for i := before; i < len(outputs); i++ {
			ref := o.Ref(outputs[i].Slot)
			tx := binary.BigEndian.Uint32(ref[:])
			slots[tx], outputs[i].Slot = done, order.Slot(tx) // from here on it names the transaction
			result.Times = append(result.Times, protocol.EntryTime(o.Watermark(), settled))
		}
		watermarks = append(watermarks, o.Watermark())
		for lane, frontier := range frontiers {
			// No operator can know that a block is final before the proposal reaches it, so this favours a liar.
			if since := frontier - Delay(LeaderSite, lane) - Epoch; since >= 0 {
				sightings[lane].Add(frontier, watermarks[since/Tick])
			}
		}
		limit := order.Missing
		if !t.Unheld {
			limit = settle.Limit(sightings, o.Cleared(lost))
		}
		settled = max(settled, min(o.Settled(), limit).WholeMilliseconds())
		blockEnds = append(blockEnds, len(outputs))
	}
	return func() Outcome { return t.judge(result, outputs, blockEnds) }
}

func (t *Traffic) judge(result Outcome, outputs []order.Output, blockEnds []int) Outcome {
	result.Positions = make([]int, len(outputs))
	block, size := 0, 0
	for position, output := range outputs {
		for position >= blockEnds[block] {
			block++
		}
		result.Positions[output.Slot] = position
		result.Waits = append(result.Waits, Epoch+protocol.Stamp(block)*Tick-t.Sent[output.Slot])
		size++
		result.LargestBatch = max(result.LargestBatch, size)
		if output.Closes {
			if size == 1 {
				result.Alone++
			}
			size = 0
		}
	}
	slices.Sort(result.Waits)
	return result
}

// Score counts races by the victim's lead.
type Score map[time.Duration]struct{ Races, Stolen int }

// Add counts the races of some traffic under one rule's positions.
func (s Score) Add(t *Traffic, positions []int) {
	for _, race := range t.Races {
		count := s[race.Lead]
		if count.Races++; positions[race.Thief] < positions[race.Victim] {
			count.Stolen++
		}
		s[race.Lead] = count
	}
}

// Percent is the share of the races at one lead that the thief won.
func (s Score) Percent(lead time.Duration) float64 {
	return 100 * float64(s[lead].Stolen) / float64(max(1, s[lead].Races))
}
