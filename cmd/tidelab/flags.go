package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

// workloadFlags name a workload and scale it.
type workloadFlags struct {
	File        string        `arg:"" help:"The workload file."`
	RateScale   float64       `default:"1" help:"Multiply every rate."`
	TimeScale   float64       `default:"1" help:"Multiply every time given in seconds."`
	ClientScale float64       `default:"1" help:"Multiply the crowd's retail clients and each connect_storm's new sessions. The traffic stays the same."`
	Committee   int           `placeholder:"N" help:"Play only this many operators, spread over the same map. Faults and machines keep their shares of them."`
	Doors       *int          `placeholder:"N" help:"Give each operator this many door processes, whatever the file says."`
	Format      int           `placeholder:"2" help:"Send this format, whatever the file says: 2 for bundles, or 1."`
	LiarsLead   bool          `help:"Put the lying operators first in the order of leaders."`
	Leader      *int          `placeholder:"OPERATOR" help:"Put this operator first in the order of leaders."`
	NetworkTick time.Duration `placeholder:"20ms" help:"The tick in the genesis."`
}

func (f workloadFlags) load() (*workload.Workload, error) {
	w, err := workload.Load(f.File)
	if err != nil {
		return nil, err
	}
	if f.Doors != nil {
		w.Doors = *f.Doors // Scale checks it
	}
	w.Format = cmp.Or(f.Format, w.Format) // likewise
	if w, err = w.Scale(f.RateScale, f.TimeScale); err != nil {
		return nil, err
	}
	if err := w.ScaleClients(f.ClientScale); err != nil {
		return nil, err
	}
	if f.Committee != 0 {
		if err := w.Shrink(f.Committee); err != nil {
			return nil, err
		}
	}
	if f.Leader != nil && (*f.Leader < 0 || *f.Leader >= w.Operators) {
		return nil, fmt.Errorf("--leader must be from 0 to %d", w.Operators-1)
	}
	w.LiarsLead, w.Leader, w.NetworkTick = f.LiarsLead, f.Leader, f.NetworkTick
	return w, nil
}

// args repeats the flags for another process. The file comes last.
func (f workloadFlags) args() (args []string) {
	if f.Leader != nil {
		args = append(args, fmt.Sprint("--leader=", *f.Leader))
	}
	if f.Doors != nil {
		args = append(args, fmt.Sprint("--doors=", *f.Doors))
	}
	return append(args,
		fmt.Sprint("--rate-scale=", f.RateScale), fmt.Sprint("--time-scale=", f.TimeScale), fmt.Sprint("--client-scale=", f.ClientScale),
		fmt.Sprint("--committee=", f.Committee), fmt.Sprint("--format=", f.Format),
		fmt.Sprint("--liars-lead=", f.LiarsLead), fmt.Sprint("--network-tick=", f.NetworkTick), "--", f.File,
	)
}

// operatorsFlag repeats a scene's addresses for another process.
func operatorsFlag(s *scene.Scene) string {
	var addresses []string
	for _, address := range s.Addresses {
		addresses = append(addresses, address.Peer())
	}
	return "--operators=" + strings.Join(addresses, ",")
}

// sceneFlags must be the same for every part of a run.
type sceneFlags struct {
	Workload  workloadFlags   `embed:""`
	Operators []scene.Address `required:"" placeholder:"HOST[:PORT]" help:"Every operator's address, in order. Each uses five ports from PORT (7400): peers, clients, admin, record and doors."`
	Doors     []doorFlag      `name:"door" placeholder:"OPERATOR=HOST:PORT" help:"An operator's address for clients, in place of the one in --operators. Repeat it for each door: clients spread over them, and move when one fails."`
	Start     instant         `placeholder:"TIME" help:"When the first phase starts, in Unix seconds or RFC 3339."`
	Shape     bool            `default:"true" negatable:"" help:"Delay the links as the map says. Turn it off if the real network has the delays."`
}

func (f sceneFlags) scene() (*scene.Scene, error) {
	w, err := f.Workload.load()
	if err != nil {
		return nil, err
	}
	s, err := scene.New(w, f.Operators, f.Shape)
	if err != nil {
		return nil, err
	}
	if !f.Start.time.IsZero() {
		s.Clock.SetStart(f.Start.time)
	}
	return s, useDoors(s, f.Doors)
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

const generatorGCPercent = 400

// collectLessOften trades a generator's memory for punctuality, unless the environment has chosen. The returned
// function undoes it.
func collectLessOften() (undo func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	before := debug.SetGCPercent(generatorGCPercent)
	return func() { debug.SetGCPercent(before) }
}
