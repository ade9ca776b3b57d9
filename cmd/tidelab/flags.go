package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"tidewater/internal/lab/record"
	"tidewater/internal/lab/scene"
	"tidewater/internal/lab/workload"
)

// workloadFlags name a workload and scale it.
type workloadFlags struct {
	File        string        `arg:"" help:"The workload file."`
	RateScale   float64       `default:"1" help:"Multiply every rate."`
	TimeScale   float64       `default:"1" help:"Multiply every time given in seconds."`
	LiarsLead   bool          `help:"Put the lying operators first in the order of leaders."`
	NetworkTick time.Duration `placeholder:"20ms" help:"The tick in the genesis."`
}

func (f workloadFlags) load() (*workload.Workload, error) {
	w, err := workload.Load(f.File)
	if err != nil {
		return nil, err
	}
	if w, err = w.Scale(f.RateScale, f.TimeScale); err != nil {
		return nil, err
	}
	w.LiarsLead, w.NetworkTick = f.LiarsLead, f.NetworkTick
	return w, nil
}

// sceneFlags must be the same for every part of a run.
type sceneFlags struct {
	Workload  workloadFlags   `embed:""`
	Operators []scene.Address `required:"" placeholder:"HOST[:PORT]" help:"Every operator's address, in order. Each uses four ports from PORT (7400): peers, clients, admin and record."`
	Start     instant         `placeholder:"TIME" help:"When the first phase starts, in Unix seconds or RFC 3339."`
	Shape     bool            `default:"true" negatable:"" help:"Delay the links as the map says. Turn it off if the real network has the delays."`
}

func (f sceneFlags) scene() (*scene.Scene, error) {
	w, err := f.Workload.load()
	if err != nil {
		return nil, err
	}
	s, err := scene.New(w, f.Operators, f.Shape)
	if err == nil && !f.Start.time.IsZero() {
		s.Clock.SetStart(f.Start.time)
	}
	return s, err
}

type instant struct{ time time.Time }

func (i *instant) UnmarshalText(text []byte) (err error) {
	if seconds, err := strconv.ParseFloat(string(text), 64); err == nil {
		i.time = time.UnixMicro(int64(seconds * 1e6))
		return nil
	}
	if i.time, err = time.Parse(time.RFC3339, string(text)); err != nil {
		return fmt.Errorf("%q is neither Unix seconds nor a time such as 2030-01-02T15:04:05Z", text)
	}
	return nil
}

// serveRecord serves a record folder for reading until ctx ends.
func serveRecord(ctx context.Context, address, folder string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("serving the record: %w", err)
	}
	server := &http.Server{Handler: record.Handler(folder), ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// collectLessOften trades a generator's memory for punctuality, unless the environment has chosen. The returned
// function undoes it.
func collectLessOften() (undo func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	before := debug.SetGCPercent(400)
	return func() { debug.SetGCPercent(before) }
}
