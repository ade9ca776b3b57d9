package sender

import (
	"encoding/binary"
	"testing"
	"time"

	"tidewater/protocol"
)

// nowhere is a Transport for tests that call Take themselves.
type nowhere struct{}

func (nowhere) Wake(int)              {}
func (nowhere) Redial(int)            {}
func (nowhere) Cut(int)               {}
func (nowhere) Expect(int, time.Time) {}
func (nowhere) HasOtherDoor(int) bool { return false }
func (nowhere) Deserted(time.Time)    {}

func committee(t testing.TB, n int) *protocol.Genesis {
	t.Helper()
	draft := protocol.Genesis{Name: "fake"}
	for i := range n {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: string(rune('a' + i)), Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public()})
	}
	genesis, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	return genesis
}

func (s *Sender) send(call Call) error { return s.sendAt(call, time.Now()) }

func (s *Sender) sendAt(call Call, now time.Time) error {
	f, err := s.Prepare(call)
	if err == nil {
		_, err = s.Start(f, now)
	}
	return err
}

// stage is a Sender with all its nodes up, and a clock that only the test moves.
type stage struct {
	*Sender
	t    testing.TB
	now  time.Time
	lie  time.Duration // by which the nodes' Heads are ahead of now
	made uint64        // transactions
	// copied and watched count the transactions written to all nodes together.
	copied, watched int
	probed          set      // the nodes that have read a probe
	tallied         []uint64 // by node, the frames that it has read on its connection
}

// newStage is Unordered, since its calls are all of one account.
func newStage(t testing.TB, n int, config Config) *stage {
	config.Unordered = true
	return newOrderedStage(t, n, config)
}

func newOrderedStage(t testing.TB, n int, config Config) *stage {
	config.Genesis, config.Nodes = committee(t, n), n
	s := &stage{t: t, now: time.Now(), tallied: make([]uint64, n)}
	s.Sender = New(config, nowhere{}, s.now)
	s.connect()
	return s
}

func (s *stage) connect() {
	for node := range s.links {
		s.tallied[node] = 0
		s.Up(node, Greeting{Counts: true, Head: *s.head(), Heard: s.now, RoundTrip: time.Duration(node) * time.Millisecond}, s.now)
	}
}

func (s *stage) head() *protocol.Head {
	now := protocol.StampOf(s.now.Add(s.lie))
	return &protocol.Head{Ready: true, Time: now, Clock: now}
}

const stageLifetime = 20 * time.Second

// calls makes calls with IDs of their own. They share one body, since nothing here verifies it.
func (s *stage) calls(count, size int) []Call {
	tx, err := protocol.SignTx(s.genesis.Network(), protocol.KeyFromSeed([32]byte{}), 0, protocol.StampOf(s.now.Add(stageLifetime)), make([]byte, 64))
	if err != nil {
		s.t.Fatal(err)
	}
	calls, id := make([]Call, count), tx.ID(s.genesis.Network())
	for i := range count * size {
		s.made++
		binary.BigEndian.PutUint64(id[len(id)-8:], s.made)
		call := &calls[i/size]
		call.Txs, call.IDs = append(call.Txs, tx), append(call.IDs, id)
	}
	return calls
}

func (s *stage) start(calls ...Call) {
	for _, call := range calls {
		if err := s.sendAt(call, s.now); err != nil {
			s.t.Fatal(err)
		}
	}
}

// pass lets time go by, in which the nodes read all and send only Tallies and Heads.
func (s *stage) pass(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(SweepEvery) {
		s.Sweep(s.now)
		for node := range s.links {
			s.read(node)
			s.confirm(node)
			s.Hear(node, s.head(), s.now)
			s.Spoke(node, s.now)
		}
	}
}

func (s *stage) confirm(node int) { s.Hear(node, &protocol.Tally{Submits: s.tallied[node]}, s.now) }

func (s *stage) read(node int) {
	for w := (Load{More: true}); w.More; {
		s.Take(node, &w, s.now)
		for i, bytes := range w.Frames {
			if written := w.Written[i]; written != nil {
				written(node)
			}
			switch frame, _ := protocol.DecodeClientFrame(bytes); frame := frame.(type) {
			case *protocol.Submit:
				s.copied += len(frame.Txs)
				s.tallied[node]++
			case *protocol.SubmitBundle:
				s.tallied[node]++
			case *protocol.Watch:
				if len(frame.IDs) == 0 {
					s.probed.add(node)
				}
				s.watched += len(frame.IDs)
			}
		}
	}
}

func (s *stage) refuse(call Call, code protocol.Code, nodes ...int) {
	for _, node := range nodes {
		s.Hear(node, &protocol.Refusals{Items: []protocol.Refusal{{ID: call.IDs[0], Code: code}}}, s.now)
	}
}

// readAll has the nodes read all, and say nothing.
func (s *stage) readAll() {
	for node := range s.links {
		s.read(node)
	}
}
