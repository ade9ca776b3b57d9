package door_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"go.uber.org/goleak"

	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type sequencer = doortest.Sequencer

// session is a raw stream that verifies all that it reads.
type session struct {
	testing.TB
	network      *sequencer
	socket       *websocket.Conn
	decoder      protocol.StreamDecoder
	certificates int
}

func connect(t testing.TB, network *sequencer) *session {
	t.Helper()
	return connectTo(t, network, "")
}

func connectTo(t testing.TB, network *sequencer, query string) *session {
	t.Helper()
	socket, _, err := websocket.Dial(t.Context(), network.URL()+protocol.StreamPath+query, nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.CloseNow() })
	socket.SetReadLimit(protocol.MaxServerFrame)
	s := &session{TB: t, network: network, socket: socket}
	if hello := expect[*protocol.Hello](s); hello.Network != network.Genesis.Network() {
		t.Fatal("hello names another network")
	}
	return s
}

func (s *session) write(frame []byte) {
	s.Helper()
	if err := s.socket.Write(s.Context(), websocket.MessageBinary, frame); err != nil {
		s.Fatal(err)
	}
}

func (s *session) send(frame protocol.Frame) { s.write(frame.AppendFrame(nil)) }

func (s *session) submit(txs ...protocol.Tx) { s.send(&protocol.Submit{Receipts: true, Txs: txs}) }

func (s *session) read(ctx context.Context) (protocol.Frame, error) {
	_, message, err := s.socket.Read(ctx)
	if err != nil {
		return nil, err
	}
	frame, err := s.decoder.Decode(message)
	switch frame := frame.(type) {
	case *protocol.Certificate:
		s.certificates++
		err = frame.Verify(s.network.Genesis)
	case *protocol.Receipts:
		err = frame.VerifyProof(s.network.Genesis.Network())
	case *protocol.Page:
		err = frame.VerifyProof(s.network.Genesis.Network())
	}
	return frame, err
}

// expect returns the next frame, passing over heartbeats and certificates.
func expect[F protocol.Frame](s *session) F {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 20*time.Second)
	defer cancel()
	for {
		frame, err := s.read(ctx)
		if wanted, ok := frame.(F); ok && err == nil {
			return wanted
		}
		_, head := frame.(*protocol.Head)
		if _, certificate := frame.(*protocol.Certificate); err != nil || !head && !certificate {
			s.Fatalf("got %T %v (%v), want %T", frame, frame, err, *new(F))
		}
	}
}

// settle returns once the node has handled all that was sent before.
func (s *session) settle() {
	s.Helper()
	s.write([]byte{0})
	s.expectError(protocol.CodeMalformed)
}

func (s *session) expectError(code protocol.Code) {
	s.Helper()
	if got := expect[*protocol.Error](s); got.Code != code {
		s.Fatalf("got %v, want %v", got, code)
	}
}

func (s *session) expectRefusal(tx protocol.Tx, code protocol.Code) {
	s.Helper()
	want := []protocol.Refusal{{ID: s.network.ID(tx), Code: code}}
	if got := expect[*protocol.Refusals](s).Items; !slices.Equal(got, want) {
		s.Fatalf("got %v, want %v", got, want)
	}
}

func (s *session) expectReceipt(tx protocol.Tx, position uint64) {
	s.Helper()
	got := expect[*protocol.Receipts](s).Entries
	if len(got) != 1 || got[0].ID != s.network.ID(tx) || got[0].Position != position {
		s.Fatalf("got %v, want position %d", got, position)
	}
}

func (s *session) expectClosed() {
	s.Helper()
	if frame, err := s.read(s.Context()); websocket.CloseStatus(err) != websocket.StatusPolicyViolation {
		s.Fatalf("got %v, %v; want the connection closed", frame, err)
	}
}

func signMany(network *sequencer, first, count, payloadSize int) (txs []protocol.Tx) {
	for i := range count {
		txs = append(txs, network.Sign(uint64(first+i), payloadSize))
	}
	return txs
}

func flipped(tx protocol.Tx, at int) protocol.Tx {
	tx = slices.Clone(tx)
	tx[(at+len(tx))%len(tx)] ^= 2
	return tx
}

type badInput struct {
	tx   protocol.Tx
	code protocol.Code
}

// badInputs are well framed and well signed, and still wrong.
func badInputs(network *sequencer) []badInput {
	now := network.State().Clock
	return []badInput{
		{flipped(network.Sign(1, 8), 0), protocol.CodeUnsupportedVersion},
		{flipped(network.Sign(1, 8), 1), protocol.CodeUnsupportedVersion},
		{flipped(network.Sign(1, 8), 2), protocol.CodeWrongNetwork},
		{network.Sign(1, network.Genesis.Params.MaxPayload+1), protocol.CodeTooLarge},
		{network.SignUntil(1, 8, now-protocol.Second), protocol.CodeExpired},
		{network.SignUntil(1, 8, now+90*protocol.Second), protocol.CodeExpiryTooFar},
	}
}
