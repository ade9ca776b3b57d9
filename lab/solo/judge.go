package solo

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/internal/audit"
	"tidewater/lab/check"
	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/scene"
	"tidewater/lab/solo/standin"
	"tidewater/protocol"
)

// leastOwnShare is how much of the traffic operator 0 must list from its own doors.
const leastOwnShare = 0.999

// Evidence is what a run leaves to be judged.
type Evidence struct {
	Run      *record.Run
	Planted  int
	StandIns standin.Findings
	// StandInCores is what they took in their busiest phase.
	StandInCores float64
}

// Verdict is the report of a run, and the figures that only solo's table has.
type Verdict struct {
	*report.Report
	orderedPerS []float64 // by phase
	uses        []use
}

// Judge checks a run as any other is checked, and then that operator 0 did all the work of a real one. It must still be up.
func Judge(ctx context.Context, s *scene.Scene, e Evidence) (*Verdict, error) {
	var (
		v            Verdict
		audited      *audit.Report
		auditErr     error
		fetched      uint64
		certificates []seenCertificate
	)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) { v.Report, err = check.Run(ctx, e.Run); return err })
	group.Go(func() (err error) { fetched, err = fetchedNeedlessly(ctx, e); return err })
	group.Go(func() (err error) { v.uses, err = useByPhase(ctx, e.Run); return err })
	group.Go(func() (err error) {
		if certificates, err = readCertificates(ctx, e.Run); len(certificates) > 0 {
			audited, auditErr = Audit(ctx, s, certificates[len(certificates)-1].Result.Height)
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("checking: %w", err)
	}
	v.orderedPerS = orderedPerS(e.Run, certificates)
	v.judgeSigners(certificates)
	v.judgeListing(fetched)
	v.note("the stand-ins took %.1f cores in their busiest phase, and were %v late at p99", e.StandInCores, report.MillisOf(e.StandIns.Lateness))
	if e.StandIns.Doubted > 0 {
		v.note("while operator 0 had a budget or was late, the stand-ins waited for it to list %d frames, and so never listed %d", e.StandIns.Doubted, e.StandIns.Dropped)
	}
	if e.StandIns.Failure != "" {
		v.fail("%s", e.StandIns.Failure)
	}
	v.require(e.Planted > 0, "%d forgeries were planted", e.Planted)
	if auditErr != nil {
		v.fail("the audit of the order failed: %v", auditErr)
	} else if audited != nil {
		v.note("the audit recomputed %d positions from the reports; %d listed references were filtered", audited.Positions, audited.Filtered)
		v.noteTurns(audited.Operators)
	}
	return &v, nil
}

func (v *Verdict) note(format string, values ...any) {
	v.Notes = append(v.Notes, fmt.Sprintf(format, values...))
}

func (v *Verdict) fail(format string, values ...any) {
	v.Failures = append(v.Failures, fmt.Sprintf(format, values...))
}

// require says a finding as a note if it holds, and else as a failure.
func (v *Verdict) require(holds bool, format string, values ...any) {
	if holds {
		v.note(format, values...)
	} else {
		v.fail(format, values...)
	}
}

// noteTurns explains calls that many lanes list and that take no position: a report that is out of turn does not count.
func (v *Verdict) noteTurns(lanes []audit.Conduct) {
	var standIns uint64
	for _, lane := range lanes[1:] {
		standIns = max(standIns, lane.OutOfTurn)
	}
	if lanes[0].OutOfTurn+standIns > 0 {
		v.note("operator 0 listed %d bundles out of turn, and a stand-in up to %d", lanes[0].OutOfTurn, standIns)
	}
}

func (v *Verdict) judgeSigners(certificates []seenCertificate) {
	signed := 0
	for _, c := range certificates {
		if slices.ContainsFunc(c.Votes, func(vote protocol.Vote) bool { return vote.Operator == 0 }) {
			signed++
		}
	}
	v.require(signed > 0 && signed == len(certificates), "operator 0 signed %d of the %d certificates that clients got", signed, len(certificates))
}

// judgeListing counts what is in operator 0's signed lane, was not refused, and did not come by way of a stand-in.
func (v *Verdict) judgeListing(fetched uint64) {
	o := v.PerOperator[0]
	own := o.Stamped - min(fetched, o.Stamped)
	v.require(float64(own) >= leastOwnShare*float64(v.Sent),
		"operator 0 listed %.3f%% of the traffic from its own doors, where %g%% is needed (%d refused, %d never listed, %d fetched though they had come)",
		100*float64(own)/float64(max(v.Sent, 1)), 100*leastOwnShare, v.Refused, o.Unlisted, fetched)
	v.note("operator 0's stamps lagged arrival by %v at p50, %v at p99 and %v at most", o.StampLag.P50, o.StampLag.P99, o.StampLag.Max)
}

// fetchedNeedlessly counts the transactions that operator 0 took from a stand-in although they had reached its socket
// before it asked. The rest were held up on the map, and no door could have had them.
func fetchedNeedlessly(ctx context.Context, e Evidence) (count uint64, err error) {
	for _, source := range e.Run.Generators {
		byFrame := map[uint64][]standin.Fetch{}
		err := record.Txs.Read(ctx, source, func(tx *record.Tx) error {
			if fetch, ok := e.StandIns.Fetched[tx.Ref]; ok && tx.Outcome != record.Refused {
				byFrame[tx.Frame] = append(byFrame[tx.Frame], fetch)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
		err = record.Frames.Read(ctx, source, func(frame *record.Frame) error {
			for _, fetch := range byFrame[frame.Number] {
				if frame.Handed[0] < fetch.Asked.Sub(e.Run.Start) {
					count += uint64(fetch.Count)
				}
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return count, nil
}

type seenCertificate struct {
	*protocol.Certificate
	seen time.Duration
}

// readCertificates returns the clients' certificates, lowest first. The checker verifies them.
func readCertificates(ctx context.Context, run *record.Run) (all []seenCertificate, err error) {
	for _, source := range run.Generators {
		err := record.Certificates.Read(ctx, source, func(c *record.Certificate) error {
			certificate, err := protocol.DecodeCertificate(c.Bytes)
			all = append(all, seenCertificate{certificate, c.Seen})
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b seenCertificate) int { return cmp.Compare(a.Result.Height, b.Result.Height) })
	return all, nil
}

// Audit recomputes the feed from operator 0's signed reports, up to a height or with 0 to the end. Stand-ins sign it on trust.
func Audit(ctx context.Context, s *scene.Scene, height uint64) (*audit.Report, error) {
	url := s.Genesis.Operators[0].ClientURL
	session, err := client.Dial(ctx, client.Config{Genesis: s.Genesis, Relays: []string{url}, TLS: scene.ClientTLS(s.Workload), SkipSignatures: true})
	if err != nil {
		return nil, err
	}
	defer session.Close()
	if url += "/v1/reports?from=1"; height > 0 {
		url += fmt.Sprint("&to=", height)
	}
	reports, err := get(ctx, s, url)
	if err != nil {
		return nil, err
	}
	defer reports.Close()
	// The checker knows which signatures are good, and verifies those that it does not know.
	return audit.Run(ctx, audit.Options{Genesis: s.Genesis, Reports: reports, Feed: session.Follow, FromHeight: 1, SkipSignatures: true})
}
