package doorlink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/net/mutual"
	"tidewater/internal/wait"
	"tidewater/protocol"
	"tidewater/protocol/tcp"
)

// Door is a door as its link sees it.
type Door interface {
	// Join begins a session, and Leave ends it.
	Join(deskapi.Desk) deskapi.Door
	Leave()
	// Pulse asks for a batch, even an empty one, and does not wait for it.
	Pulse()
	// Spent reports whether the door has let go of every page that it was delivered.
	Spent() bool
}

// DialerConfig describes a door's end of its link.
type DialerConfig struct {
	Genesis *protocol.Genesis
	// Operator is the number of the door's operator, and Core where that listens for doors.
	Operator int
	Core     string
	Key      *protocol.PrivateKey
	// URL is where clients reach the door. That of a reserved one is not given out.
	URL      string
	Reserved bool
	Logger   *slog.Logger
	// Versions, unless zero, replaces the release's.
	Versions mutual.Versions
	// Dial may be nil.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Dialer keeps a door linked to its core.
type Dialer struct {
	Traffic

	config      DialerConfig
	certificate tls.Certificate
	current     atomic.Pointer[link]
	cause       atomic.Pointer[error] // of the last failure
}

// NewDialer returns a Dialer, which does nothing until Run.
func NewDialer(config DialerConfig) (_ *Dialer, err error) {
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	d := &Dialer{config: config}
	d.cause.Store(new(errors.New("it is starting")))
	d.certificate, err = mutual.Certificate(config.Key)
	return d, err
}

// Down says why the door has no working link, or is nil if it has one.
func (d *Dialer) Down() error {
	l := d.current.Load()
	if l == nil {
		return *d.cause.Load()
	}
	// The core writes at least every quietAfter.
	if silence := l.silence(); silence > 2*quietAfter {
		return fmt.Errorf("the core has said nothing for %v", silence.Round(100*time.Millisecond))
	}
	return nil
}

// Run links door to the core, again and again, until ctx ends. It then gives what
// the door has handed over a moment to leave.
func (d *Dialer) Run(ctx context.Context, door Door) {
	complaints := rate.Sometimes{Interval: 10 * time.Second}
	var learning sync.WaitGroup
	defer learning.Wait()
	learning.Go(func() { wait.Every(ctx, learnEvery, func() { d.learn(ctx) }) })
	backoff := wait.Backoff{Least: redialAfter, Most: maxRedialGap}
	for live := true; live; live = backoff.Sleep(ctx) {
		began := time.Now()
		joined, err := d.session(ctx, door)
		err = explain(err)
		d.cause.Store(&err)
		if joined && time.Since(began) > quietAfter {
			backoff.Reset()
		}
		switch {
		case ctx.Err() != nil:
		case joined:
			d.config.Logger.Warn("the link to the core ended", "core", d.config.Core, "cause", err)
		default:
			complaints.Do(func() { d.config.Logger.Warn("cannot reach the core", "core", d.config.Core, "cause", err) })
		}
	}
}

// explain puts the alerts of TLS, which have no type to test for, in an operator's words.
func explain(err error) error {
	switch text := err.Error(); {
	case strings.Contains(text, "remote error: tls: bad certificate"):
		return errors.New("the core refuses this door's key; add its public key to the core's door_keys")
	case strings.Contains(text, "tls: no application protocol"):
		return errors.New("the core has another genesis file, or shares no version of the door link with this door; compare tidewater version")
	}
	return err
}

// dial connects to the core. A key that the door does not know may be that of a later committee.
func (d *Dialer) dial(ctx context.Context, purpose string) (*tcp.Corked, *tls.Conn, error) {
	socket, secure, err := d.dialOnce(ctx, purpose)
	if errors.Is(err, errOtherKey) {
		d.learn(ctx)
		return d.dialOnce(ctx, purpose)
	}
	return socket, secure, err
}

func (d *Dialer) dialOnce(ctx context.Context, purpose string) (*tcp.Corked, *tls.Conn, error) {
	ctx, cancel := mutual.Attempt(ctx, deadAfter)
	defer cancel()
	conn, err := d.config.Dial(ctx, "tcp", d.config.Core)
	if err != nil {
		return nil, nil, errors.Join(err, context.Cause(ctx))
	}
	_ = tcp.Tune(conn, tcp.Congestion) // only speed depends on it
	operator := d.config.Genesis.Latest().Operators[d.config.Operator]
	return handshake(ctx, conn, mutual.Config(d.certificate, protocols(d.config.Versions, d.config.Genesis, purpose), func(key protocol.PublicKey) error {
		if key != operator.Key && purpose != forHandovers {
			return fmt.Errorf("%w %s", errOtherKey, operator.Name)
		}
		return nil
	}), tls.Client)
}

// session returns why it ended, and whether it had begun.
func (d *Dialer) session(ctx context.Context, door Door) (joined bool, _ error) {
	socket, secure, err := d.dial(ctx, forLink)
	if err != nil {
		return false, err
	}
	linked, l := newLink(context.WithoutCancel(ctx), socket, secure, d.config.Genesis, &d.Traffic, maxDoorBacklog)
	defer l.end(nil)
	defer context.AfterFunc(ctx, func() { l.finish(linked) })()
	if err := d.greet(l); err != nil {
		return false, err
	}
	d.config.Logger.Info("linked to the core", "core", d.config.Core)
	side := door.Join(l)
	l.decoder.buffers.spent = door.Spent
	d.current.Store(l)
	var writing sync.WaitGroup
	l.nudge()
	writing.Go(func() {
		l.write(linked, func() time.Duration { return pulse(d.config.Genesis, time.Duration(l.pace.Load())) }, door.Pulse)
	})
	var granted uint64 // bytes
	l.read(kindDelivery, func(t times) {
		l.pace.Store(int64(min(t.pace, pace(MaxDoors))))
		if t.lease != (deskapi.Lease{}) {
			side.Renew(t.lease)
		}
	}, func() error {
		delivery, err := l.decoder.readDelivery()
		if err == nil {
			granted = max(granted, delivery.Credit.Bytes)
			delivery.Credit.Bytes = min(granted, l.written.Load()+maxUnwritten)
			side.Deliver(delivery)
		}
		return err
	})
	d.cause.Store(new(context.Cause(linked)))
	d.current.Store(nil)
	writing.Wait()
	door.Leave()
	d.Ended.Add(1)
	return true, context.Cause(linked)
}

// greet waits for the core's first word, since only that shows that it took the door's key.
func (d *Dialer) greet(l *link) error {
	if err := l.socket.SetReadDeadline(time.Now().Add(deadAfter)); err != nil {
		return err
	}
	// If the core has refused the key and hung up, the read says so better than the write.
	_, _ = l.secure.Write(hello{url: d.config.URL, reserved: d.config.Reserved}.encode())
	if _, err := l.decoder.next(kindTimes); err != nil {
		return err
	}
	_, err := l.readTimes()
	return err
}

// finish ends the link once its queue is written, or after quietAfter.
func (l *link) finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, quietAfter)
	defer cancel()
	for l.Backlog() > 0 && ctx.Err() == nil {
		wait.Sleep(ctx, time.Millisecond)
	}
	l.end(errors.New("the door is stopping"))
}
