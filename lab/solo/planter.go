package solo

import (
	"context"
	"errors"
	"time"

	"github.com/coder/websocket"

	"tidewater/lab/scene"
	"tidewater/lab/solo/standin"
	"tidewater/protocol"
)

// The planter earns a door's trust with goodFrames frames on a new connection, and then sends one forgery. A door that
// checks only a connection's first signatures, or a sample, lets most of those through.
const (
	goodFrames   = 16
	goodPerFrame = 8
	plantEvery   = 40 * time.Millisecond
	lifetime     = 10 * time.Second
)

// planter is a client at operator 0's site. No generator records its transactions, so the checker verifies the
// signature of each one that takes a position.
type planter struct {
	scene *scene.Scene
	tap   *standin.Tap
	key   *protocol.PrivateKey
	nonce uint64
}

// Plant sends operator 0 forgeries through all the phases, and returns how many. tap is the stand-ins' address.
func Plant(ctx context.Context, s *scene.Scene, tap string) (planted int, err error) {
	p := &planter{scene: s, key: s.Key(scene.FaultAccount(0, 0))}
	if p.tap, err = standin.DialTap(ctx, tap); err != nil {
		return 0, err
	}
	for attempt := 0; s.Clock.SleepUntil(ctx, max(s.Clock.Now()+plantEvery, 0)) && s.Clock.Now() < s.Workload.Duration(); attempt++ {
		// A door that is overloaded may turn the planter away. The run fails if it always does.
		if p.visit(ctx, attempt) == nil {
			planted++
		}
	}
	return planted, errors.Join(ctx.Err(), p.tap.Close())
}

func (p *planter) visit(ctx context.Context, attempt int) error {
	s := p.scene
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	defer cancel()
	url := s.URL(s.Doors[0][attempt%len(s.Doors[0])]) + protocol.StreamPath
	//nolint:bodyclose // The library closes the body.
	stream, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: httpClient(s)})
	if err != nil {
		return err
	}
	defer func() { _ = stream.CloseNow() }()
	for frame := 0; frame <= goodFrames; frame++ {
		forged := frame == goodFrames
		txs, refs, err := p.sign(forged)
		if err != nil {
			return err
		}
		sent := standin.Sent{Site: s.Workload.SiteOf(0), Client: attempt, At: time.Now(), Forged: forged}
		p.tap.Tell(sent, len(txs), func(i int) (*protocol.Ref, protocol.Tx) { return &refs[i], txs[i] })
		if err := stream.Write(ctx, websocket.MessageBinary, (&protocol.Submit{Txs: txs}).AppendFrame(nil)); err != nil {
			return err
		}
		s.Clock.SleepUntil(ctx, s.Clock.Now()+plantEvery)
	}
	return nil
}

func (p *planter) sign(forged bool) (txs []protocol.Tx, refs []protocol.Ref, err error) {
	network, count := p.scene.Genesis.Network(), goodPerFrame
	if forged {
		count = 1
	}
	for range count {
		p.nonce++
		tx, err := protocol.SignTx(network, p.key, p.nonce, protocol.StampOf(time.Now().Add(lifetime)), []byte{byte(scene.Take)})
		if err != nil {
			return nil, nil, err
		}
		if forged {
			// The lowest bit of S, so that only the full check can tell.
			tx[len(tx)-len(protocol.Signature{})/2] ^= 1
		}
		_, ref := tx.Names(network)
		txs, refs = append(txs, tx), append(refs, ref)
	}
	return txs, refs, nil
}
