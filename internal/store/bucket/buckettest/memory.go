// Package buckettest has places for tests: one in memory that can misbehave, and a real S3 server.
package buckettest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/store/bucket"
)

// Fault is a way in which a place misbehaves.
type Fault string

// The last three spoil an upload, and say that it succeeded.
const (
	None       Fault = ""
	Hung       Fault = "hung"
	Away       Fault = "away"
	Full       Fault = "full"
	Unsure     Fault = "unsure" // It stores an upload, and says that it failed.
	Garbling   Fault = "garbling"
	Hiding     Fault = "hiding" // It leaves names out of listings.
	Swapping   Fault = "swapping"
	Forgetting Fault = "forgetting"
	Halving    Fault = "halving"
	Flipping   Fault = "flipping"
)

// Faults are all but None and Hung.
var Faults = []Fault{Away, Full, Unsure, Garbling, Hiding, Swapping, Forgetting, Halving, Flipping}

var errFault = errors.New("the place has a fault")

// Memory is a bucket.Place. Its zero value is empty and well.
type Memory struct {
	mu       sync.Mutex
	objects  map[string][]byte
	fault    Fault
	requests int
}

// Set makes it misbehave from now on.
func (m *Memory) Set(fault Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// Requests counts those so far.
func (m *Memory) Requests() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.requests
}

// Names lists the objects in order.
func (m *Memory) Names() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.objects))
}

// Get returns a copy of an object, or nil.
func (m *Memory) Get(name string) []byte { return bytes.Clone(m.get(name)) }

func (m *Memory) get(name string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.objects[name]
}

// Store replaces an object. With nil it deletes it.
func (m *Memory) Store(name string, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	if m.objects[name] = data; data == nil {
		delete(m.objects, name)
	}
}

func (m *Memory) begin(ctx context.Context) (Fault, error) {
	m.mu.Lock()
	fault := m.fault
	m.requests++
	m.mu.Unlock()
	if fault == Away {
		return fault, errFault
	}
	if fault == Hung {
		<-ctx.Done()
	}
	return fault, ctx.Err()
}

// List implements bucket.Place.
func (m *Memory) List(ctx context.Context, prefix, after string, most int) (objects []bucket.Object, _ error) {
	fault, err := m.begin(ctx)
	for i, name := range m.Names() {
		if strings.HasPrefix(name, prefix) && name > after && len(objects) < most && (fault != Hiding || i%3 != 0) {
			objects = append(objects, bucket.Object{Name: name, Size: int64(len(m.get(name)))})
		}
	}
	return objects, err
}

// ReadAt implements bucket.Place.
func (m *Memory) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	fault, err := m.begin(ctx)
	if err != nil {
		return err
	}
	if names := m.Names(); fault == Swapping && len(names) > 0 {
		name = names[len(names)/2]
	}
	if _, err = bytes.NewReader(m.get(name)).ReadAt(p, offset); fault == Garbling {
		flip(p)
	}
	return err
}

// Put implements bucket.Place.
func (m *Memory) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	var object bytes.Buffer
	fault, err := m.begin(ctx)
	if err == nil {
		err = write(&object)
	}
	switch data := object.Bytes(); {
	case err != nil || fault == Forgetting:
		return err
	case fault == Full:
		return errFault
	case fault == Unsure:
		err = errFault
	case fault == Halving:
		object.Truncate(len(data) / 2)
	case fault == Flipping:
		flip(data)
	}
	m.Store(name, object.Bytes())
	return err
}

func flip(data []byte) { data[rand.New(rand.NewPCG(uint64(len(data)), 1)).IntN(len(data))] ^= 1 }
