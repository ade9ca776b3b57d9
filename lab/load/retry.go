package load

import (
	"time"

	"tidewater/lab/traffic"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// planRetries gives the impatient clients among a flight's a timer, which holds one chance until its last try.
// A bundle is as impatient as its first account.
func (d *dispatcher) planRetries(f *flight) {
	for i := range d.w.ClientFaults {
		fault := &d.w.ClientFaults[i]
		if fault.Kind != workload.Retry {
			continue
		}
		var members []int
		for member, tx := range f.txs {
			if tx.Streamed {
				tx = f.txs[0]
			}
			if tx.Kind.WellBehaved() && fault.Covers(tx.Scheduled) && impatience(tx.Account) < fault.Share {
				members = append(members, member)
				f.tries[member].chances++
			}
		}
		if len(members) > 0 {
			d.retryLater(f, fault, members, fault.MaxTries)
		}
	}
}

// impatience is an account's lot. It is squared first, since the plain lot already chooses a retail client's site.
func impatience(account uint64) float64 { return traffic.Lot(account * (account + 2)) }

func (d *dispatcher) retryLater(f *flight, fault *workload.ClientFault, members []int, tries int) {
	d.chores.Add(max(d.clock.Now(), f.due)+max(fault.After.Duration(), time.Millisecond), func() {
		var salt uint64
		if fault.SameBytes != nil && !*fault.SameBytes {
			salt = uint64(tries)
		}
		var waiting []int
		f.mu.Lock()
		for _, member := range members {
			if f.tries[member].chances > 0 {
				waiting = append(waiting, member)
				if tries > 1 {
					f.tries[member].chances++
				}
			}
		}
		f.resigned = f.resigned || salt != 0 && len(waiting) > 0
		f.mu.Unlock()
		switch {
		case len(waiting) == 0:
			return
		case f.txs[0].Streamed:
			d.retryCalls(f, salt)
		default:
			units := make([]protocol.Unit, len(waiting))
			for i, member := range waiting {
				units[i] = d.resign(f.txs[member].Body, f.txs[member:member+1], salt)
			}
			f.send(units, waiting, nil)
		}
		if tries > 1 {
			d.retryLater(f, fault, waiting, tries-1)
		}
	})
}

// retryCalls resends a flight's bundle. If the Stream shed the calls, it offers
// them again, behind any newer calls.
func (d *dispatcher) retryCalls(f *flight, salt uint64) {
	f.mu.Lock()
	bundle, offered := f.bundle, f.offered
	if f.offered = bundle == nil; offered {
		// They may be signed only once. The attempt under way still holds a chance.
		for i := range f.tries {
			f.tries[i].chances--
		}
	}
	f.mu.Unlock()
	switch {
	case bundle != nil:
		f.send([]protocol.Unit{d.resign(protocol.Unit(bundle), f.txs, salt)}, nil, nil)
	case !offered:
		f.handOver, f.due = d.newHandOver(f.session.number, f.txs, 0), d.routed
		f.offer()
	}
}

// resign gives the unit of some transactions other signatures, unless salt is zero.
func (d *dispatcher) resign(unit protocol.Unit, txs []*traffic.Tx, salt uint64) protocol.Unit {
	if salt == 0 {
		return unit
	}
	return d.plan.Resign(unit, traffic.Accounts(txs), salt)
}
