// Package sigcheck settles whether transactions are validly signed, with each
// operator checking only a share of them.
//
// Validity is a fact about a reference, so one's own check settles it, and so do
// f+1 matching words from other operators, one of whom is honest. Each reference
// falls in a class. For every segment of its own lane an operator checks the
// classes assigned to it and sends a vouch: "in that segment I checked these
// classes, and these entries were bad". Vouches are unsigned, and must arrive
// over a link that authenticates the sender.
//
// Verdicts never depend on vouches arriving or on operators agreeing about the
// assignment: Settle checks whatever is left. Those only decide the cost.
package sigcheck

import (
	"errors"
	"sync"
	"sync/atomic"

	"tidewater/internal/lane"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

const (
	// maxEvents bounds the work that waits for the tallying goroutine, and
	// maxChunks the batches that wait for a worker. Work past either is shed,
	// and left to Settle.
	maxEvents = 4096
	maxChunks = 1024
	// chunkSize is the largest batch. Larger ones are hardly cheaper per signature.
	chunkSize = 1536
	// These are the smallest batches worth another worker when time is short. A
	// share is checked ahead of need and can favour CPU; a block waits for its leftovers.
	leastShare, leastLeftover = 192, 32
	// sampleSize is how many of a block's transactions measure the peers.
	sampleSize = 128
)

// Config is what a Checker is built from.
type Config struct {
	Genesis *protocol.Genesis
	Self    int
	// Workers is the number of checking goroutines. With zero the Checker starts
	// no goroutine, does all work inside the calls and is deterministic; it then
	// belongs to one goroutine.
	Workers int
	// Send broadcasts a vouch to the other operators. It may lose it, must not
	// block, and is called from any goroutine.
	Send func(vouch []byte)
	// Bad, if set, is called once for each transaction that proves invalid. It
	// must not block, and is called from any goroutine.
	Bad func(*pool.Tx)
}

// Stats counts a Checker's work since it started.
type Stats struct {
	// Checked signatures were checked here ahead of need, Leftover ones in Settle.
	Checked, Leftover uint64
	// Vouched verdicts were settled by other operators' words.
	Vouched uint64
	// Invalid counts bad transactions, however they were settled.
	Invalid uint64
	// Shed counts the segments and samples dropped because a queue was full.
	Shed uint64
	// Share is the fraction of classes now assigned to this operator.
	Share float64
	// Distrusted is the number of peers whose words it now plans without.
	Distrusted int
}

// Checker settles verdicts. With workers its methods are safe from any goroutine,
// and only Settle waits.
type Checker struct {
	config   Config
	inboxes  []inbox
	settler  *verifier // owned by whoever holds settling
	settling sync.Mutex

	// These belong to the tallying goroutine.
	plan   *plan
	spots  []spot
	ripe   []finding
	warmed uint64 // only so that loads which warm the cache are not optimised away

	events chan func()
	// Workers prefer urgent work, for which peers wait, to helping Settle. So an
	// overloaded network shares more, and never sinks into checking everything.
	urgent, spare chan func(*verifier)
	stop          chan struct{}
	close         func()
	running       sync.WaitGroup

	checked, leftover, vouched, invalid, shed atomic.Uint64
	classes, distrusted                       atomic.Int32
}

// New starts a Checker. The caller must Close it.
func New(config Config) *Checker {
	c := &Checker{
		config:  config,
		inboxes: make([]inbox, config.Genesis.N()),
		plan:    newPlan(config.Genesis, config.Self),
		stop:    make(chan struct{}),
	}
	c.settler = c.newVerifier()
	c.close = sync.OnceFunc(func() { close(c.stop) })
	if config.Workers > 0 {
		c.events = make(chan func(), maxEvents)
		c.urgent = make(chan func(*verifier), maxChunks)
		c.spare = make(chan func(*verifier), config.Workers)
		c.running.Go(c.runEvents)
		for range config.Workers {
			c.running.Go(c.runWorker)
		}
	}
	return c
}

// Close stops the goroutines. Settle still works afterwards.
func (c *Checker) Close() {
	c.close()
	c.running.Wait()
}

// Own checks this operator's share of a segment of its own lane, whose
// transactions must all have their bodies, and vouches for it.
func (c *Checker) Own(segment *lane.Segment) {
	if len(segment.Entries) > 0 {
		c.post(func() { c.checkShare(segment) })
	}
}

// Peer takes a segment of another lane, whose references must be resolved and
// whose signature must be verified. Its vouch may come before or after.
func (c *Checker) Peer(segment *lane.Segment) {
	if c.isPeer(segment.Lane) && len(segment.Entries) > 0 {
		c.pair(segment.Lane, segment.Height, segment, nil)
	}
}

// Vouch takes a vouch that the given operator sent. It does not keep message.
func (c *Checker) Vouch(from int, message []byte) error {
	if !c.isPeer(from) {
		return errors.New("a vouch must come from another operator")
	}
	v, err := decodeVouch(message, len(c.inboxes))
	if err != nil {
		return err
	}
	c.pair(from, v.height, nil, v)
	return nil
}

func (c *Checker) isPeer(operator int) bool {
	return operator >= 0 && operator < len(c.inboxes) && operator != c.config.Self
}

// Stats returns the counters.
func (c *Checker) Stats() Stats {
	return Stats{
		Checked: c.checked.Load(), Leftover: c.leftover.Load(), Vouched: c.vouched.Load(),
		Invalid: c.invalid.Load(), Shed: c.shed.Load(),
		Share:      float64(c.classes.Load()) / float64(len(c.plan.classes)),
		Distrusted: int(c.distrusted.Load()),
	}
}

// settle records a verdict, and reports whether it was the first.
func (c *Checker) settle(tx *pool.Tx, verdict pool.Verdict) bool {
	first := tx.Check.Settle(verdict)
	if first && verdict == pool.Invalid {
		c.invalid.Add(1)
		if c.config.Bad != nil {
			c.config.Bad(tx)
		}
	}
	return first
}

// post runs event on the tallying goroutine.
func (c *Checker) post(event func()) {
	if c.events == nil {
		event()
		return
	}
	select {
	case c.events <- event:
	default:
		c.shed.Add(1)
	}
}

func (c *Checker) runEvents() {
	for {
		select {
		case event := <-c.events:
			event()
		case <-c.stop:
			return
		}
	}
}

func (c *Checker) runWorker() {
	v := c.newVerifier()
	for {
		var work func(*verifier)
		select {
		case <-c.stop:
			return
		case work = <-c.urgent:
		default:
			select {
			case <-c.stop:
				return
			case work = <-c.urgent:
			case work = <-c.spare:
			}
		}
		work(v)
	}
}
