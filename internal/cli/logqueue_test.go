package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

type writerFunc func(line []byte) error

func (f writerFunc) Write(line []byte) (int, error) { return len(line), f(line) }

func TestStalledLogKeepsTheOldestLinesAndCountsTheRest(t *testing.T) {
	const width, extra = 1024, 7
	var got, want []string
	resume, reported := make(chan struct{}), 0
	q := newLogQueue(writerFunc(func(line []byte) error {
		<-resume
		got = append(got, strings.TrimSpace(string(line)))
		return nil
	}), func(lost int) { reported += lost })
	for i := range maxQueuedLog/width + extra {
		fmt.Fprintf(q, "%*d", width, i)
		want = append(want, fmt.Sprint(i))
	}
	close(resume)
	q.close()
	<-q.drained
	if !slices.Equal(got, want[:len(want)-extra]) || reported != extra {
		t.Errorf("%d lines came out and %d were reported lost, of %d", len(got), reported, len(want))
	}
}

func TestFailedLogLinesAreReportedOnceItWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []string
		var q *logQueue
		q = newLogQueue(writerFunc(func(line []byte) error {
			if string(line) == "fails" {
				return errors.New("no space left")
			}
			got = append(got, string(line))
			return nil
		}), func(lost int) { fmt.Fprint(q, "lost ", lost) })
		for _, line := range []string{"fails", "fails", "works"} {
			_, _ = io.WriteString(q, line)
		}
		q.close()
		if want := []string{"works", "lost 2"}; !slices.Equal(got, want) {
			t.Errorf("the log has %q, want %q", got, want)
		}
	})
}
