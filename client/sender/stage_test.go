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
	made uint64 // transactions
	// copied and watched count the transactions written to all nodes together.
	copied, watched int
	released        set // the nodes that were sent a Release
}

func newStage(t testing.TB, n int, config Config) *stage {
	config.Genesis, config.Nodes = committee(t, n), n
	s := &stage{t: t, now: time.Now()}
	s.Sender = New(config, nowhere{}, s.now)
	s.connect()
	return s
}

func (s *stage) connect() {
	for node := range s.links {
		s.Up(node, Greeting{Head: *s.head(), Heard: s.now, RoundTrip: time.Duration(node) * time.Millisecond}, s.now)
	}
}

func (s *stage) head() *protocol.Head {
	return &protocol.Head{Ready: true, Time: protocol.StampOf(s.now), Clock: protocol.StampOf(s.now)}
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

// pass lets time go by, in which the nodes read all and send only Heads.
func (s *stage) pass(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(SweepEvery) {
		s.Sweep(s.now)
		for node := range s.links {
			s.read(node)
			s.Hear(node, s.head(), s.now)
			s.Spoke(node, s.now)
		}
	}
}

func (s *stage) read(node int) {
	for w := (Load{More: true}); w.More; {
		s.Take(node, &w, s.now)
		for _, bytes := range w.Frames {
			switch frame, _ := protocol.DecodeClientFrame(bytes); frame := frame.(type) {
			case *protocol.Submit:
				s.copied += len(frame.Txs)
			case *protocol.Release:
				s.released.add(node)
			case *protocol.Watch:
				s.watched += len(frame.IDs)
			}
		}
	}
}
