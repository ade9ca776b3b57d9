package sim

import (
	"slices"
	"time"

	"tidewater/internal/replica"
)

// What work costs a real core, from profiles of an operator. Scenario.Slowness multiplies these.
// They count only what crosses an interface, so the work inside a package is not seen.
const (
	costOfFrame    = 5 * time.Microsecond   // reading a client's frame
	costOfMessage  = 5 * time.Microsecond   // decoding a peer's message
	costOfByte     = 4 * time.Nanosecond    // read or written: TLS, copying and hashing
	costOfDiscard  = 2 * time.Nanosecond    // a byte that comes on a closed stream: socket.BenchmarkDiscard
	costOfCheck    = 3500 * time.Nanosecond // a signature, and judging its transaction
	costOfRun      = 4 * time.Microsecond   // the voter's, for a frame that arrives or is wanted
	costOfListing  = 600 * time.Nanosecond  // the voter's, for each transaction in that
	costOfRelay    = time.Microsecond       // the voter's, for a transaction listed on a peer's word
	costOfPosition = 3 * time.Microsecond   // ordering, sealing and storing
)

// worker stands for one of a node's goroutines.
type worker int

const (
	reader worker = iota
	checker
	decoder
	voter
	firstStage
	workers = firstStage + replica.Stages
)

// weight is a worker's claim on the core. The reader has a thread of its own, and the rest share one.
func (w worker) weight() time.Duration {
	if w == reader {
		return time.Duration(workers - 1)
	}
	return 1
}

// processor is a process's one core. The worker that has had least of it goes next.
type processor struct {
	jobs    [workers][]job
	had     [workers]time.Duration
	least   time.Duration // what the last worker to go had had
	running bool
	owed    time.Duration // by the job that is running
	used    time.Duration
	looked  struct{ at, used time.Duration } // by share
	rivals  int                              // other programs, which each take as much of the core
	// dearChecks is how many times more a signature costs here, as on a processor without vector units.
	dearChecks int
	checked    uint64 // the replica's count, as of the last pass
}

func (c *processor) costOfChecks(count int) time.Duration {
	return costOfCheck * time.Duration(count*(1+c.dearChecks))
}

type job struct {
	cost func() time.Duration // asked as the job begins
	do   func()
}

// work has a worker do something, once the processor has spent cost on it.
func (p *process) work(w worker, cost time.Duration, do func()) {
	p.workAt(w, func() time.Duration { return cost }, do)
}

// workAt is work whose cost may change while it waits.
func (p *process) workAt(w worker, cost func() time.Duration, do func()) {
	if p.Slowness == 0 {
		do()
		return
	}
	c := &p.processor
	c.had[w] = max(c.had[w], c.least) // idle time is not saved up
	c.jobs[w] = append(c.jobs[w], job{cost, do})
	if !c.running {
		p.nextJob()
	}
}

// spend charges for work whose cost is known only afterwards. The next job waits for it.
func (p *process) spend(cost time.Duration) { p.processor.owed += cost }

// slice is the most that a job runs at one time, if the scenario is Sliced.
const slice = 200 * time.Microsecond

// putBack makes the rest of a job a worker's next.
func (c *processor) putBack(w worker, cost time.Duration, do func()) {
	c.had[w], c.jobs[w] = max(c.had[w], c.least), slices.Insert(c.jobs[w], 0, job{func() time.Duration { return cost }, do})
}

func (p *process) nextJob() {
	c, next := &p.processor, workers
	for w := range workers {
		if len(c.jobs[w]) > 0 && (next == workers || c.had[w] < c.had[next]) {
			next = w
		}
	}
	c.running = next != workers || c.owed > 0
	if !c.running {
		return
	}
	j, cost := job{do: func() {}}, time.Duration(0)
	if next != workers {
		j, c.jobs[next], c.least = c.jobs[next][0], c.jobs[next][1:], c.had[next]
		if cost = j.cost(); p.Sliced && cost > slice {
			c.putBack(next, cost-slice, j.do)
			j.do, cost = func() {}, slice
		}
	}
	took := (c.owed + cost) * time.Duration(p.Slowness*(1+c.rivals))
	c.owed = 0
	p.after(took, func() {
		c.used += took / time.Duration(1+c.rivals)
		if j.do(); p.Sliced && c.owed > slice && next != workers {
			// A block's positions are charged as it is stored, and the order must wait for that.
			c.putBack(min(next, firstStage+worker(replica.Order)), c.owed, func() {})
			c.owed = 0
		}
		if next != workers {
			c.had[next] += (cost + c.owed) / next.weight()
		}
		p.nextJob()
	})
}

// costOfFetched returns what the checks of peers' bodies have cost since the last pass, beyond the costOfRun of their wants.
func (p *process) costOfFetched(checked uint64) time.Duration {
	c := &p.processor
	count := int(checked - c.checked)
	c.checked = checked
	return costOfCheck * time.Duration(count*c.dearChecks)
}

// costOfPass returns what the voter spent on some arrivals, and on getting from one count to the other.
func (p *process) costOfPass(arrivals []replica.Arrival, before, after replica.Counts) time.Duration {
	relay := costOfRelay
	if p.dearWork {
		relay *= 4
	}
	cost := costOfRun*time.Duration(after.Wanted-before.Wanted) + relay*time.Duration(after.Relayed-before.Relayed) +
		p.costOfFetched(after.Checked)
	for i := range arrivals {
		cost += costOfRun + costOfListing*time.Duration(arrivals[i].Len())
	}
	return cost
}
