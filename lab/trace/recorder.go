package trace

import (
	"context"
	"encoding/csv"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"tidewater/lab/record"
)

// Every is the time between two readings.
const Every = 500 * time.Millisecond

// file has a row for each change of a series: the second, the name and the value. A row with no name marks a reading.
const file = "trace.csv"

// Recorder appends one process's readings to its folder.
type Recorder struct {
	admin string
	pid   int
	file  *os.File
	last  Reading
}

// NewRecorder opens the trace of the process that has the given admin address and ID. Close it.
func NewRecorder(folder, admin string, pid int) (*Recorder, error) {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(folder, file), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	return &Recorder{admin: admin, pid: pid, file: f, last: Reading{}}, err
}

// Take records a reading, and returns the counters. A process that is starting, or too busy to answer, leaves
// a gap, and is taken to have counted nothing new.
func (r *Recorder) Take(ctx context.Context, now func() time.Duration) (record.Counters, error) {
	ctx, cancel := context.WithTimeout(ctx, Every)
	defer cancel()
	reading, unanswered := Scrape(ctx, r.admin)
	if unanswered != nil {
		return r.last.Counters(), nil //nolint:nilerr // See above.
	}
	second := strconv.FormatFloat(now().Seconds(), 'f', 3, 64)
	reading.addSystem(r.pid)
	var rows [][]string
	for _, name := range slices.Sorted(maps.Keys(reading)) {
		if before, seen := r.last[name]; !seen || before != reading[name] {
			rows = append(rows, []string{second, name, strconv.FormatFloat(reading[name], 'g', 10, 64)})
		}
	}
	r.last = reading
	return reading.Counters(), csv.NewWriter(r.file).WriteAll(append(rows, []string{second, "", ""}))
}

// Close closes the file.
func (r *Recorder) Close() error { return r.file.Close() }

// point is a process's reading at some second.
type point struct {
	second float64
	Reading
}

// load reads the series that keep accepts from a folder's trace.
func load(folder string, keep func(name string) bool) (points []point, err error) {
	f, err := os.Open(filepath.Join(folder, file))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	reader := csv.NewReader(f)
	reader.FieldsPerRecord = -1 // a kill can cut a row short
	rows, err := reader.ReadAll()
	reading := Reading{}
	for _, row := range rows {
		var bad error
		switch {
		case len(row) != 3:
		case row[1] == "":
			p := point{Reading: maps.Clone(reading)}
			p.second, bad = strconv.ParseFloat(row[0], 64)
			points = append(points, p)
		case keep(row[1]):
			reading[row[1]], bad = strconv.ParseFloat(row[2], 64)
		}
		if bad != nil {
			return nil, errors.Join(err, bad)
		}
	}
	return points, err
}
