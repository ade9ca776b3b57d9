package solo

import (
	"context"
	"crypto/ed25519"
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
		units, submit, err := p.sign(forged)
		if err != nil {
			return err
		}
		sent := standin.Sent{Site: s.Workload.SiteOf(0), Client: attempt, At: time.Now(), Forged: forged}
		p.tap.Tell(sent, len(units), func(i int) (*protocol.Ref, protocol.Unit) {
			_, ref := units[i].Names(s.Genesis.Network())
			return &ref, units[i]
		})
		if err := stream.Write(ctx, websocket.MessageBinary, submit.AppendFrame(nil)); err != nil {
			return err
		}
		s.Clock.SleepUntil(ctx, s.Clock.Now()+plantEvery)
	}
	return nil
}

// sign returns a frame in the workload's format, and its units.
func (p *planter) sign(forged bool) (units []protocol.Unit, frame protocol.Frame, err error) {
	network, expiry, calls := p.scene.Genesis.Network(), protocol.StampOf(time.Now().Add(lifetime)), make([]protocol.UnsignedCall, goodPerFrame)
	key := p.key
	if forged {
		calls, key = calls[:1], key.WithSigner(func(message []byte) protocol.Signature {
			signature := protocol.Signature(ed25519.Sign(p.key.Std(), message))
			signature[len(signature)/2] ^= 1 // the lowest bit of S, so that only the full check can tell
			return signature
		})
	}
	for i := range calls {
		p.nonce++
		calls[i] = protocol.UnsignedCall{Key: key, Nonce: p.nonce, Payload: []byte{byte(scene.Take)}}
	}
	if p.scene.Workload.Bundles() {
		bundle, err := protocol.SignBundle(network, expiry, protocol.ID{}, calls)
		return []protocol.Unit{protocol.Unit(bundle)}, &protocol.SubmitBundle{Bundle: bundle}, err
	}
	submit := new(protocol.Submit)
	for _, call := range calls {
		tx, err := protocol.SignTx(network, call.Key, call.Nonce, expiry, call.Payload)
		if err != nil {
			return nil, nil, err
		}
		units, submit.Txs = append(units, protocol.Unit(tx)), append(submit.Txs, tx)
	}
	return units, submit, nil
}
