// Package traffic turns a workload into a schedule of transactions, each signed or ready for a Stream. It does no I/O and reads no clock.
//
// The schedule is a function of the workload alone. Every generator works out all of it, which is cheap, and keeps
// its own part, so the parts add up to the same traffic however a run is split.
package traffic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/lab/agenda"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// NoFault is Tx.Fault for the phases' own traffic and the probes.
const NoFault = -1

// Tx is one scheduled transaction. Sign fills in its Call, and unless it is Streamed its ID, Ref and Body.
type Tx struct {
	record.Tx
	Call protocol.UnsignedCall
	Body protocol.Unit
	// Trader says whose it is, if it is Streamed. Only one trader's calls may share a Stream, and so a bundle. It is never 0.
	Trader uint64
	// Client picks among the site's sessions. It is the same for all of a maker's transactions.
	// In a crowd it is the Member's number, and a frame is the transactions that have the same Client and Due.
	Client int
	// Fault is the index in client_faults of the entry that sends it, or NoFault.
	Fault int
	// Legs says who gets it when. If empty, every operator gets it at once.
	Legs []Leg

	content content
	variant variant
}

// Leg sends a transaction to some operators, some time after it is scheduled.
type Leg struct {
	After     time.Duration
	Operators []int
}

// content determines the signed bytes of a transaction, so that a replay or a forgery can make them again.
type content struct {
	account scene.Account
	nonce   uint64
	made    time.Duration // the expiry counts from here
	trade   scene.Trade
	size    uint16 // of the payload, or zero if that is drawn
	noise   uint64 // decides the payload's size and bytes
}

// Options are the choices that a workload leaves to the clients.
type Options struct {
	Part workload.Part
	// Lifetime is how long after its scheduled time a transaction expires, unless it is Streamed.
	Lifetime time.Duration
}

// Plan yields a part's schedule in order. Take belongs to one goroutine; Sign may be called from any.
type Plan struct {
	scene    *scene.Scene
	w        *workload.Workload
	options  Options
	sizes    picker
	sites    picker
	flows    []*flow
	planned  agenda.Agenda[*Tx]
	crowd    *crowd // nil without one
	history  history[content]
	signed   signedBundles
	forgers  []forger
	spare    []Tx
	lastPair uint64
	end      time.Duration

	// NotRun lists what the workload asks for and the plan leaves out. Notes says what it plays otherwise.
	NotRun, Notes []string
}

// flow calls emit at each of a series of times.
type flow struct {
	next time.Duration
	draw func() time.Duration // the time after the last, or record.Never
	emit func(at time.Duration)
}

// foresight is how far the flows run ahead of Take, so that a forgery can be scheduled before its original.
const foresight = 20 * time.Millisecond

// NewPlan prepares the schedule.
func NewPlan(s *scene.Scene, options Options) *Plan {
	w := s.Workload
	p := &Plan{scene: s, w: w, options: options, sites: newPicker(w.Sites.Weights(w.ClientSites)), end: w.Duration()}
	var weights []float64
	for _, size := range w.PayloadBytes {
		weights = append(weights, size[1])
	}
	p.sizes = newPicker(weights)
	for scheme, share := range w.SignatureMix {
		if scheme != "ed25519" && share > 0 {
			p.Notes = append(p.Notes, fmt.Sprintf("signature_mix: %s is not supported, so its accounts sign with ed25519", scheme))
		}
	}
	slices.Sort(p.Notes)
	p.seatCrowd()
	p.addOrders()
	p.addColdAccounts()
	p.addMakers()
	p.addProbes()
	for i := range w.ClientFaults {
		p.addFault(i)
	}
	return p
}

// Take appends the transactions that are due up to a time, in that order, and tells whether any are left.
func (p *Plan) Take(until time.Duration, txs []*Tx) (_ []*Tx, more bool) {
	// In order of time over all flows, so that the schedule does not depend on the steps in which it is taken.
	for len(p.flows) > 0 {
		first := p.flows[0]
		for _, f := range p.flows[1:] {
			if f.next < first.next {
				first = f
			}
		}
		if first.next >= p.end {
			p.flows = nil
		} else if first.next <= until+foresight {
			first.emit(first.next)
			first.next = first.draw()
			continue
		}
		break
	}
	for tx, ok := p.planned.Take(until); ok; tx, ok = p.planned.Take(until) {
		txs = append(txs, tx)
	}
	_, more = p.planned.Next()
	return txs, more || len(p.flows) > 0
}

func (p *Plan) addFlow(draw func() time.Duration, emit func(time.Duration)) {
	p.flows = append(p.flows, &flow{next: draw(), draw: draw, emit: emit})
}

// sender is where a transaction comes from. Its lot decides the generator and the session.
type sender struct {
	site, lot int
	maker     int
	fault     int
	relayed   bool
	member    int           // in a crowd
	held      time.Duration // by a crowd's maker, for its next frame
}

// anyone draws a client from client_sites.
func (p *Plan) anyone(random *rand.Rand, fault int) sender {
	return p.clientAt(p.sites.pick(random.Float64()), random, fault)
}

func (p *Plan) clientAt(site int, random *rand.Rand, fault int) sender {
	return sender{site: site, lot: int(random.Int32()), maker: -1, fault: fault}
}

// add schedules a transaction if it is this part's. Otherwise it returns a throwaway one, so that callers draw the
// same random numbers in every part.
func (p *Plan) add(at time.Duration, kind record.Kind, from sender, c content) *Tx {
	if kind.WellBehaved() && kind != record.ProbeSecond { // which is planned out of turn
		p.history.note(c.made, historyStep, func() content { return c })
	}
	if len(p.spare) == 0 {
		p.spare = make([]Tx, 64)
	}
	tx := &p.spare[0]
	if !p.options.Part.Owns(from.site, from.lot) {
		return tx
	}
	p.spare = p.spare[1:]
	*tx = Tx{
		Tx: record.Tx{
			Kind: kind, Signatures: 1, Relayed: from.relayed, Site: from.site, Account: uint64(c.account), Maker: from.maker,
			Scheduled: at, Due: at, Sent: record.Never, Answered: record.Never,
		},
		Client: from.lot / p.options.Part.Count, Fault: from.fault, content: c,
	}
	if tx.Streamed = p.w.Bundles() && (kind.WellBehaved() || kind == record.Flood || kind == record.NonceGap); tx.Streamed {
		tx.Trader, tx.Signatures = 1+uint64(p.traderOf(kind, from, c.account)), 0
	}
	if p.crowd != nil && from.fault == NoFault {
		tx.Client, tx.Due = from.member, at+from.held
		if from.relayed {
			tx.Client, tx.Due = p.crowd.relay(from.site), at+p.w.RoundTrip(from.site, from.site)/2
		}
	}
	p.planned.Add(tx.Due, tx)
	return tx
}

// traderOf names a trader by its first account. A maker, a flood and a crowd's retail client each have several.
func (p *Plan) traderOf(kind record.Kind, from sender, account scene.Account) scene.Account {
	switch {
	case from.maker >= 0:
		return p.scene.MakerAccount(from.maker, 0)
	case kind == record.Flood:
		return scene.FaultAccount(from.fault, 0)
	case p.crowd != nil && from.fault == NoFault:
		return account % scene.Account(len(p.crowd.sites))
	}
	return account
}

// fresh is the content of a client that keeps no counter, and uses the time as its nonce.
func fresh(account scene.Account, at time.Duration, trade scene.Trade, random *rand.Rand) content {
	return content{account: account, nonce: uint64(at), made: at, trade: trade, noise: random.Uint64()}
}

func (p *Plan) newPair() uint64 {
	p.lastPair++
	return p.lastPair
}
