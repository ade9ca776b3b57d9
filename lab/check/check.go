// Package check judges a tidelab run by the promises, from what the clients
// recorded and from the operators' certified feeds and signed lanes.
//
// It judges every transaction. It shares formats with the product, but no
// ordering code and no tree building: it never recomputes the order, it looks
// for pairs that the order should have put the other way round.
// lab/README.md says what counts as a violation of each promise.
//
// Everything is held in memory, at about 140 bytes a transaction and 8 more for
// each operator, in a few arrays that have no pointers.
package check

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/core/ledger"
	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/scene"
	"tidewater/protocol"
)

// The promises, by number.
const (
	promiseSaved = 1 + iota
	promiseSequence
	promiseBatch
	promiseTime
	promiseQuorum
	promiseUndisputed
	promiseSeparated
)

// maxEvidence is how many violations of each promise are described.
const maxEvidence = 5

// Run judges a run whose operators are still up. It fails only if the record
// cannot be read or ctx ends; all else that is wrong is in the report.
func Run(ctx context.Context, run *record.Run) (*report.Report, error) {
	genesis, err := protocol.ParseGenesis(run.Genesis)
	if err != nil {
		return nil, fmt.Errorf("the run's genesis: %w", err)
	}
	// Collection is nearly free without pointers, and by default would let the
	// garbage of decoding grow as large as the tables.
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	operators := newLiveNetwork(genesis, scene.ClientTLS(run.Workload))
	defer operators.client.CloseIdleConnections()
	return judge(ctx, run, genesis, operators)
}

// checker is one judgement. Its steps run in the order of judge, each on many
// goroutines, and each writes its own fields of the report.
type checker struct {
	run     *record.Run
	genesis *protocol.Genesis
	network network
	n, f    int

	generators []record.Generator
	ended      record.Time // when the last generator stopped waiting
	heads      []*protocol.Head
	sources    []int // the operators that answer and never lied

	table
	readers      []feedReader
	feeds        [][]arrival // the pages of each feed reader
	frames       [][]rowNumber
	pairs        map[uint64]*pair
	replayed     map[rowNumber]bool
	certificates certificates
	blocks       []blockNote
	crossover    ledger.Crossover
	honesty      honesty
	spam         spam

	mu     sync.Mutex // guards report within a step
	report *report.Report
}

func judge(ctx context.Context, run *record.Run, genesis *protocol.Genesis, operators network) (*report.Report, error) {
	began := time.Now()
	if run.Workload == nil || run.Workload.Operators != genesis.N() {
		return nil, errors.New("the run's workload and genesis differ in their number of operators")
	}
	c := &checker{run: run, genesis: genesis, network: operators, n: genesis.N(), f: (genesis.N() - 1) / 4, report: newReport(run, genesis)}
	c.report.CheckSeconds = map[string]float64{}
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"generators", c.readGenerators}, {"committees", c.readCommittees}, {"heads", c.readHeads}, {"sequence", c.readSequence},
		{"transactions", c.readTxs}, {"evidence", c.readEvidence}, {"turns", c.findUnheard}, {"honesty", c.findHonest}, {"judging", c.judgeAll},
	} {
		start := time.Now()
		if err := errors.Join(step.run(ctx), ctx.Err()); err != nil {
			return nil, err
		}
		c.report.CheckSeconds[step.name] = brief(time.Since(start)).Seconds()
	}
	slices.Sort(c.report.Evidence)
	c.report.Checked.Seconds = time.Since(began).Round(time.Millisecond).Seconds()
	return c.report, nil
}

// readEvidence runs the steps that mostly wait for other machines, side by side.
func (c *checker) readEvidence(ctx context.Context) error {
	steps := []func(context.Context) error{c.readOtherFeeds, c.readCertificates, c.readLookups, c.readBodies, c.readLanes}
	return together(len(steps), func(i int) error { return steps[i](ctx) })
}

// judgeAll runs the steps that only read the tables.
func (c *checker) judgeAll(ctx context.Context) error {
	var group errgroup.Group
	for _, step := range []func(){
		c.judgeCertificates, c.judgeOrder, c.judgeWaits, c.judgeAnswers, c.judgeOutages, c.measureLatency, c.measureSilence, c.measureBatches,
		c.measureSpreads, c.measureSubsets, c.judgeBundles, c.judgeOutcomes, c.judgeSettled, c.judgeCuts, c.judgeSpam, c.judgeSolo,
	} {
		group.Go(func() error { step(); return nil })
	}
	for _, step := range []func(context.Context) error{c.measureRaces, c.measureCancels, c.measureStamps, c.measureUsage, c.measureCensored, c.judgeOwnOrder} {
		group.Go(func() error { return step(ctx) })
	}
	return group.Wait()
}

func newReport(run *record.Run, genesis *protocol.Genesis) *report.Report {
	w := run.Workload
	r := &report.Report{
		Version: report.Version, Name: w.Name, Seed: w.Seed, Operators: w.Operators, Seconds: w.Duration().Seconds(),
		Violations: map[string]uint64{},
		Evidence:   []string{},
		Failures:   append([]string{}, run.Failures...),
		NotRun:     append([]string{}, run.NotRun...),
		Notes:      append([]string{}, run.Notes...),
		Timeline:   make([]report.Second, max((w.Duration()+time.Second-1)/time.Second, 1)),
	}
	for promise := 1; promise <= report.Promises; promise++ {
		r.Violations[strconv.Itoa(promise)] = 0
	}
	for i, phase := range w.Phases {
		r.Phases = append(r.Phases, report.Phase{
			Label: phase.Label, Scored: phase.IsScored(), From: w.PhaseStart(i).Seconds(), To: w.PhaseStart(i + 1).Seconds(),
		})
	}
	for i, operator := range genesis.Operators {
		r.PerOperator = append(r.PerOperator, report.Operator{Name: operator.Name, Site: w.Sites[w.SiteOf(i)].Name})
	}
	return r
}

func (c *checker) readGenerators(ctx context.Context) error {
	for _, source := range c.run.Generators {
		generator, err := source.Generator(ctx)
		if err != nil {
			return err
		}
		c.generators, c.ended = append(c.generators, generator), max(c.ended, generator.Ended)
	}
	return nil
}

// violate counts violations of a promise and describes the first few.
func (c *checker) violate(promise int, count uint64, format string, values ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := strconv.Itoa(promise)
	if c.report.Violations[key] < maxEvidence {
		c.report.Evidence = append(c.report.Evidence, "promise "+key+": "+fmt.Sprintf(format, values...))
	}
	c.report.Violations[key] += count
}

// fail records that the run is spoiled, or that a promise could not be checked.
func (c *checker) fail(format string, values ...any) { c.remark(&c.report.Failures, format, values) }

func (c *checker) note(format string, values ...any) { c.remark(&c.report.Notes, format, values) }

func (c *checker) remark(list *[]string, format string, values []any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*list = append(*list, fmt.Sprintf(format, values...))
}

// figures returns those of the whole run and of the phase that holds t.
func (c *checker) figures(t record.Time) [2]*report.Figures {
	return [2]*report.Figures{&c.report.Figures, &c.report.Phases[c.run.Workload.PhaseAt(t)].Figures}
}

// second returns the place of t in the timeline; times outside go to its ends.
func (c *checker) second(t record.Time) int {
	return min(max(int(t/time.Second), 0), len(c.report.Timeline)-1)
}

// at converts a stamp, which a liar may have set centuries away, to the run's time.
func (c *checker) at(stamp protocol.Stamp) record.Time {
	const year = 365 * 24 * 3600 * protocol.Second
	return min(max(stamp-protocol.StampOf(c.run.Start), -year), year).Duration()
}

func brief(t record.Time) time.Duration { return t.Round(time.Millisecond) }

// each calls visit for 0..count-1 on all cores, and returns the first error.
func each(count int, visit func(i int) error) error {
	return atOnce(runtime.GOMAXPROCS(0), count, visit)
}

// together is like each, but runs every visit at once. Use it for calls that
// wait for other machines.
func together(count int, visit func(i int) error) error { return atOnce(count, count, visit) }

func atOnce(limit, count int, visit func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for i := range count {
		group.Go(func() error { return visit(i) })
	}
	return group.Wait()
}

// inParts covers 0..count-1 with calls of visit on all cores.
func inParts(count int, visit func(from, to int)) {
	const part = 1 << 16
	_ = each((count+part-1)/part, func(i int) error {
		visit(i*part, min((i+1)*part, count))
		return nil
	})
}
