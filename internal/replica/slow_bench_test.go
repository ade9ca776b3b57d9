package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/fifo"
	"tidewater/internal/net/budget"
	"tidewater/internal/net/peer"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// BenchmarkSlow plays the retail burst to one operator of 21 whose processors are too few, while the others go on without it.
// Its door reads late, sheds a seventh of the frames, or hears none. Time is virtual: each job runs for real, and holds its thread
// for a fixed cost by what it did. The busy threads share the cores equally, as goroutines do. pace is how much of each
// second it orders. Give it -benchtime 1x. See journal/a-little-too-slow.md.
func BenchmarkSlow(b *testing.B) {
	for _, door := range []string{"waits", "sheds", "deaf"} {
		for _, cores := range []float64{5, 4, 3.5, 3} {
			b.Run(fmt.Sprintf("door=%s/cores=%v", door, cores), func(b *testing.B) {
				for b.Loop() {
					newSlowMachine(b, door).measure(b, cores)
				}
			})
		}
	}
}

func (m *slowMachine) measure(b *testing.B, cores float64) {
	const settling, length = time.Second, 3 * time.Second
	m.cores = 8
	m.play(time.Second)
	m.cores, m.spent, m.longest = cores, map[string]time.Duration{}, 0
	m.play(settling)
	from := m.execution.result().Time
	m.play(length)
	b.ReportMetric((m.execution.result().Time-from).Duration().Seconds()/length.Seconds(), "pace")
	b.ReportMetric(m.longest.Seconds()*1e3, "longest-pass-ms")
	for name, count := range map[string]uint64{"dropped": m.dropped, "asked": m.counts.Wanted, "loaded": m.counts.Loaded} {
		b.ReportMetric(float64(count)/float64(len(m.held)), name+"/unit")
	}
	for name, total := range m.spent {
		b.ReportMetric(total.Seconds()/(settling+length).Seconds(), name+"-cores")
	}
}

const (
	slowStep  = time.Millisecond
	slowUnits = 206_000
	// A door holds the lane back by at most doorWait.
	doorWait = 250 * time.Millisecond
)

// What the work took on 21 machines, in the burst. Together it needs 3.7 cores.
const (
	jobCost = 20 * time.Microsecond
	// For each bundle:
	doorCost, shedCost, checkCost                = 9000 * time.Nanosecond, 1000 * time.Nanosecond, 6000 * time.Nanosecond
	arrivalCost, refusalCost, heldCost, wantCost = 1300 * time.Nanosecond, 1500 * time.Nanosecond, 1500 * time.Nanosecond, 1000 * time.Nanosecond
	orderCost, sealCost, publishCost             = 1600 * time.Nanosecond, 1400 * time.Nanosecond, 300 * time.Nanosecond
	// For each entry of each lane:
	readCost, lookupTime, hashCost, storeCost, loadCost = 30 * time.Nanosecond, 90 * time.Nanosecond, 80 * time.Nanosecond, 10 * time.Nanosecond, 150 * time.Nanosecond
)

// thread does one job at a time. next begins one, and returns what happens as it ends.
type thread struct {
	name string
	next func() (end func())
	end  func()
	left time.Duration
}

type slowLetter struct {
	due      time.Duration
	frontier protocol.Stamp
	open     func() Event
}

type slowFrames struct {
	came    time.Duration
	runs    []*pool.Run
	checked []Arrival
	done    bool
}

type slowMachine struct {
	*chainBench
	door    string
	cores   float64
	since   time.Duration
	began   protocol.Stamp
	threads []*thread
	extra   time.Duration // of the job in hand

	random  *rand.Rand
	makers  makers
	sources [240]pool.Source
	sites   [][8][]*pool.Run // what each has sent lately, newest first
	held    map[pool.Key]*pool.Run
	tips    [][]consensus.Tip // of each tick
	finals  []*consensus.Block
	served  [protocol.MaxOperators]budget.Meter

	frames          []*slowFrames
	claimed         int
	links           [21][]slowLetter
	stages          [Stages]fifo.Queue[func() Event]
	synced          []func()
	events, decoded []Event
	ticked, sealed  time.Duration
	taken           protocol.Stamp

	spent   map[string]time.Duration
	dropped uint64
	longest time.Duration
}

func newSlowMachine(b *testing.B, door string) *slowMachine {
	r := benchOf(b, 21)
	var err error
	r.Archive, err = archive.Open(r.Log, r.Genesis, archive.Options{RetainBytes: 1 << 30})
	must(b, err)
	r.pool.Reserve(7 * slowUnits)
	r.pool.MaxLingerBytes = 4 << 30
	m := &slowMachine{chainBench: r.onChain(), door: door, random: rand.New(rand.NewPCG(1, 1)), sites: make([][8][]*pool.Run, 80),
		held: map[pool.Key]*pool.Run{}, spent: map[string]time.Duration{}}
	m.Env, m.since, m.began = m, m.now.Since, m.now.Clock-protocol.SpanOf(m.now.Since)
	m.makers.key = keyOf(0).WithSigner(func([]byte) (zeros protocol.Signature) { return zeros })
	for i := range m.sources {
		m.sources[i].Credit = maxCredit
	}
	m.tips = [][]consensus.Tip{slices.Clone(m.tip.Cut)}
	m.threads = []*thread{{name: "voter", next: m.nextPass}, {name: "log", next: m.nextSync}}
	for range 4 {
		m.threads = append(m.threads, &thread{name: "door", next: m.nextBatch})
	}
	for _, stage := range []Stage{Order, Seal, Store, Check, Serve, Find, Find, Find, Find} {
		name := map[Stage]string{Serve: "serve", Find: "find"}[stage]
		if name == "" {
			name = "ledger"
		}
		m.threads = append(m.threads, &thread{name: name, next: func() func() { return m.nextWork(stage) }})
	}
	for from := 1; from < len(m.links); from++ {
		m.threads = append(m.threads, &thread{name: "links", next: func() func() { return m.nextMessage(from) }})
	}
	return m
}

func (m *slowMachine) clock() protocol.Stamp { return m.began + protocol.SpanOf(m.since) }

func (m *slowMachine) play(length time.Duration) {
	for range length / slowStep {
		m.since += slowStep
		m.world()
		for left := slowStep; left > 0; {
			busy, soonest := m.begin()
			if len(busy) == 0 {
				break
			}
			share := min(m.cores/float64(len(busy)), 1)
			span := min(time.Duration(float64(soonest)/share)+2, left)
			for _, t := range busy {
				m.spent[t.name] += time.Duration(float64(span) * share)
				if t.left -= time.Duration(float64(span) * share); t.left <= 0 {
					t.end()
					t.end = nil
				}
			}
			left -= span
		}
	}
}

// begin gives each idle thread its next job, and returns those that are busy and the least that one has left.
func (m *slowMachine) begin() (busy []*thread, soonest time.Duration) {
	soonest = time.Hour
	for _, t := range m.threads {
		if t.end == nil {
			m.extra = 0
			if t.end = t.next(); t.end == nil {
				continue
			}
			t.left = jobCost + m.extra
		}
		busy, soonest = append(busy, t), min(soonest, t.left)
	}
	return busy, soonest
}

func (m *slowMachine) Go(stage Stage, work func() Event) { m.stages[stage].Push(work) }
func (m *slowMachine) Synced(f func())                   { m.synced = append(m.synced, f) }
func (m *slowMachine) Fail(err error)                    { m.t.Fatal(err) }
func (m *slowMachine) Refuse(r []protocol.Refusal)       { m.extra += refusalCost * time.Duration(len(r)) }
func (m *slowMachine) Confirm()                          {}

// Send has the peer answer a want.
func (m *slowMachine) Send(to int, _ peer.Class, message []byte) {
	if message[0] != tagWant {
		return
	}
	for names := range slices.Chunk(m.exchange.readWanted(protocol.NewReader(message[2:])), 256) {
		var runs []*pool.Run
		for _, name := range names {
			if run := m.held[name.Key]; run != nil && m.served[to].Take(serveRate, m.since, lookupCost+run.BodyBytes()) {
				runs = append(runs, run)
			}
		}
		m.post(to, slowLetter{due: m.since + m.RoundTrip(to), open: func() Event {
			drafts := make([]*pool.Run, len(runs))
			for i, run := range runs {
				if drafts[i] = pool.Draft(copyOf(run)); need(message[1]) == needRefs {
					stub := run.Append(nil, run.Spelling())
					in := protocol.NewReader(stub)
					count, form := pool.ReadTag(in)
					drafts[i] = pool.ReadAfterTag(in, m.Genesis, count, form).Draft
				} else if known := m.pool.Find(run.Name()); known == nil || !known.Whole() {
					m.extra += checkCost
				}
			}
			m.forecast.logSupplied(drafts)
			return func() {
				m.extra += (arrivalCost + wantCost) * time.Duration(len(drafts))
				m.exchange.supplied(to, drafts)
			}
		}})
	}
}

func copyOf(run *pool.Run) pool.Item {
	tx := run.Txs[0]
	return pool.Item{Body: slices.Clone(tx.Body), ID: tx.ID, Ref: tx.Ref}
}

func (m *slowMachine) post(from int, l slowLetter) {
	at := len(m.links[from])
	for at > 0 && m.links[from][at-1].due > l.due {
		at--
	}
	m.links[from] = slices.Insert(m.links[from], at, l)
}

func (m *slowMachine) nextMessage(from int) func() {
	if len(m.links[from]) == 0 || len(m.decoded) >= 4096 {
		return nil
	}
	l := m.links[from][0]
	if l.due > m.since || l.frontier > m.taken {
		return nil
	}
	m.links[from] = m.links[from][1:]
	event := l.open()
	return func() { m.decoded = append(m.decoded, event) }
}

func (m *slowMachine) nextWork(stage Stage) func() {
	if m.stages[stage].Len() == 0 {
		return nil
	}
	before := m.lacking()
	event := m.stages[stage].Pop()()
	const block = slowUnits / 50
	m.extra += map[Stage]time.Duration{Order: block * orderCost, Seal: block * sealCost}[stage]
	if stage == Find || stage == Serve {
		after := m.lacking()
		m.extra += lookupTime*time.Duration(before.runs-after.runs) + hashCost*time.Duration(before.unhashed-after.unhashed)
	}
	return func() {
		if event != nil {
			m.events = append(m.events, event)
		}
	}
}

// lacking counts what is left to do for the segments that wait.
func (m *slowMachine) lacking() (left struct{ runs, unhashed int }) {
	for _, q := range m.exchange.inbox.queues {
		for _, w := range q.waiting {
			if left.runs += w.Lacks(); !w.Confirmed() {
				left.unhashed += w.Len()
			}
		}
	}
	return left
}

func (m *slowMachine) nextSync() func() {
	synced := m.synced
	if m.synced = nil; len(synced) == 0 {
		return nil
	}
	_, err := m.Log.Sync()
	must(m.t, err)
	m.extra = time.Millisecond
	return func() {
		for _, f := range synced {
			f()
		}
	}
}

func (m *slowMachine) nextBatch() func() {
	if m.claimed == len(m.frames) {
		return nil
	}
	batch := m.frames[m.claimed]
	m.claimed++
	late := m.since - batch.came - doorWait
	if m.door == "deaf" || m.door == "sheds" && (late > 0 || batch.came > time.Second && batch.came/slowStep%7 == 0) {
		m.extra, m.dropped = shedCost*time.Duration(len(batch.runs)), m.dropped+uint64(len(batch.runs))
		return func() { batch.done = true }
	}
	frames := make([]Frame, len(batch.runs))
	for i, run := range batch.runs {
		frames[i] = Frame{Stamp: m.began + protocol.SpanOf(batch.came+max(late, 0)), Source: run.Source, Items: []pool.Item{copyOf(run)}, Client: m}
	}
	batch.checked = m.Draft(frames)
	m.extra = doorCost * time.Duration(len(frames))
	return func() { batch.done = true }
}

// nextPass is the node's loop.
func (m *slowMachine) nextPass() func() {
	const tick = 10 * time.Millisecond
	ticks := m.since/tick != m.ticked/tick
	if !ticks && len(m.events)+len(m.decoded) == 0 {
		return nil
	}
	now, began := m.now, m.since
	var arrivals []Arrival
	for len(m.frames) > 0 && m.frames[0].done {
		arrivals, m.frames, m.claimed = append(arrivals, m.frames[0].checked...), m.frames[1:], m.claimed-1
	}
	for i := range arrivals {
		arrivals[i].Stamp = max(arrivals[i].Stamp, now.Clock+1)
	}
	trail := time.Duration(0)
	if len(m.frames) > 0 {
		trail = min(m.since-m.frames[0].came, doorWait)
	}
	now.Since, now.Clock = m.since, max(m.clock()-protocol.SpanOf(trail), now.Clock+1)
	now.Trail = m.clock() - now.Clock
	count := min(len(m.decoded), 64*Rations(m.since-m.now.Since))
	events := slices.Concat(m.events, m.decoded[:count])
	if m.events, m.decoded = nil, m.decoded[count:]; ticks {
		m.ticked, events = m.since, append(events, m.tick)
	}
	before, stored, published := m.counts, m.stored(), m.execution.result().Height
	m.Pass(now, arrivals, append(events, m.certifyResults))
	m.extra += arrivalCost*time.Duration(len(arrivals)) + heldCost*time.Duration(m.counts.OutOfTurn-before.OutOfTurn+m.counts.Relayed-before.Relayed) +
		loadCost*time.Duration(m.counts.Loaded-before.Loaded) + storeCost*time.Duration(max(m.stored()-stored, 0)) +
		publishCost*slowUnits/50*time.Duration(m.execution.result().Height-published)
	return func() {
		m.longest = max(m.longest, m.since-began)
		m.taken = now.Clock + max(now.Trail-protocol.Second/10, 0)
	}
}

func (m *slowMachine) stored() (entries int) {
	for s := range m.lanes.All() {
		entries += s.Txs
	}
	return entries
}

func (m *slowMachine) tick() {
	if m.since-m.sealed >= 20*time.Millisecond {
		for m.sealed = m.since; ; {
			if m.sealOwn(); m.listing.own.writer.Unsealed() == 0 {
				break
			}
		}
	}
	m.pool.Trails((m.clock() - m.execution.result().Time).Duration())
	m.pool.Tick(m.now.Since)
	m.execution.letGo()
	m.lanes.Tick()
	m.fetchAndRelay()
	m.listing.answer()
	m.forecast.behind.Store(m.state.leftBehind())
}

// certifyResults has the quorum agree with whatever the operator has sealed.
func (m *slowMachine) certifyResults() {
	c := &m.execution.chain
	for _, s := range c.steps[min(c.published, c.sealed):c.sealed] {
		if s.certificate != nil {
			s.certificate.Result = s.sealed.Result
		}
	}
}

// world plays a step of the clients, the other lanes and agreement. A frame takes up to 80 ms to an operator, and a segment 80 ms.
func (m *slowMachine) world() {
	now := m.clock()
	m.send(now)
	m.frames = append(m.frames, &slowFrames{came: m.since, runs: m.heardBy(0)})
	tips, step := m.tips[len(m.tips)-1], int(m.since/slowStep)
	for author := 1; author < len(m.links); author++ {
		w := m.writers[author]
		for _, run := range m.heardBy(author) {
			w.List(run, now-protocol.SpanOf(slowStep))
		}
		for due := step%20 == author%20; due; due = w.Unsealed() > 0 {
			s := w.Seal(now, make([]uint64, len(m.links)))
			tips[author] = consensus.Tip{Height: s.Height, Hash: s.Hash, Frontier: s.Frontier}
			message := s.Pack([]byte{TagSegment}, func(int) pool.Form { return pool.Short })
			keys := make([]pool.Key, s.Entries.Len())
			for i := range keys {
				keys[i] = s.Entries.Run(i).Key()
			}
			m.post(author, slowLetter{m.since + 80*time.Millisecond, s.Frontier + protocol.Second*8/100, func() Event {
				event, err := m.Decode(author, message)
				must(m.t, err)
				if m.extra += (readCost + lookupTime) * time.Duration(len(keys)); m.holdsAll(keys) {
					m.extra += hashCost * time.Duration(len(keys))
				}
				return event
			}})
		}
	}
	if step%20 != 0 {
		return
	}
	if m.tips = append(m.tips, slices.Clone(tips)); len(m.tips) > 10 {
		cut := m.tips[0]
		m.tips, m.events = m.tips[1:], append(m.events, func() { m.agree(cut) })
	}
	if step%1000 == 0 {
		must(m.t, m.Archive.Maintain())
	}
}

func (m *slowMachine) holdsAll(keys []pool.Key) bool {
	runs := make([]*pool.Run, len(keys))
	m.pool.Guess(keys, runs)
	return !slices.Contains(runs, nil)
}

func (m *slowMachine) agree(cut []consensus.Tip) {
	cut[0] = m.latestTip(0)
	block := &consensus.Block{Height: m.tip.Height + 1, Parent: m.tip.Hash(), Edition: m.Rules.Newest(), Cut: cut}
	m.tip, m.finals = block, append(m.finals, block)
	if m.execution.certified(block); len(m.finals) > 6 {
		m.execution.finalized(m.finals[:1], &protocol.Certificate{Commit: protocol.Commit{Block: m.finals[0].Hash()}})
		m.finals = m.finals[1:]
	}
}

// send has the clients sign a step's bundles. Half are single calls that follow nothing.
func (m *slowMachine) send(now protocol.Stamp) {
	var step [8][]*pool.Run
	for range slowUnits / int(time.Second/slowStep) {
		maker := m.random.IntN(len(m.sources))
		var after protocol.ID
		calls, chained := 1, m.random.IntN(4) == 0
		if chained {
			after, calls = m.makers.last[maker], 1+m.random.IntN(8)
		}
		item := m.makers.sign(m.bench, now, after, calls)
		run := pool.Draft(item)
		if m.held[run.Key()] != nil { // its short name clashes
			continue
		}
		if chained {
			m.makers.last[maker] = item.ID
		}
		run.Source, step[maker%8], m.held[run.Key()] = &m.sources[maker], append(step[maker%8], run), run
	}
	m.sites = slices.Insert(m.sites[:len(m.sites)-1], 0, step)
}

func (m *slowMachine) heardBy(operator int) (runs []*pool.Run) {
	for site := range 8 {
		runs = append(runs, m.sites[(site+operator)%8*10][site]...)
	}
	return runs
}
