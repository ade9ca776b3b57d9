package check

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

const (
	ms           = time.Millisecond
	blockTime    = 100 * ms
	receiptDelay = 300 * ms
	storySites   = 4
)

// plot is the shape of a made-up run.
type plot struct {
	operators, seconds, txs int
	frame                   int // transactions in each
	jitter                  time.Duration
	liars                   []int // they stamp up to 200 ms early or late
	fair                    bool  // order by the honest operators' median, so that liars invert nothing
	bundles                 bool  // each frame is a bundle, which follows the last one from its site
	edition                 protocol.Edition
	seed                    uint64
}

var smallPlot = plot{operators: 5, seconds: 14, txs: 1400, frame: 1, jitter: 2 * ms}

// story is a run made up for a test, and the operators that tell it. It is
// ordered by key, which keeps every promise if nobody lies. A test edits the
// arrivals or the order, calls publish, edits what was published, and calls judge.
type story struct {
	plot
	t       testing.TB
	genesis *protocol.Genesis
	keys    []*protocol.PrivateKey
	run     *record.Run
	body    protocol.Tx

	txs      []record.Tx
	runs     []*pool.Run
	bundled  []protocol.Bundle // by frame
	arrivals [][]record.Time   // by frame and operator
	order    []int             // of transactions
	batch    func(position int) uint64
	stall    period // no block outputs anything in it
	// settled, if not nil, gives the settled time after the block at a time.
	settled func(now record.Time) record.Time
	// ahead, if not zero, is how much more each certificate claims, in a limited time.
	ahead record.Time

	entries      []protocol.Entry
	blocks       []history.Block
	spans        []*protocol.Span
	handed       []record.Frame
	feeds        [2][]record.Page
	certificates []record.Certificate
	lookups      []record.Lookup
	races        []record.Race
	samples      []record.Sample
	ended        record.Time

	// meddle may change a page that an operator serves, or refuse it.
	meddle func(operator int, page *protocol.Proven) error
	// lacks says that an operator does not have a block's reports.
	lacks func(operator int, height uint64) bool
	// acknowledge, if set, fills in the acks of an operator's segment.
	acknowledge func(operator int, height uint64, acks []uint64)
	down        []int
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newStory(t testing.TB, p plot) *story {
	s := &story{plot: p, t: t, batch: func(position int) uint64 { return uint64(position) }}
	if p.bundles {
		s.batch = func(position int) uint64 { return uint64(position / p.frame) }
	}
	draft := protocol.Genesis{Name: "story"}
	for i := range p.operators {
		s.keys = append(s.keys, protocol.KeyFromSeed([32]byte{byte(i + 1)}))
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("operator", i), Key: s.keys[i].Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 1+i), ClientURL: fmt.Sprint("http://127.0.0.1:", 201+i)})
	}
	s.genesis = must(protocol.NewGenesis(draft))
	half := workload.Seconds(p.seconds) / 2
	s.run = &record.Run{Start: time.Unix(1900000000, 0), Shaped: true, Workload: &workload.Workload{
		Name: "story", Operators: p.operators,
		Phases: []workload.Phase{{Seconds: half, Label: "first"}, {Seconds: half, Label: "second"}},
		Sites:  workload.Sites{{Name: "a", Operators: p.operators}, {Name: "b"}, {Name: "c"}, {Name: "d"}},
	}}
	s.body = must(protocol.SignTx(s.genesis.Network(), s.keys[0], 0, s.stamp(0), make([]byte, 80)))

	random := rand.New(rand.NewPCG(p.seed, 1))
	var paths [storySites][protocol.MaxOperators]time.Duration
	for site := range paths {
		for operator := range p.operators {
			paths[site][operator] = ms + time.Duration(random.Int64N(int64(130*ms)))
		}
	}
	s.txs = make([]record.Tx, p.txs)
	var last [storySites]protocol.ID
	for frame := range p.txs / p.frame {
		sent, site := s.run.Workload.Duration()/time.Duration(p.txs)*time.Duration(frame*p.frame), random.IntN(storySites)
		arrivals := make([]record.Time, p.operators)
		for operator := range arrivals {
			arrivals[operator] = sent + paths[site][operator] + time.Duration(random.Int64N(int64(p.jitter)))
			if slices.Contains(p.liars, operator) {
				arrivals[operator] = max(ms, arrivals[operator]+time.Duration(random.Int64N(int64(400*ms)))-200*ms)
			}
		}
		members, txs := make([]pool.Tx, p.frame), make([]*pool.Tx, p.frame)
		for i := range members {
			number := frame*p.frame + i
			tx := &s.txs[number]
			*tx = record.Tx{Site: site, Frame: uint64(frame), Index: i, Scheduled: sent, Due: sent, Sent: sent, Answered: record.Never}
			tx.ID, tx.Ref = s.bodyOf(number).Names(s.genesis.Network())
			members[i].Ref, txs[i] = tx.Ref, &members[i]
		}
		s.arrivals, s.runs = append(s.arrivals, arrivals), append(s.runs, pool.NewRun(txs))
		s.handed = append(s.handed, record.Frame{Number: uint64(frame), Handed: slices.Clone(arrivals)})
		if p.bundles {
			s.bundled = append(s.bundled, nil)
			s.bundle(frame, sent+20*time.Second, last[site])
			last[site] = s.bundled[frame].Header().ID()
		}
	}
	s.sort()
	if len(p.liars) > 0 {
		s.run.Faults = []record.Window{{Kind: workload.LieReverse, Operators: p.liars, To: s.run.Workload.Duration(), Faulty: true, Lying: true}}
	}
	return s
}

func (s *story) stamp(t record.Time) protocol.Stamp { return protocol.StampOf(s.run.Start.Add(t)) }

// bodyOf returns a well-formed transaction with a signature that does not
// match, which the checker takes on trust if a client recorded it as valid.
func (s *story) bodyOf(number int) protocol.Tx {
	const nonceAt = 2 + 8 + 32
	body := slices.Clone(s.body)
	binary.BigEndian.PutUint64(body[nonceAt:], uint64(number+1))
	expiry := s.run.Start.Add(s.txs[number].Scheduled + 20*time.Second).UnixMilli()
	copy(body[nonceAt+8:], binary.BigEndian.AppendUint64(nil, uint64(expiry))[2:])
	return body
}

// bundle makes a frame a bundle on its site's Stream.
func (s *story) bundle(frame int, expiry record.Time, after protocol.ID) {
	calls := make([]protocol.UnsignedCall, s.frame)
	for i := range calls {
		calls[i] = protocol.UnsignedCall{Key: s.keys[0], Nonce: uint64(frame*s.frame + i)}
	}
	b := must(protocol.SignBundle(s.genesis.Network(), s.stamp(expiry), after, calls))
	id := b.Header().ID()
	for i := range calls {
		tx := &s.txs[frame*s.frame+i]
		tx.ID, tx.Ref, tx.Streamed, tx.Signatures = id.Call(i), id, true, int(one(i == 0))
	}
	s.bundled[frame], s.runs[frame] = b, pool.Draft(pool.HeaderItem(b.Header()))
	s.handed[frame].Client, s.handed[frame].Stream = 1, uint64(1+s.txs[frame*s.frame].Site)
}

func (s *story) key(frame int) record.Time {
	arrivals := slices.Clone(s.arrivals[frame])
	if s.fair {
		for _, liar := range slices.Backward(s.liars) {
			arrivals = slices.Delete(arrivals, liar, liar+1)
		}
	}
	slices.Sort(arrivals)
	return arrivals[len(arrivals)/2]
}

// sort makes every lane's stamps rise strictly, and orders by key.
func (s *story) sort() {
	for operator := range s.operators {
		var free record.Time
		for _, frame := range s.listed(operator) {
			at := max(s.arrivals[frame][operator].Truncate(time.Microsecond), free)
			s.arrivals[frame][operator], free = at, at+time.Duration(s.frame/10+1)*time.Microsecond
		}
	}
	keys, frames := make([]record.Time, len(s.arrivals)), make([]int, len(s.arrivals))
	for frame := range frames {
		keys[frame], frames[frame] = s.key(frame), frame
	}
	slices.SortFunc(frames, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	s.order = s.order[:0]
	for _, frame := range frames {
		for i := 0; i < s.frame && keys[frame] != record.Never; i++ {
			s.order = append(s.order, frame*s.frame+i)
		}
	}
}

func (s *story) listed(operator int) (frames []int) {
	for frame, arrivals := range s.arrivals {
		if arrivals[operator] != record.Never {
			frames = append(frames, frame)
		}
	}
	slices.SortFunc(frames, func(a, b int) int { return cmp.Compare(s.arrivals[a][operator], s.arrivals[b][operator]) })
	return frames
}

func (s *story) certify(commit protocol.Commit, signers int) *protocol.Certificate {
	certificate := &protocol.Certificate{Commit: commit}
	for operator := range signers {
		signature := s.genesis.Sign(s.keys[operator], protocol.PurposeCommit, commit.Message())
		certificate.Votes = append(certificate.Votes, protocol.Vote{Operator: operator, Signature: signature})
	}
	return certificate
}

// publish makes the lanes, blocks, certificates, feeds and receipts.
func (s *story) publish() *story {
	lanes := make([][]int, s.operators)
	for operator := range lanes {
		lanes[operator] = s.listed(operator)
	}
	var edge protocol.Edge
	parent := consensus.GenesisBlock(s.operators)
	s.ended = s.run.Workload.Duration() + time.Second
	s.entries = make([]protocol.Entry, 0, len(s.order))
	for now := blockTime; now <= s.ended; now += blockTime {
		block := &consensus.Block{Height: parent.Height + 1, Parent: parent.Hash(), Edition: s.edition}
		var segments [][]*lane.Segment
		for operator := range lanes {
			header := lane.Header{Lane: operator, Height: block.Height, Parent: parent.Cut[operator].Hash, Frontier: s.stamp(now) - 1, Acks: make([]uint64, s.operators)}
			if s.acknowledge != nil {
				s.acknowledge(operator, block.Height, header.Acks)
			}
			var entries []lane.Entry
			for list := &lanes[operator]; len(*list) > 0 && s.arrivals[(*list)[0]][operator] < now; *list = (*list)[1:] {
				entries = append(entries, lane.Entry{Stamp: s.stamp(s.arrivals[(*list)[0]][operator]), Run: s.runs[(*list)[0]]})
			}
			segment := lane.Sign(s.genesis, s.keys[operator], header, entries)
			segments = append(segments, []*lane.Segment{segment})
			block.Cut = append(block.Cut, consensus.Tip{Height: block.Height, Hash: segment.Hash, Frontier: header.Frontier})
		}
		page := s.output(now)
		span := edge.Extend(protocol.Leaves(s.entries[len(s.entries)-len(page.Entries):]))
		result := protocol.Result{Height: block.Height, Size: edge.Size(), Root: edge.Root(), Time: s.stamp(now)}
		if s.ahead != 0 {
			result.SetHeldSettled(protocol.Limited(s.stamp(s.settled(now)+s.ahead).WholeMilliseconds(), 24*3600*protocol.Second))
		} else if s.settled != nil {
			result.SetSettled(s.stamp(s.settled(now)))
		}
		certificate := s.certify(protocol.Commit{Block: block.Hash(), Result: result}, s.genesis.Quorum())
		s.blocks, s.spans = append(s.blocks, history.Block{Block: block, Segments: segments, Certificate: certificate}), append(s.spans, span)
		if len(page.Entries) > 0 {
			s.feeds[0], s.feeds[1] = append(s.feeds[0], page), append(s.feeds[1], record.Page{Arrived: page.Arrived, Entries: slices.Clone(page.Entries)})
			s.certificates = append(s.certificates, record.Certificate{Seen: page.Arrived, Bytes: certificate.Append(nil)})
		}
		parent = block
	}
	return s
}

func (s *story) output(now record.Time) record.Page {
	page := record.Page{Arrived: now + receiptDelay}
	for position := len(s.entries); position < len(s.order) && (now < s.stall.from || now >= s.stall.to); position++ {
		tx := &s.txs[s.order[position]]
		if tx.Index == 0 && s.key(int(tx.Frame)) > now {
			break
		}
		entry := protocol.Entry{Position: uint64(position), Batch: s.batch(position), Time: s.stamp(now), ID: tx.ID, Ref: tx.Ref}
		if s.settled != nil {
			entry.Time = protocol.EntryTime(entry.Time, s.stamp(s.settled(now-blockTime)))
		}
		s.entries, page.Entries = append(s.entries, entry), append(page.Entries, entryOf(&entry))
		if tx.Outcome != record.Receipted {
			tx.Outcome, tx.Answered, tx.Place = record.Receipted, page.Arrived, entryOf(&entry).Place
		}
	}
	return page
}

func write[T any](t testing.TB, stream record.Stream[T], folder string, items []T) {
	writer := must(stream.Append(folder))
	writer.Write(items...)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
}

func (s *story) save() {
	folder, operator := s.t.TempDir(), s.t.TempDir()
	write(s.t, record.Txs, folder, s.txs)
	write(s.t, record.Frames, folder, s.handed)
	write(s.t, record.Certificates, folder, s.certificates)
	write(s.t, record.Lookups, folder, s.lookups)
	write(s.t, record.Feed(0), folder, s.feeds[0])
	write(s.t, record.Feed(1), folder, s.feeds[1])
	write(s.t, record.Races, operator, s.races)
	write(s.t, record.Samples, operator, s.samples)
	generator := record.Generator{Start: s.run.Start, Ended: s.ended, Txs: uint64(len(s.txs)), Frames: uint64(len(s.handed)),
		Readers: []record.Reader{{Number: 0}, {Number: 1}}}
	if err := generator.Save(folder); err != nil {
		s.t.Fatal(err)
	}
	s.run.Generators, s.run.Operators = []record.Source{record.Source(folder)}, []record.Source{record.Source(operator)}
}

func (s *story) judge() *report.Report {
	s.save()
	return must(judge(s.t.Context(), s.run, s.genesis, s))
}

func (s *story) head(_ context.Context, operator int) (*protocol.Head, error) {
	if slices.Contains(s.down, operator) {
		return nil, errors.New("connection refused")
	}
	result := s.blocks[len(s.blocks)-1].Certificate.Result
	return &protocol.Head{Height: result.Height, Size: result.Size, Time: result.Time, Ready: true}, nil
}

func (s *story) feed(_ context.Context, operator int, from uint64, visit func(*protocol.Proven) error) error {
	for {
		i := sort.Search(len(s.blocks), func(i int) bool { return s.blocks[i].Certificate.Result.Size > from })
		if i == len(s.blocks) {
			return errStalled
		}
		to := min(s.blocks[i].Certificate.Result.Size, from+4096)
		page := &protocol.Proven{Certificate: s.blocks[i].Certificate, Entries: slices.Clone(s.entries[from:to]), Proof: s.spans[i].ProveRange(from, to)}
		for _, number := range s.order[from:to] {
			if s.bundles {
				page.Txs, page.Calls = append(page.Txs, nil), append(page.Calls, protocol.BundledCall{Bundle: s.bundled[number/s.frame], Index: number % s.frame})
			} else {
				page.Txs = append(page.Txs, s.bodyOf(number))
			}
		}
		if s.meddle != nil {
			if err := s.meddle(operator, page); err != nil {
				return err
			}
		}
		if err := visit(page); err != nil {
			return err
		}
		from = to
	}
}

func (s *story) reports(_ context.Context, operator int, from, to uint64, visit func(history.Block) error) error {
	for _, block := range s.blocks[from-1 : to] {
		if s.lacks != nil && s.lacks(operator, block.Block.Height) {
			continue
		}
		if err := visit(block); err != nil {
			return err
		}
	}
	return nil
}
