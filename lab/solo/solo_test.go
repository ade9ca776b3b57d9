package solo

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/solo/standin"
	"tidewater/protocol"
)

func TestCoresAreSplitWithoutOverlap(t *testing.T) {
	all := Cores{4, 5, 6, 7, 10, 11}
	for _, c := range []struct {
		first, count, labCount int
		operator, lab          string
	}{
		{0, 2, 0, "4,5", "6,7,10,11"},
		{2, 2, 0, "6,7", "4,5,10,11"},
		{1, 2, 2, "5,6", "7,10"},
		{0, 6, 0, "", ""},
		{3, 2, 2, "", ""},
		{-1, 2, 0, "", ""},
		{0, 0, 0, "", ""},
	} {
		operator, lab, err := split(all, c.first, c.count, c.labCount)
		if operator.String() != c.operator || lab.String() != c.lab || (err != nil) != (c.operator == "") {
			t.Errorf("%+v: got %v and %v, %v", c, operator, lab, err)
		}
	}
}

func TestOneCertificateWithoutOperatorZeroFailsTheRun(t *testing.T) {
	by := func(operator int) seenCertificate {
		return seenCertificate{Certificate: &protocol.Certificate{Votes: []protocol.Vote{{Operator: operator}, {Operator: 3}}}}
	}
	for _, c := range []struct {
		certificates []seenCertificate
		passes       bool
	}{{[]seenCertificate{by(0), by(0)}, true}, {[]seenCertificate{by(0), by(1), by(0)}, false}, {nil, false}} {
		v := Verdict{Report: new(report.Report)}
		if v.judgeSigners(c.certificates); v.Passed() != c.passes {
			t.Errorf("passed is %v: %v %v", v.Passed(), v.Notes, v.Failures)
		}
	}
}

func TestOperatorZeroMustListFromItsOwnDoors(t *testing.T) {
	for _, c := range []struct {
		stamped, fetched uint64
		passes           bool
	}{{10000, 0, true}, {9995, 4, true}, {9995, 6, false}, {9989, 0, false}, {10000, 20000, false}} {
		v := Verdict{Report: &report.Report{Figures: report.Figures{Sent: 10000}, PerOperator: []report.Operator{{Stamped: c.stamped}}}}
		if v.judgeListing(c.fetched); v.Passed() != c.passes {
			t.Errorf("%+v: %v %v", c, v.Notes, v.Failures)
		}
	}
}

func TestOnlyAFrameThatHadComeCountsAsFetchedNeedlessly(t *testing.T) {
	folder, start := t.TempDir(), time.Now()
	txs, err := record.Txs.Append(folder)
	frames, framesErr := record.Frames.Append(folder)
	if err := errors.Join(err, framesErr); err != nil {
		t.Fatal(err)
	}
	e := Evidence{Run: &record.Run{Start: start, Generators: []record.Source{record.Source(folder)}}}
	e.StandIns.Fetched = map[protocol.Ref]standin.Fetch{}
	// Each is asked for at 1 s. The first was in the socket by then, and the others came later or never.
	for i, handed := range []record.Time{900 * time.Millisecond, 1100 * time.Millisecond, record.Never} {
		txs.Write(record.Tx{Ref: [32]byte{byte(i)}, Frame: uint64(i), Outcome: record.Unasked})
		frames.Write(record.Frame{Number: uint64(i), Handed: []record.Time{handed}})
		e.StandIns.Fetched[protocol.Ref{byte(i)}] = standin.Fetch{Count: 1 << i, Asked: start.Add(time.Second)}
	}
	if err := errors.Join(txs.Close(), frames.Close()); err != nil {
		t.Fatal(err)
	}
	if count, err := fetchedNeedlessly(t.Context(), e); count != 1 || err != nil {
		t.Errorf("counted %d, want 1: %v", count, err)
	}
}

// A whole run cannot show this, since its operator uses less than it is given.
func TestAProgramIsHeldToItsCores(t *testing.T) {
	operator, _, err := SplitCores(0, 1, 0)
	if err != nil {
		t.Skip(err)
	}
	status, err := operator.Command("cat", "/proc/self/status").Output()
	if want := "Cpus_allowed_list:\t" + operator.String() + "\n"; err != nil || !strings.Contains(string(status), want) {
		t.Errorf("want %q, and got error %v with:\n%s", want, err, status)
	}
}
